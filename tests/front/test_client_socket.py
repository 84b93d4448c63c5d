"""Real loopback connections, on both event loops."""

import asyncio
import fcntl
import select
import socket
import struct
import termios
import time
from types import SimpleNamespace

import pytest
import uvloop

from rollbook.adapters.net import client_socket
from rollbook.adapters.net.client_socket import ClientSocket, keep_alive, listen
from rollbook.protocol.ports import Presence
from tests.front.socket_pairs import (
    SO_DETACH_FILTER,
    block_until,
    deafen,
    drained,
    lease,
    settled,
    take,
    until,
    with_both_ends,
)

LARGE = bytes(2**20)  # Far more than the two small kernel buffers hold.
SIOCOUTQNSD = 0x894B


def connected(scenario):
    """Runs `scenario(client, transport)` with the two ends of a connection."""

    @pytest.mark.parametrize("runner", [asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
    def test(runner):
        runner(with_both_ends(scenario))

    return test


async def stuck(reply):
    """Sends all that the client has room for, and waits until that is acknowledged."""
    while True:
        await until(lambda: (now := reply.progress()).unacknowledged == now.unsent)
        before = reply.progress()
        reply.resume(lease())
        if reply.progress() == before:
            return before.unsent


@connected
async def test_a_close_is_seen_before_the_loop_sees_it(client, transport):
    reply = ClientSocket(transport)
    assert reply.presence() is Presence.THERE
    client.close()
    block_until(transport.get_extra_info("socket"), select.POLLRDHUP)
    assert not transport.is_closing()
    assert reply.presence() is Presence.GONE and not reply.write(b"reply", lease())


@connected
async def test_a_client_that_answers_no_probe_is_silent_until_it_does(client, transport):
    reply = ClientSocket(transport)
    deafen(client)
    await until(lambda: reply.presence() is Presence.SILENT)
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    await until(lambda: reply.presence() is not Presence.SILENT)
    assert reply.presence() is Presence.THERE


@connected
async def test_a_client_that_thaws_is_probed_without_waiting_for_the_next_turn(client, transport):
    transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 3600)
    deafen(client)
    await until(lambda: ClientSocket(transport).presence() is Presence.SILENT)
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    reply = ClientSocket(transport)
    await asyncio.wait_for(until(lambda: reply.presence() is Presence.THERE), 30)


@connected
async def test_a_reply_leaves_at_once_and_stays_delivered_after_the_close(client, transport):
    reply = ClientSocket(transport)
    assert reply.write(b"reply", lease())
    block_until(client, select.POLLIN)
    assert client.recv(9) == b"reply"
    client.close()
    await until(transport.is_closing)
    await asyncio.sleep(0)
    assert reply.progress().unacknowledged == 0
    reply.release(reset=False)


@connected
async def test_a_fin_from_a_client_that_goes_on_reading_is_not_closed(client, transport):
    reply = ClientSocket(transport)
    assert reply.write(LARGE, lease()) and reply.progress().unsent
    client.shutdown(socket.SHUT_WR)
    await until(transport.is_closing)
    assert reply.progress().unacknowledged > len(LARGE) / 2 and not reply.progress().closed
    reading = asyncio.create_task(take(client, len(LARGE) + 1))
    assert await settled(reply) == (0, False, 0)
    reply.release(reset=False)
    assert await reading == len(LARGE)


@connected
async def test_a_client_that_leaves_part_way_cuts_the_reply_off(client, transport):
    reply = ClientSocket(transport)
    assert reply.write(LARGE, lease())
    await take(client, 1000)
    client.close()
    progress = await settled(reply)
    assert progress.closed and progress.unacknowledged
    reply.release(reset=False)


@connected
async def test_a_reply_waits_for_what_the_transport_has_yet_to_send(client, transport):
    transport.write(LARGE)
    reply = ClientSocket(transport)
    assert reply.write(b"reply", lease()) and reply.progress() == (5, False, 5)
    sending = asyncio.create_task(settled(reply))
    client.setblocking(True)
    assert await asyncio.to_thread(client.makefile("rb").read, len(LARGE) + 5) == LARGE + b"reply"
    assert await sending == (0, False, 0)
    reply.release(reset=False)


@connected
async def test_replies_on_one_connection_are_counted_apart(client, transport):
    first, second, third = (ClientSocket(transport) for _ in range(3))
    transport.write(b"an error response")
    assert first.write(LARGE, lease()) and second.write(LARGE, lease()) and third.write(b"small", lease())
    assert second.progress() == (len(LARGE), False, len(LARGE)) and third.progress() == (5, False, 5)
    reading = asyncio.create_task(take(client, len(b"an error response") + len(LARGE)))
    assert await settled(first) == (0, False, 0)
    await reading
    assert second.progress().unacknowledged

    second.release(reset=True)
    assert first.progress().unacknowledged == 0 and third.progress() == (5, True, 5)
    first.release(reset=False)
    third.release(reset=True)


@connected
async def test_after_a_reset_a_client_that_comes_back_gets_nothing(client, transport):
    reply = ClientSocket(transport)
    deafen(client)
    assert reply.write(b"reply", lease()) and reply.progress() == (5, False, 0)
    assert not reply.release(reset=True)  # Those bytes left, so it may have them.
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    client.send(b"still there?")
    block_until(client, select.POLLIN)
    with pytest.raises(ConnectionResetError):
        client.recv(9)


@connected
async def test_a_reset_ends_a_transport_that_was_still_flushing(client, transport):
    reply, theirs = ClientSocket(transport), transport.get_extra_info("socket")
    transport.write(LARGE)
    assert reply.write(LARGE, lease())
    transport.close()
    reply.release(reset=True)
    await until(lambda: theirs.fileno() == -1)
    with pytest.raises(ConnectionResetError):
        await take(client, len(LARGE))


@connected
async def test_a_client_with_no_room_for_the_end_of_a_reply_is_known_to_lack_it(client, transport):
    reply = ClientSocket(transport)
    assert reply.write(LARGE, lease())
    await stuck(reply)
    assert reply.release(reset=True)
    with pytest.raises(ConnectionResetError):
        await take(client, len(LARGE))


@connected
async def test_a_reset_spares_a_connection_that_has_taken_the_reply(client, transport):
    reply = ClientSocket(transport)
    assert reply.write(b"reply", lease())
    await settled(reply)
    reply.release(reset=True)
    assert ClientSocket(transport).presence() is Presence.THERE


@connected
async def test_the_kernel_keeps_nothing_for_a_reader_that_makes_room_later(client, transport):
    """A frozen worker calls nothing, so this is all that would reach such a reader."""
    reply, theirs = ClientSocket(transport), transport.get_extra_info("socket")
    assert reply.write(LARGE, lease())
    sent = len(LARGE) - await stuck(reply)
    assert fcntl.ioctl(theirs.fileno(), SIOCOUTQNSD, bytes(4)) == bytes(4)
    assert await take(client, sent) == sent < len(LARGE)
    await asyncio.sleep(0.1)
    with pytest.raises(BlockingIOError):
        client.recv(1)
    reply.release(reset=True)


@connected
async def test_the_kernel_stops_retransmitting_when_the_lease_ends(client, transport):
    reply = ClientSocket(transport)
    deafen(client)
    assert reply.write(b"reply", lease(0.5))
    await asyncio.wait_for(until(transport.is_closing), 20)
    assert reply.progress() == (5, False, 0)  # The client is silent. It has not closed.
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    client.send(b"still there?")
    block_until(client, select.POLLIN)
    with pytest.raises(ConnectionResetError):
        client.recv(9)
    assert not reply.release(reset=True)


@pytest.mark.parametrize(("size", "looks"), [(5, 1), (5, 2), (5, 3), *((3000, n) for n in range(2, 6))])
def test_a_worker_that_freezes_after_any_look_at_the_clock_sends_nothing_late(monkeypatch, size, looks):
    """There is a look before the first piece, and one after each. These replies have two and four."""

    async def scenario(client, transport):
        reply, ends, in_time = ClientSocket(transport), lease(), []
        theirs, left = transport.get_extra_info("socket").fileno(), looks

        def clock():
            nonlocal left
            left -= 1
            if left == 0:
                while fcntl.ioctl(theirs, termios.TIOCOUTQ, bytes(4)) != bytes(4):
                    time.sleep(0.01)  # The kernel goes on with what it has.
                in_time.append(drained(client))
            return ends - 60 if left >= 0 else ends + 10

        monkeypatch.setattr(client_socket, "time", SimpleNamespace(monotonic=clock))
        reply.write(bytes(size), ends)
        await until(lambda: (now := reply.progress()).unacknowledged == now.unsent or now.closed)
        assert len(in_time) == 1 and drained(client) == b""
        reply.release(reset=True)

    asyncio.run(with_both_ends(scenario, packet_size=1460))


@connected
async def test_a_dead_workers_kernel_retransmits_nothing(client, transport):
    reply, theirs = ClientSocket(transport), transport.get_extra_info("socket")
    deafen(client)
    assert reply.write(b"reply", lease())
    reply.release(reset=False)  # This and the next line close the descriptors, as a death does.
    transport.abort()
    await until(lambda: theirs.fileno() == -1)
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    keep_alive(client, every_s=1, count=60)  # Data would be answered with a reset in any case.
    block_until(client, select.POLLIN)
    with pytest.raises(ConnectionResetError):
        client.recv(9)


@connected
async def test_a_lease_does_not_outlast_its_bytes_and_cut_off_a_frozen_sandbox(client, transport):
    reply, theirs = ClientSocket(transport), transport.get_extra_info("socket")
    assert reply.write(b"reply", lease(0.5))
    await settled(reply)
    reply.release(reset=False)
    deafen(client)

    def probes():
        return theirs.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 4)[3]

    await until(lambda: transport.is_closing() or probes() >= 2)
    assert not transport.is_closing()
    client.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
    transport.close()
    assert await take(client, 9) == 5


