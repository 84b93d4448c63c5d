"""What the kernel knows of a client: whether it is there, and how much of a reply it has taken.

The event loop's view of a connection lags the kernel's, and ends when it closes its transport, so this
asks the socket. It reads Linux's `struct tcp_info`.
"""

import asyncio
import ctypes
import fcntl
import logging
import math
import os
import socket
import struct
import sys
import termios
import time
from contextlib import suppress

from msgspec import Struct
from msgspec.structs import replace

from rollbook.adapters.client_tls import ClientTls
from rollbook.core.errors import ensure
from rollbook.protocol.ports import Presence, Progress

log = logging.getLogger(__name__)

_TCP_INFO = struct.Struct("=B2xB20xI92xQ")  # tcpi_state, tcpi_probes, tcpi_unacked, tcpi_bytes_acked
_PROBES = 30
_ESTABLISHED, _CLOSE = 1, 7
_BACKLOG = 65535  # The kernel lowers it to net.core.somaxconn.
_SIOCOUTQNSD, _SO_ATTACH_FILTER = 0x894B, 26
_DROP_EVERYTHING = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.
_libc = ctypes.PyDLL(None, use_errno=True)  # Keeps the GIL. None of these calls blocks.
_info, _info_size = ctypes.create_string_buffer(_TCP_INFO.size), ctypes.pointer(ctypes.c_uint(_TCP_INFO.size))
_STREAM = socket.SOCK_STREAM | socket.SOCK_NONBLOCK
_EOR, _EOR_AND_MORE = int(socket.MSG_EOR), int(socket.MSG_EOR | socket.MSG_MORE)


def listen(address: str, port: int) -> socket.socket:
    """A listening socket whose connections probe their client every second while they are quiet."""
    if sys.platform != "linux":
        raise OSError("rollbook's workers need Linux, whose sockets tell how much a client has acknowledged")
    family, _, _, _, where = socket.getaddrinfo(address, port, type=socket.SOCK_STREAM)[0]
    sock = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        keep_alive(sock, every_s=1, count=_PROBES)
        sock.bind(where)
        sock.listen(_BACKLOG)
    except OSError as error:
        sock.close()
        raise OSError(error.errno, f"Cannot listen on {address}:{port}: {error.strerror}") from None
    sock.setblocking(False)
    return sock


def keep_alive(sock: socket.socket, *, every_s: int, count: int) -> None:
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, every_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, every_s)
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPCNT, count)


def ignore_peer(sock: socket.SocketType) -> None:
    """The kernel drops every packet for this socket from now on."""
    program = struct.pack("HP", 1, ctypes.addressof(_DROP_EVERYTHING))
    sock.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)


class _TcpInfo(Struct, gc=False):
    state: int
    probes: int
    in_flight: int
    """Packets sent and not acknowledged."""
    acknowledged: int
    """Bytes, over the connection's whole life."""


def _tcp_info(descriptor: int) -> _TcpInfo:
    """Through libc, since wrapping a transport's descriptor in a `socket` takes several times as long."""
    if _libc.getsockopt(descriptor, socket.IPPROTO_TCP, socket.TCP_INFO, _info, _info_size):
        raise OSError(ctypes.get_errno(), "Could not read a connection's state")
    return _TcpInfo(*_TCP_INFO.unpack(_info))


def _bytes_in(sock: socket.SocketType, queue: int) -> int:
    return int.from_bytes(fcntl.ioctl(sock, queue, b"\0\0\0\0"), sys.byteorder)


def _send_for_prompt_ack(sock: socket.SocketType, data: bytes) -> int:
    """Like `send`, with the last three bytes in segments of their own.

    A Linux client delays its acknowledgement by 40 ms, in which a reset or our crash would hide that it
    took the reply. But it acknowledges as soon as it has read two small segments. The third is for when
    the first of them happens to be acknowledged along with the rest.
    """
    view, sent = memoryview(data), 0
    for end in range(max(1, len(data) - 3), len(data) + 1):
        flags = _EOR_AND_MORE if sent and end < len(data) else _EOR  # Holds each until the next is queued.
        try:
            sent += sock.send(view[sent:end], flags)
        except OSError:
            if not sent:
                raise
        if sent < end:
            break
    return sent


class _Connection:
    """A second descriptor for a connection, shared by its unsettled replies, which outlives the transport."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        theirs = transport.get_extra_info("socket")
        self.sock = socket.SocketType(theirs.family, _STREAM, socket.IPPROTO_TCP, os.dup(theirs.fileno()))
        self.replies = 0
        self._final: _TcpInfo | None = None

    def info(self) -> _TcpInfo:
        return self._final or _tcp_info(self.sock.fileno())

    def measure(self) -> tuple[_TcpInfo, int]:
        """The kernel's view, and how many bytes will have been acknowledged once all buffers are empty."""
        if self._final:
            return self._final, self._final.acknowledged
        before = None
        while True:  # Until no acknowledgement lands between the two readings.
            queued = _bytes_in(self.sock, termios.TIOCOUTQ)
            info = _tcp_info(self.sock.fileno())
            if not queued or before == info.acknowledged:
                return info, info.acknowledged + queued + self.transport.get_write_buffer_size()
            before = info.acknowledged

    def stall(self) -> bool:
        """Hear no more from the client, and say whether it has no room for what is left to send.

        With nothing in flight, only word from the client that it has room again could send the rest.
        """
        if self._final:
            return False
        try:
            ignore_peer(self.sock)
        except OSError as error:
            log.warning("Could not tell whether a client that stopped reading has its reply: %s", error)
            return False
        return 0 < _bytes_in(self.sock, termios.TIOCOUTQ) == _bytes_in(self.sock, _SIOCOUTQNSD)

    def reset(self) -> None:
        """Connecting to AF_UNSPEC empties the send queue and sends RST now, whoever has the socket open.

        A lingering close would wait for the last descriptor, and the kernel would go on sending meanwhile.
        """
        if self._final:
            return
        self._final = replace(self.info(), state=_CLOSE)  # The kernel will zero its counts.
        nowhere = bytes(16)
        if _libc.connect(self.sock.fileno(), nowhere, len(nowhere)):
            log.error("Could not reset a client's connection: %s", os.strerror(ctypes.get_errno()))
        if not self.transport.is_closing():  # asyncio 3.11 fails to abort one that has flushed and closed.
            self.transport.abort()


