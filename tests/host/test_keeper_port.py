"""A host's keepers share one port, and each gets the connections for its own shards."""

import asyncio
import os
import secrets
import socket
from collections import Counter
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import pytest

from rollbook.adapters.net import local_door
from rollbook.adapters.net.keeper_port import Acceptor, SharedPort, bind, preamble
from rollbook.adapters.net.local_door import LocalDoor
from rollbook.adapters.net.rpc import TcpNetwork, serve_share
from rollbook.core.cluster.placement import Share, first_placement, usual_keepers, usual_shards
from rollbook.core.cluster.run import Run
from rollbook.protocol.messages import Declined, Inspect
from rollbook.protocol.ports import Unreachable
from rollbook.protocol.waiting import Crew
from tests.host.support import is_listening, make_config
from tests.security.support import config

__all__ = ["config"]

SHARE = Share(keepers=3, hosts=3)


@pytest.fixture
async def start(config):
    """Each keeper answers with its own number."""
    crew = Crew()
    watching = asyncio.create_task(crew.watch())
    with bind(config, "h0") as port:
        yield lambda keeper: serve_share(
            config, "h0", port.dup(), SHARE._replace(keeper=keeper), crew, lambda _: Declined(keeper)
        )
        watching.cancel()
        with suppress(asyncio.CancelledError):
            await watching


async def who_has(config, shard):
    return (await asyncio.wait_for(TcpNetwork(config, Crew()).call("h0/k", Inspect(shard)), 60)).term


async def test_a_request_reaches_the_keeper_of_its_shard_and_any_other_the_first(config, start):
    for keeper in range(3):
        start(keeper)
    assert await asyncio.gather(*(who_has(config, shard) for shard in (*range(6), None))) == [
        *(0, 2, 1, 1, 0, 2),
        0,
    ]


async def test_the_others_can_be_dialled_while_the_first_is_dead_and_it_fails_at_once(config, start):
    start(2)
    assert await who_has(config, 1) == 2
    assert await TcpNetwork(config, Crew()).knock("h0/k2") is None
    for shard in (0, None):
        with pytest.raises(Unreachable):
            await who_has(config, shard)
    start(0)
    assert await who_has(config, 0) == 0


async def test_shards_of_one_keeper_come_to_share_a_connection(config, start):
    for keeper in range(3):
        start(keeper)
    network = TcpNetwork(config, Crew())
    for shards in range(12), range(24):
        answers = await asyncio.gather(*(network.call("h0/k", Inspect(shard)) for shard in shards))
        assert [each.term for each in answers] == [SHARE.keeper_of(shard) for shard in shards]
    assert len(set(network._connections.values())) == 3


async def test_callers_that_stop_short_hold_up_nobody(config, start):
    start(0)
    streams = [await asyncio.open_connection(*config.peer_endpoint("h0/k")) for _ in range(3)]
    for (_, writer), sent in zip(streams, (b"", preamble(0)[:2], preamble(0)[:2]), strict=True):
        writer.write(sent)
    streams[2][1].write_eof()
    with suppress(ConnectionResetError):
        assert await asyncio.wait_for(streams[2][0].read(), 60) == b""
    assert await who_has(config, 0) == 0
    for _, writer in streams:
        writer.close()


def test_the_port_refuses_until_a_keeper_listens_and_once_the_last_has_gone(tmp_path, port):
    config = make_config(tmp_path, port, 1)
    shared, number = SharedPort(config, "h0"), config.peer_endpoint("h0/k")[1]
    with shared.held():
        assert not is_listening(number)
        with shared.held() as other, socket.fromfd(other, socket.AF_INET, socket.SOCK_STREAM) as keeper:
            keeper.listen()
        assert is_listening(number)
    assert not is_listening(number)


@pytest.mark.parametrize("hosts", [1, 2, 3, 6, 9, 12])
@pytest.mark.parametrize("workers", [3, 4, 8])
def test_a_hosts_copies_are_divided_evenly_and_its_leads_are_apart(hosts, workers):
    run = Run("c", tuple(f"h{index}" for index in range(hosts)), 2 * hosts)
    share = Share(keepers=usual_keepers(workers, hosts, cores=32), hosts=hosts)
    placements = {shard: first_placement(run, shard) for shard in range(run.shards)}
    for host in run.hosts:
        copies = Counter(share.keeper_of(shard) for shard, at in placements.items() if host in at.voters)
        assert len(copies) == share.keepers > 1 and len(set(copies.values())) == 1
        assert len({share.keeper_of(shard) for shard, at in placements.items() if at.home == host}) == 2


def test_a_new_cluster_has_as_many_shards_for_each_host_and_a_copy_for_each_of_64():
    assert [usual_shards(hosts) for hosts in (1, 3, 5, 12, 16, 64)] == [24, 24, 25, 24, 32, 128]


def test_a_host_with_few_cores_gets_few_keepers():
    assert [usual_keepers(15, 3, cores) for cores in (1, 2, 3, 4, 8)] == [1, 1, 2, 3, 6]


@pytest.fixture
async def locally(config, monkeypatch):
    """Asks as a worker of the host does. Keeper 1 is dead, and nothing takes connections from the port."""
    crew, share = Crew(), SHARE._replace
    watching = asyncio.create_task(crew.watch())
    network = TcpNetwork(config, crew, host="h0", door=LocalDoor(node := secrets.randbits(63), SHARE))
    monkeypatch.setattr(Acceptor, "start", lambda _: None)
    with bind(config, "h0") as port:
        for own in share(keeper=0), share(keeper=2):
            handle = partial(lambda keeper, _: Declined(keeper), own.keeper)
            serve_share(config, "h0", port, own, crew, handle, door=LocalDoor(node, own))
        yield lambda shard: asyncio.wait_for(network.call("h0/k", Inspect(shard)), 60)
        watching.cancel()
        with suppress(asyncio.CancelledError):
            await watching


async def test_a_worker_reaches_its_own_keepers_without_the_port(locally):
    assert [(await locally(shard)).term for shard in (0, 1)] == [0, 2]
    with pytest.raises(Unreachable) as failure:
        await locally(2)
    assert failure.value.refused


@pytest.mark.parametrize("users", [(1, 0), (0, 1)], ids=["caller", "listener"])
async def test_either_end_refuses_another_user(locally, monkeypatch, users):
    """The caller checks first."""
    seen = iter([os.geteuid() + other for other in users])
    monkeypatch.setattr(local_door, "os", SimpleNamespace(geteuid=lambda: next(seen)))
    with pytest.raises(Unreachable):
        await locally(0)
