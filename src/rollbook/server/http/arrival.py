"""When each request reached this host, by the kernel's account and on the event loop's clock.

A worker that is busy or frozen leaves requests in its accept queue and its sockets' buffers. So before each
read it asks the kernel how long the bytes have been there. A request too large for the buffer is kept back
at its sender meanwhile, and so the waits of all its reads add up.
"""

import asyncio
import ctypes
import fcntl
import math
import socket
import struct
import termios
import weakref
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from contextvars import ContextVar
from typing import Any, cast

from _rollbook_native import socket_option
from aiohttp import web
from aiohttp.http import RawRequestMessage

from rollbook.adapters.net.client_tls import ClientTls
from rollbook.protocol.waiting import now
from rollbook.server.http.idle_connections import IdleConnections
from rollbook.server.http.plain import HEAD_BYTES

TICK_S = 0.01
"""The kernel counts in ticks, which are at most this long."""
_SENDER_IDLE_S = 1.0
"""A sender that has had room for this long and sent nothing was not being kept back."""
_REFILL_S = 0.1
"""How long a sender that was kept back may take to fill the socket again."""

_libc = ctypes.PyDLL(None)  # Keeps the GIL, since the call does not block.
_since_data_ms = struct.Struct("=52xI").unpack_from  # `tcpi_last_data_recv`, in Linux's `struct tcp_info`.
_received = memoryview(bytearray(2**18))
"""Shared, since what is read into it is copied at once."""
_head = _received[:HEAD_BYTES]
_DISCARD = int(socket.MSG_TRUNC | socket.MSG_DONTWAIT)
handler: ContextVar[weakref.ref[asyncio.Task[Any]]] = ContextVar("handler")
"""The task that will write a request's answer. A cycle would keep that answer in memory."""
Newcomers = asyncio.Future[None] | None
_current: ContextVar["Arrival"] = ContextVar("arrival")


def current() -> "Arrival":
    """That of the request which this task is handling."""
    return _current.get()


async def outwait_error() -> None:
    """Returns once any request that comes will have an `earliest` from after this call."""
    await asyncio.sleep(2 * TICK_S)


class Arrival:
    def __init__(self, connection: "Timed", newcomers: Newcomers) -> None:
        self.earliest = connection.reached - TICK_S
        """The request had not reached the host before this."""
        self._connection = connection
        self._newcomers = newcomers
        self._reached: float | None = None

    @property
    def reached(self) -> float:
        """When its last byte came, or would have if it had been read at once. It grows until then."""
        return self._connection.reached if self._reached is None else self._reached

    @property
    def whole(self) -> bool:
        return self._reached is not None

    @property
    def flowing(self) -> bool:
        """Whether more of its body is on its way, as opposed to waiting for its sender."""
        return self._connection.flowing

    def served(self) -> AbstractContextManager[None]:
        """Goes around its handler."""
        return self._connection

    async def earlier_ones_begun(self) -> None:
        """Returns once the requests that reached the host before this one are in their handlers."""
        if self._newcomers and not self._newcomers.done():
            await asyncio.shield(self._newcomers)
        elif now() - self.reached > TICK_S:
            await asyncio.sleep(0)  # For those that were read in the same turn.

    def end(self) -> None:
        """Once its last byte has been read."""
        self._reached = self._connection.end_request()


