"""Both ends of a client connection."""

import asyncio
import ctypes
import functools
import select
import socket
import struct
import time
from contextlib import suppress

from rollbook.adapters.net.client_socket import listen

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


def lease(seconds=60):
    return time.monotonic() + seconds


async def with_both_ends(scenario, packet_size=0):
    with listen("127.0.0.1", 0) as listener, socket.socket() as client:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**16)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**16)
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, packet_size)
        client.connect(listener.getsockname())
        client.setblocking(False)
        loop = asyncio.get_running_loop()
        accepted, _ = await loop.sock_accept(listener)
        transport, _ = await loop.connect_accepted_socket(asyncio.Protocol, accepted)
        try:
            await scenario(client, transport)
        finally:
            transport.close()


async def until(condition):
    while not condition():
        await asyncio.sleep(0.002)


async def settled(reply):
    """Sends the rest, as a worker does."""
    while (now := reply.progress()).unacknowledged and not now.closed:
        reply.resume(lease())
        await asyncio.sleep(0.002)
    return now


async def take(client, size):
    """How many bytes came, up to `size`, before the connection ended."""
    receive, got = functools.partial(asyncio.get_running_loop().sock_recv, client), 0
    while got < size and (data := await receive(size - got)):
        got += len(data)
    return got


def block_until(sock, event):
    """Without letting the event loop run."""
    poll = select.poll()
    poll.register(sock.fileno(), event)
    assert poll.poll(60_000)


def deafen(sock):
    """Drops every packet that comes for this socket, as a vanished host would."""
    drop = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    sock.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop)))


def drained(client):
    got = b""
    with suppress(BlockingIOError, ConnectionResetError):
        while data := client.recv(2**16):
            got += data
    return got