_unsettled: dict[asyncio.Transport, _Connection] = {}


class ClientSocket:
    """One request's use of its connection. The methods are those of `Caller`.

    Under TLS, every byte that is counted here is ciphertext.
    """

    def __init__(self, transport: asyncio.Transport | None) -> None:
        self._tls = transport if isinstance(transport, ClientTls) else None
        self._transport = self._tls.tcp if self._tls else transport
        self._connection: _Connection | None = None
        self._size = 0
        self._end = 0
        """The connection's count of acknowledged bytes at which this reply is complete."""
        self._buffered = False
        """The transport got some of the reply, and may drop it. The kernel drops none while connected."""
        self._trailer = b""
        self._probed_at = -math.inf
        self.begun = False
        """Bytes that carry nothing of the reply have gone ahead of it."""

    @property
    def written(self) -> bool:
        return self._size > 0

    def _sealed(self, data: bytes) -> bytes:
        return self._tls.seal(data) if self._tls else data

    def _open_transport(self) -> asyncio.Transport | None:
        if self._tls:
            self._tls.catch_up()
        return None if self._transport is None or self._transport.is_closing() else self._transport

    def presence(self) -> Presence:
        if not (transport := self._open_transport()):
            return Presence.GONE
        sock = transport.get_extra_info("socket")
        info = _tcp_info(sock.fileno())
        if info.state != _ESTABLISHED:
            return Presence.GONE
        if info.probes and time.monotonic() > self._probed_at + 1:
            # A sandbox that was frozen for its snapshot may be back. Setting this sends the next probe now.
            self._probed_at = time.monotonic()
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        # The kernel sends no probes while data is unacknowledged, so then the data is the probe.
        return Presence.SILENT if info.probes or (self.begun and info.in_flight) else Presence.THERE

    def write_aside(self, data: bytes) -> None:
        """Sends bytes that are no part of a reply, and whose fate therefore decides nothing."""
        ensure(not self.written, "Bytes were written after a reply")
        if self._transport is None or self._transport.is_closing():
            return
        if not self.begun:  # Otherwise the kernel would retransmit to a vanished client for 15 minutes.
            sock = self._transport.get_extra_info("socket")
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _PROBES * 1000)
        self.begun = True
        self._transport.write(self._sealed(data))

    def write(self, response: bytes, trailer: bytes = b"") -> bool:
        """`trailer` follows once the client's end has all of `response`. The connection cannot be reused.

        A client that closed with the trailer unread would send a reset in place of its acknowledgement.
        """
        ensure(not self.written, "A reply was written twice")
        if not (transport := self._open_transport()):
            return False
        try:
            connection = _unsettled.get(transport) or _Connection(transport)
        except OSError as error:
            log.error("Dropped a client rather than send a reply that cannot be tracked: %s", error)
            return False
        _unsettled[transport] = self._connection = connection
        connection.replies += 1
        info, start = connection.measure()
        if info.state != _ESTABLISHED:
            self.release(reset=False)
            return False
        response = self._sealed(response)
        try:
            # Directly, because a transport does not tell us when a send fails and no byte has left.
            sent = 0 if transport.get_write_buffer_size() else _send_for_prompt_ack(connection.sock, response)
        except BlockingIOError:
            sent = 0
        except OSError:
            self.release(reset=False)
            return False
        self._buffered = sent < len(response)
        if self._buffered:
            transport.write(memoryview(response)[sent:])
        self._size, self._end = len(response), start + len(response)
        self._trailer = trailer
        return True

    def progress(self) -> Progress:
        """A FIN does not count as closed: its sender may still read, and resets the connection if not."""
        connection = self._connection
        assert connection is not None
        info, reachable = connection.measure() if self._buffered else (connection.info(), self._end)
        missing = min(self._size, max(0, self._end - info.acknowledged))
        return Progress(missing, closed=info.state == _CLOSE or reachable < self._end)

    def release(self, *, reset: bool) -> bool:
        connection, withheld = self._connection, False
        if connection is None:
            return withheld
        if reset and self.progress().unacknowledged:  # Otherwise it may be serving the next request by now.
            withheld = connection.stall() and self.progress().unacknowledged > 0
            connection.reset()
        elif self._trailer and not self.progress().unacknowledged:
            with suppress(OSError):  # The client need not have waited for it.
                connection.sock.send(self._sealed(self._trailer))
        self._connection = None
        connection.replies -= 1
        if not connection.replies:
            del _unsettled[connection.transport]
            connection.sock.close()
        return withheld