class Timed(asyncio.BufferedProtocol):
    """Goes between a TCP transport and its protocol. Only a buffered protocol is told before each read.

    That protocol is given views, and must copy what it keeps.
    """

    def __init__(self, protocol: Callable[[], asyncio.Protocol], idlers: IdleConnections) -> None:
        self._above = protocol()
        self.idlers = idlers
        self._now = asyncio.get_running_loop().time
        self._descriptor = -1
        self.read_at = -math.inf
        self._unread_s: float | None = None
        self._kept_back_s, self._dropped = 0.0, False
        self.reached = self._now()
        self.wary: Callable[[], object] = bool
        """Whether what comes next may well be refused, so that only enough for a head should be read."""

    def __enter__(self) -> None:
        """It is not idle meanwhile."""
        self.idlers.begin_serving(self)

    def __exit__(self, *_: object) -> None:
        self.idlers.end_serving(self)

    def drop(self, most: int) -> int:
        """Has the kernel discard that much of what has come, with no copy. Returns how much there was."""
        self._dropped = True
        return max(0, int(_libc.recv(self._descriptor, None, min(most, 2**30), _DISCARD)))

    @property
    def flowing(self) -> bool:
        return self._now() < self.read_at + _REFILL_S or self._has_bytes()

    @property
    def unread(self) -> bool:
        """It has bytes that the event loop is about to read."""
        return self._has_bytes() and self._transport.is_reading()

    def _has_bytes(self) -> bool:
        return self._descriptor >= 0 and any(fcntl.ioctl(self._descriptor, termios.FIONREAD, bytes(4)))

    def close(self) -> None:
        _libc.shutdown(self._descriptor, socket.SHUT_RDWR)  # Or its client would not hear for a whole turn.
        self._transport.abort()

    def close_when_written(self) -> None:
        self._transport.close()

    def end_request(self) -> float:
        self._kept_back_s = 0.0
        return self.reached

    def get_buffer(self, sizehint: int) -> memoryview:
        # The read that follows a drop seldom finds anything.
        self._unread_s, self._dropped = None if self._dropped else self._idle_s(), False
        return _head if self.wary() else _received

    def _idle_s(self) -> float:
        try:
            info = socket_option(self._descriptor, socket.IPPROTO_TCP, socket.TCP_INFO)
        except OSError:
            return 0.0  # The read will fail too.
        return float(_since_data_ms(info)[0] / 1000)

    def buffer_updated(self, nbytes: int) -> None:
        moment = self._now()
        came = max(moment - (self._idle_s() if self._unread_s is None else self._unread_s), self.read_at)
        if came > self.read_at + _SENDER_IDLE_S:
            self._kept_back_s = 0.0
        self._kept_back_s += moment - came
        self.read_at, self.reached = moment, moment - self._kept_back_s
        self._above.data_received(_received[:nbytes])  # type: ignore[arg-type]

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._descriptor = transport.get_extra_info("socket").fileno()
        self._transport = cast(asyncio.Transport, transport)
        self.idlers.add(self)
        self._above.connection_made(transport)

    def eof_received(self) -> bool | None:
        return self._above.eof_received()

    def connection_lost(self, error: Exception | None) -> None:
        self._descriptor, self.wary = -1, bool
        self.idlers.remove(self)
        self._above.connection_lost(error)

    def pause_writing(self) -> None:
        self._above.pause_writing()

    def resume_writing(self) -> None:
        self._above.resume_writing()


def timed(transport: asyncio.Transport) -> Timed:
    tcp = transport.tcp if isinstance(transport, ClientTls) else transport
    return cast(Timed, tcp.get_protocol())


def begin(transport: asyncio.Transport, newcomers: Newcomers) -> Arrival:
    """Dates the request that this task handles. Its connection must be `Timed`."""
    _current.set(arrival := Arrival(timed(transport), newcomers))
    return arrival


def note_arrivals(server: web.Server, newcomers: Callable[[], Newcomers]) -> None:
    make, handle = server.request_factory, server.request_handler

    def make_request(message: RawRequestMessage, *parts: Any) -> web.BaseRequest:
        if message.upgrade:  # None is taken up, and aiohttp drops whatever was sent behind the offer.
            message = message._replace(should_close=True)
        request = make(message, *parts)
        if transport := request.transport:  # Otherwise its client has gone, and it is being cancelled.
            request.content.on_eof(begin(transport, newcomers()).end)
        return request

    async def handle_request(request: web.BaseRequest) -> web.StreamResponse:
        handler.set(weakref.ref(cast(asyncio.Task[Any], asyncio.current_task())))
        with current().served() if request.transport else nullcontext():
            return await handle(request)

    server.request_factory, server.request_handler = make_request, handle_request
