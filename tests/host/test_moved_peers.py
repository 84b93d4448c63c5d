"""A host has moved, and its old machine's kernel still takes connections."""

import asyncio

import pytest
import uvloop
from msgspec.structs import replace

from rollbook.adapters.net.rpc import TcpNetwork, serve_peers
from rollbook.protocol.messages import Alive, Ping
from rollbook.protocol.ports import Unreachable
from rollbook.protocol.waiting import Crew
from tests.security.support import config as config
from tests.security.support import port as port


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def test_requests_leave_a_frozen_process_for_its_replacement(config, port, run):
    run(leave_a_frozen_process(config, port))


async def leave_a_frozen_process(config, port):
    moved = replace(config, hosts=[replace(config.hosts[0], port=port + 20)])
    sites, greeted = config.sites(), asyncio.Queue()
    network = TcpNetwork(config, Crew(), sites.get)

    async def frozen(reader, writer):
        await reader.read(1)
        greeted.put_nowait(writer)

    old = await asyncio.start_server(frozen, *config.peer_endpoint("h0/w0"))
    with serve_peers(moved, "h0/w0", Crew(), lambda _: Alive(7)):
        async with asyncio.timeout(20):
            waiting = network.call("h0/w0", Ping())
            writer = await greeted.get()
            sites |= moved.sites()
            network.leave_old_addresses()
            with pytest.raises(Unreachable):
                await waiting
            assert await network.call("h0/w0", Ping()) == Alive(7)
    writer.close()
    old.close()
