import asyncio
import ctypes
import socket
import struct
import time

import pytest

from rollbook.adapters.net.path_probe import PathProbe
from rollbook.protocol import timing
from tests.network.rig import private_network, set_rule

_SO_ATTACH_FILTER, _SO_MEMINFO = 26, 55


@pytest.fixture
def listener():
    """Nobody ever accepts from it, as with a frozen process."""
    with socket.create_server(("127.0.0.1", 0)) as sock:
        yield sock


def drop_what_is_over(sock, size):
    # BPF: load the length, and return 0 if it is greater.
    steps = [(0x80, 0, 0, 0), (0x25, 0, 1, size), (0x06, 0, 0, 0), (0x06, 0, 0, 2**32 - 1)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    sock.setsockopt(
        socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", len(steps), ctypes.addressof(program))
    )


def dropped(sock):
    return struct.unpack("9I", sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, 36))[8]


@pytest.mark.parametrize(("limit", "obstacle"), [(2**20, None), (1400, "large"), (0, "silent")])
async def test_a_knock_says_what_is_dropped(listener, limit, obstacle):
    drop_what_is_over(listener, limit)
    assert await PathProbe().knock(*listener.getsockname()) == obstacle


async def test_a_knock_says_that_its_packet_had_to_be_sent_again(listener, monkeypatch):
    monkeypatch.setattr(timing, "KNOCK", 60)
    drop_what_is_over(listener, 1400)
    listener.setblocking(False)
    knock = asyncio.ensure_future(PathProbe().knock(*listener.getsockname()))
    connection, _ = await asyncio.get_running_loop().sock_accept(listener)
    with connection:
        while not dropped(connection):
            await asyncio.sleep(0.01)
        drop_what_is_over(connection, 2**20)
        assert await knock == "resent"


async def test_a_port_that_has_closed_refuses(listener):
    knocker, port = PathProbe(), listener.getsockname()[1]
    assert await knocker.knock("localhost", port) is None
    listener.shutdown(socket.SHUT_RDWR)
    assert await knocker.knock("127.0.0.1", port) == "refused"


async def test_a_process_that_runs_late_does_not_blame_the_network(listener, monkeypatch):
    monkeypatch.setattr(timing, "KNOCK", 0.01)
    knock = asyncio.ensure_future(PathProbe().knock(*listener.getsockname()))
    while not knock.done():
        time.sleep(0.1)
        await asyncio.sleep(0)
    assert knock.result() is None


def test_a_knock_says_that_its_own_host_dropped_its_packet_at_first(namespaces, monkeypatch):
    monkeypatch.setattr(timing, "KNOCK", 60)
    with private_network(), socket.create_server(("127.0.0.1", 0)) as listener:
        set_rule("output", "meta length > 1400 numgen inc mod 1000 == 0 drop")
        knocks = [asyncio.run(PathProbe().knock(*listener.getsockname())) for _ in range(2)]
    assert knocks == ["resent", None]
