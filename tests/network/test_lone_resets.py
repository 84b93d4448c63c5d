"""A client has its reply, and the network loses all that it then sends but its reset."""

import asyncio
import select
import socket
import struct
from contextlib import suppress

import pytest

from rollbook.adapters.net.client_socket import ClientSocket
from tests.front.socket_pairs import block_until, lease, settled, take, with_both_ends
from tests.network.rig import private_network, set_rule

pytestmark = pytest.mark.usefixtures("namespaces")
SIZE, SYN, RST = 2000, 2, 4


def leaving(*, reads, then=b""):
    """What the worker's socket shows, and the client's reset, with its numbers counted from the handshake."""
    found = []

    async def scenario(client, transport):
        set_rule("input", f"tcp sport {client.getsockname()[1]} tcp flags & rst == 0 drop")
        reply = ClientSocket(transport)
        assert reply.write(bytes(SIZE), lease())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, SIZE)
        block_until(client, select.POLLIN)
        if reads:  # Closing with a reply unread is a reset anyway.
            assert await take(client, SIZE) == SIZE
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.send(then)
        client.close()
        found.append(await settled(reply))
        reply.release(reset=False)

    with private_network(), socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP) as wire:
        asyncio.run(with_both_ends(scenario))
        packets = []
        with suppress(BlockingIOError):
            while True:
                packets.append(struct.unpack_from("!4xIIBB", wire.recv(2**16, socket.MSG_DONTWAIT), 20))
    theirs, ours = (number + 1 for number, _, _, flags in packets if flags & SYN)
    sent, acknowledged, *rest = next(each for each in packets if each[-1] & RST)
    return found[0], ((sent - theirs) % 2**32, (acknowledged - ours) % 2**32, *rest)


@pytest.mark.parametrize("then", [b"", bytes(24)], ids=["at once", "after a request, or a goodbye of TLS"])
def test_the_reset_of_a_client_that_read_its_reply_is_that_of_one_that_did_not(then):
    progress, reset = leaving(reads=True, then=then)
    assert (progress, reset) == leaving(reads=False, then=then)
    assert (progress, reset[:2]) == ((SIZE, True, 0), (len(then), SIZE))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A client that read nothing sends the same.")
def test_a_reply_that_was_read_is_confirmed_though_only_a_reset_gets_through():
    assert not leaving(reads=True)[0].unacknowledged
