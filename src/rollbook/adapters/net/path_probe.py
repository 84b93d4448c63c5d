"""Trying the way to a port: a new connection, and one packet of the full size on it.

The peer's kernel answers both, so the result does not depend on how busy the peer is. This asks the socket
and not the event loop, so it does not depend on how late this process is either.
"""

import asyncio
import errno
import fcntl
import select
import socket
import struct
import termios
from collections.abc import Callable
from typing import Any

from rollbook.protocol import timing
from rollbook.protocol.ports import FULL_PACKET_BYTES, PASSED, Obstacle, Unreachable
from rollbook.protocol.waiting import now

FILLER = b"\xff"
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_SETBACKS = struct.Struct("100xI40xI")
"""`tcpi_total_retrans` and `tcpi_notsent_bytes`, in Linux's `struct tcp_info`."""
_ROUND_TRIPS = 4
"""On a congested link, the packet gets this many times as long as the connection took."""

_Address = tuple[socket.AddressFamily, Any]


class PathProbe:
    def __init__(self) -> None:
        self._known: dict[tuple[str, int], _Address] = {}
        """The address that worked last, so that a name is looked up only after a failure."""

    async def knock(self, host: str, port: int) -> Obstacle | None:
        known = self._known.get((host, port))
        obstacle: Obstacle | None = "silent"
        for address in [known] if known else await _look_up(host, port):
            obstacle = await _knock(address)
            if obstacle in (*PASSED, "large"):
                self._known[host, port] = address
                return obstacle
        self._known.pop((host, port), None)
        return obstacle


async def _look_up(host: str, port: int) -> list[_Address]:
    try:
        found = await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM)
    except OSError:
        return []
    return [(family, address) for family, _, _, _, address in found]


async def _knock(address: _Address) -> Obstacle | None:
    try:
        sock = socket.socket(address[0], socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    except OSError as error:
        raise Unreachable(str(error)) from error
    with sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)  # Or each would hold a port.
        began, code = now(), sock.connect_ex(address[1])
        if code == errno.EINPROGRESS and await _soon(lambda: _is(sock, select.POLLOUT), timing.KNOCK):
            code = sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if code:
            return "refused" if code in (errno.ECONNREFUSED, errno.ECONNRESET) else "silent"
        size = min(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG), FULL_PACKET_BYTES)
        try:
            sock.send(FILLER * size)
        except OSError:
            return "refused"
        dropped_here = _has_had_setback(sock)
        if not await _soon(lambda: _taken(sock), timing.KNOCK + _ROUND_TRIPS * (now() - began)):
            return "large"
        return "resent" if dropped_here or _has_had_setback(sock) else None


def _has_had_setback(sock: socket.socket) -> bool:
    """Whether a packet was sent again, or is still unsent since this host itself has dropped it."""
    return any(_SETBACKS.unpack(sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SETBACKS.size)))


def _is(sock: socket.socket, event: int) -> bool:
    poll = select.poll()
    poll.register(sock, event)
    return bool(poll.poll(0))


def _taken(sock: socket.socket) -> bool:
    """The peer has acknowledged the packet, or has read it and hung up."""
    return not any(fcntl.ioctl(sock, termios.TIOCOUTQ, b"\0\0\0\0")) or _is(sock, select.POLLIN)


async def _soon(holds: Callable[[], bool], seconds: float) -> bool:
    deadline, pause_s = now() + seconds, 0.001
    while not holds():
        if deadline - now() < 0.001:
            return False
        await asyncio.sleep(min(pause_s, deadline - now()))
        pause_s = min(2 * pause_s, timing.HEARTBEAT)
    return True