def test_a_port_in_use_is_named():
    with listen("127.0.0.1", 0) as taken:
        port = taken.getsockname()[1]
        with pytest.raises(OSError, match=f"127.0.0.1:{port}: Address already in use"):
            listen("127.0.0.1", port)


@connected
async def test_a_client_that_reads_and_resets_a_busy_connection_has_acknowledged(client, transport):
    """Quick exchanges put the client's kernel in the mode that delays acknowledgements."""
    for turn in range(40):
        client.send(b"request")
        reply = ClientSocket(transport)
        assert reply.write(bytes(2000), lease())
        assert await take(client, 2000) == 2000
        if turn < 39:
            reply.release(reset=False)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
    assert (await settled(reply)).unacknowledged == 0
    reply.release(reset=False)


@pytest.mark.parametrize("size", [1000, 2000, 4000])
def test_a_client_that_reads_each_piece_as_it_comes_has_acknowledged(monkeypatch, size):
    """The kernel's own timer may come between two pieces, so one of five is allowed to miss."""
    missing = []

    async def scenario(client, transport):
        got = bytearray()

        def clock():
            got.extend(drained(client))
            return time.monotonic()

        monkeypatch.setattr(client_socket, "time", SimpleNamespace(monotonic=clock))
        for turn in range(40):
            got.clear()
            client.send(b"request")
            reply = ClientSocket(transport)
            assert reply.write(bytes(size), lease())
            await take(client, size - len(got))
            if turn < 39:
                reply.release(reset=False)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
        monkeypatch.undo()
        missing.append((await settled(reply)).unacknowledged)
        reply.release(reset=False)

    for _ in range(5):
        asyncio.run(with_both_ends(scenario, packet_size=1460))
    assert missing.count(0) >= 4
