"""A client's connection, which serves agents' plain requests itself, for much less than aiohttp would take.

At the first request of any other kind it gives itself to aiohttp for good, since only aiohttp's parser knows
where such a request ends. The app has the same calls among its routes, so a client sees no difference.
"""

import asyncio
import logging
import sys
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import cast

from aiohttp import web

from rollbook.adapters.net.client_tls import ClientTls
from rollbook.server.http import arrival
from rollbook.server.http.plain import Head, LateRefusal, PlainRequest, Refusal, read_head

logger = logging.getLogger(__name__)

IDLE_S = 3630.0
"""Longer than a proxy keeps an idle connection. This and the next are aiohttp's figures."""
LINGER_S = 10.0
"""How long the rest of a refused body is read, so that its sender gets as far as reading the refusal."""
BACKLOG_BYTES = 2**19
"""Reading stops while a connection holds more than this that no handler has asked for."""
_WARY_HEADS = 16
"""After a request is refused on its head, so many of the next have their heads read before their bodies."""
_BUG = Refusal(
    500,
    {"Content-Type": "text/plain; charset=utf-8"},
    b"500 Internal Server Error\n\nServer got itself in trouble",
)

Handler = Callable[[PlainRequest], Awaitable[Refusal | bool]]
"""Gives a refusal, or else has written the response and says whether the connection may be used again."""
Route = Callable[[Head], Handler | Refusal | LateRefusal | None]
"""A refusal here needs no task, which counts when an overloaded worker refuses most of its requests."""
ROUTE: web.AppKey[Route] = web.AppKey("plain_route")


@dataclass
class Site:
    """What one port's connections share."""

    app: Callable[[], asyncio.Protocol]
    route: Route | None
    newcomers: Callable[[], arrival.Newcomers]
    connections: set["Connection"] = field(default_factory=set)
    """Those that aiohttp does not have."""
    wary_heads: int = 0


class Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, site: Site) -> None:
        self._site = site
        self._loop = asyncio.get_running_loop()
        self._app: asyncio.Protocol | None = None
        self._request: PlainRequest | None = None
        """Until it has been answered, and all of its body has come."""
        self._unencrypted: arrival.Timed | None = None
        self._arrival: arrival.Arrival | None = None
        self._task: asyncio.Task[None] | asyncio.TimerHandle | None = None
        """What will answer the request: its handler, or the timer of a late refusal."""
        self._later = bytearray()
        """What the client has sent after that request."""
        self._reusable = True
        self._writable = True
        self._closes_at = self._loop.time() + IDLE_S
        self._timer: asyncio.TimerHandle | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if self._site.route:
            self._site.connections.add(self)
            self._close_when_due()
            if not isinstance(transport, ClientTls):
                self._unencrypted = arrival.timed(self.transport)
                self._unencrypted.wary = self._wary
        else:
            self._hand_over()

    def _wary(self) -> bool:
        """An overloaded worker refuses several requests for each that it serves, so it leaves them unread."""
        return self._site.wary_heads > 0 and not self._task and not self._app

    def data_received(self, data: bytes | memoryview) -> None:
        """A view is valid only until this returns."""
        if self._app:
            return self._app.data_received(bytes(data))
        if not self._request and self._writable and not self._task:
            assert self._site.route
            if not (head := read_head(data)) or not (handler := self._site.route(head)):
                return self._hand_over().data_received(bytes(data))
            data = memoryview(data)[head.size :]
            if isinstance(handler, (Refusal, LateRefusal)):
                if not (data := self._refuse_head(head, handler, data)) and not self._request:
                    return None
            else:
                self._site.wary_heads -= 1
                self._request = PlainRequest(head, self.transport)
                self._task = self._loop.create_task(self._serve(handler, self._request))
        if (request := self._request) and (missing := request.missing):
            request.add(data[:missing])
            data = data[missing:]
            if request.missing and not self._task and self._unencrypted and not self._later:
                request.missing -= self._unencrypted.drop(request.missing)
            if self._arrival and not request.missing:
                self._arrival.end()
        self._later += data
        if len(self._later) + (request.backlog if request else 0) > BACKLOG_BYTES:
            self.transport.pause_reading()
        if self._later and not self._task:  # In a later turn, or a pipeline of refusals would recurse.
            self._loop.call_soon(self._go_on)
            return None
        return self._go_on()

    def _refuse_head(self, head: Head, refusal: Refusal | LateRefusal, data: memoryview) -> memoryview:
        """Returns what is left of `data`. If all of the body has come, nothing is kept of the request."""
        self._site.wary_heads, missing = _WARY_HEADS, head.length
        timed = self._unencrypted or arrival.timed(self.transport)
        timed.idlers.begin_serving(timed)  # Or it would seem long idle, and be closed while in use.
        if isinstance(refusal, LateRefusal):
            late = refusal.refusal, timed, head.keep_alive
            self._task = self._loop.call_later(refusal.delay_s, self._refuse_late, *late)
        else:
            self._refuse(refusal, keep_alive=head.keep_alive)
            timed.idlers.end_serving(timed)
        if self._unencrypted and missing > len(data):
            missing -= len(data) + self._unencrypted.drop(missing - len(data))
            data = data[:0]
            if not missing and self._reusable:
                self._unencrypted.end_request()
                self._closes_at = self._loop.time() + IDLE_S
                return data
        self._request = PlainRequest(head, self.transport)
        self._request.missing = missing
        self._arrival = arrival.Arrival(timed, None)  # Or its wait would count for the next.
        self._linger(self._request)
        return data

    def _refuse_late(self, refusal: Refusal, timed: arrival.Timed, keep_alive: bool) -> None:
        self._task = None
        self._refuse(refusal, keep_alive=keep_alive)
        timed.idlers.end_serving(timed)
        if self._request:
            self._linger(self._request)
        self._go_on()

    async def _serve(self, handler: Handler, request: PlainRequest) -> None:
        self._arrival = arrival.begin(self.transport, self._site.newcomers())
        if not request.missing:
            self._arrival.end()
        self._reusable = False
        try:
            if sys.version_info < (3, 12):  # aiohttp's handlers start a turn later, and must not be passed.
                await asyncio.sleep(0)
            if len(self._later) <= BACKLOG_BYTES:  # The handler reads or refuses the body before it waits.
                self.transport.resume_reading()
            with self._arrival.served():
                answer = await handler(request)
            if isinstance(answer, Refusal):
                self._refuse(answer, keep_alive=request.keep_alive)
            else:
                self._reusable = answer
        except Exception:
            logger.exception("A call failed, because of a bug in rollbook.")
            self._refuse(_BUG, keep_alive=False)
        finally:
            self._task = self._arrival = None
            self._linger(request)
            self._go_on()

    def _linger(self, answered: PlainRequest) -> None:
        answered.ignore_body()
        self._closes_at = self._loop.time() + (LINGER_S if answered.missing else IDLE_S)
        if answered.missing:
            self._close_when_due()

    def _refuse(self, refusal: Refusal, *, keep_alive: bool) -> None:
        if not self.transport.is_closing():
            self.transport.write(refusal.spelled(keep_alive=keep_alive))
            self._reusable = keep_alive

    def _go_on(self) -> None:
        """To the next request, if the last one is over and the client is reading its answers."""
        if self._task or (self._request and self._request.missing) or self.transport.is_closing():
            return None
        if not self._reusable:
            return self.transport.close()
        if self._request:
            self._closes_at = self._loop.time() + IDLE_S
        self._request = self._arrival = None
        if self._writable:
            self.transport.resume_reading()
            if later := self._later:
                self._later = bytearray()
                self.data_received(memoryview(later))
        return None

    def _close_when_due(self) -> None:
        """One timer serves many requests, since it is set again only when it fires early."""
        if self._timer:
            self._timer.cancel()
        if self.transport.is_closing():
            return
        if (left_s := IDLE_S if self._task else self._closes_at - self._loop.time()) > 0:
            self._timer = self._loop.call_later(left_s, self._close_when_due)
        else:
            self.transport.close()

    def _hand_over(self) -> asyncio.Protocol:
        self._retire()
        self._app = self._site.app()
        self._app.connection_made(self.transport)
        return self._app

    def _retire(self) -> None:
        self._site.connections.discard(self)
        if self._timer:
            self._timer.cancel()
            self._timer = None  # Its context has a request's arrival, which leads back here.

    def connection_lost(self, error: Exception | None) -> None:
        self._retire()
        # Each leads back here, and a cycle is seldom collected.
        self._request = self._unencrypted = self._arrival = None
        self._later.clear()
        if self._task:
            self._task.cancel()
        if self._app:
            self._app.connection_lost(error)

    def pause_writing(self) -> None:
        self._writable = False
        if self._app:
            self._app.pause_writing()

    def resume_writing(self) -> None:
        self._writable = True
        if self._app:
            self._app.resume_writing()
        else:
            self._go_on()
