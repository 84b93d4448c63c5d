"""A quarantined worker's last resort for an SDK that did not follow its redirect: it passes the call on.

A plain proxy would break two promises. Its own acknowledgement would pass for the agent's, and it could
deliver a reply during a pause, since no checkpoint asks a quarantined worker anything. So:

- The worker that serves the call takes the reply for unacknowledged until the relay reports what the agent's
  kernel did with it. With no report, the call is in doubt, as after any silent client.
- The two share the lease under which a reply is sent. The serving worker gives up its last second. The relay
  has one second from the moment at which its kernel got the reply, however late it reads that.

journal/quarantine.md has the alternatives.
"""

import asyncio
import re
import secrets
import ssl
from collections import OrderedDict
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from functools import cached_property
from typing import Literal, NamedTuple
from urllib.parse import urlsplit
from weakref import WeakValueDictionary

from aiohttp import web

from rollbook.adapters.net.client_socket import ClientSocket, keep_alive, since_data_s
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.ports import Progress
from rollbook.protocol.waiting import now
from rollbook.server.calls.paused_clients import is_heard_again

HEADER = "rollbook-relay"
"""On a call that is passed on. It is a secret, under which the relay later reports."""
SERIAL = "rollbook-relay-serial"
"""Also on such a call: its `CallRequest.serial` at the relay, where it may have waited."""
_REPORTS = "/v1/relayed"
_LEASE_S = 1.0
"""The relay's part of `SEND_LEASE`. It leaves some to a permission that is `FRESH_PERMISSION` old."""
_LOOK_S = 0.002
_PROBES = 8
_REMEMBERED = 2**16
_STREAM_TAIL = 1024
"""A client may stop reading a stream that far before its end, so those bytes go together."""
_OF_ONE_HOP = frozenset({"host", "connection", "content-length", "transfer-encoding", "expect", "upgrade"})
_LENGTH = re.compile(rb"(?i)\r\ncontent-length: *([0-9]+)")
_FAILURES = OSError, EOFError, asyncio.LimitOverrunError

_Report = Literal["taken", "cut"]


class _RelayedSocket(ClientSocket):
    """The serving worker's end of a call that a relay brought."""

    report: str | None = None

    def write(self, response: bytes, until: float, trailer: bytes = b"", *, tail: int = 1) -> bool:
        return not self.report and super().write(response, until - _LEASE_S, trailer, tail=tail)

    def resume(self, until: float) -> None:
        super().resume(until - _LEASE_S)

    def progress(self) -> Progress:
        """A relay that has closed may have passed the reply on first, unless it never got all of it."""
        own = super().progress()
        if self.report == "taken" and not own.unsent:
            return Progress(0, closed=False)
        closed = self.report == "cut" or (own.closed and own.unsent > 0)
        return Progress(max(1, own.unacknowledged), closed, own.unsent)


class _Response(NamedTuple):
    head: bytes
    body: bytes
    came: float
    """No later than when this host's kernel got its last byte."""


class Relay:
    """Both ends: passing calls on, and serving those that were passed on."""

    def __init__(self, ca: str | None = None) -> None:
        self._ca = ca
        self._redirected: OrderedDict[str, range] = OrderedDict()
        """By rollout, the retry counts of its latest redirected try, and of those passed on since."""
        self._sockets = WeakValueDictionary[str, _RelayedSocket]()
        self._tasks: set[asyncio.Task[bool]] = set()

    # Serving

    def add_routes(self, app: web.Application) -> None:
        async def hear(http: web.Request) -> web.Response:
            if socket := self._sockets.pop(http.match_info["secret"], None):
                socket.report = http.match_info["report"]
            return web.Response(body=b"")

        app.router.add_post(_REPORTS + "/{secret}/{report:taken|cut}", hear)

    def socket_for(self, headers: Mapping[str, str], transport: asyncio.Transport | None) -> ClientSocket:
        if (secret := headers.get(HEADER)) is None:
            return ClientSocket(transport)
        self._sockets[secret] = socket = _RelayedSocket(transport)
        return socket

    # Passing on

    def takes(self, headers: Mapping[str, str], rollout: str) -> bool:
        """For a call that is due a redirect: whether an earlier try had one, and yet it is back."""
        count = headers.get("x-stainless-retry-count", "")
        if not count.isdecimal() or len(count) > 9:
            return False
        this, earlier = int(count), self._redirected.get(rollout, range(0))
        if this - 1 in earlier:
            self._redirected[rollout] = range(earlier.start, max(earlier.stop, this + 1))
            return True
        self._redirected[rollout] = range(this, this + 1)
        self._redirected.move_to_end(rollout)
        if len(self._redirected) > _REMEMBERED:
            self._redirected.popitem(last=False)
        return False

    async def pass_on(self, url: str, headers: Mapping[str, str], body: bytes, agent: ClientSocket) -> bool:
        """Writes the other worker's answer. Returns whether the agent's connection may be used again.

        Cancelling this says that the agent has left.
        """
        secret = secrets.token_hex(16)
        passed = {name: value for name, value in headers.items() if name.lower() not in _OF_ONE_HOP}
        try:
            response = await self._ask(url, passed | {HEADER: secret}, body)
        except BaseException as error:
            self._finish(url, secret, agent, None)
            if isinstance(error, _FAILURES):
                raise _failed() from None
            raise
        if reusable := await asyncio.shield(self._finish(url, secret, agent, response)):
            return reusable
        if not agent.written:
            raise _failed()
        return False

    def _finish(
        self, url: str, secret: str, agent: ClientSocket, response: _Response | None
    ) -> asyncio.Task[bool]:
        """In a task of its own, since an agent may close its connection as soon as it has read the reply."""

        async def deliver_and_report() -> bool:
            report = await _deliver(agent, response) if response else "cut"
            if report:
                self._keep(asyncio.create_task(self._report(url, secret, report)))
            return report == "taken"

        return self._keep(asyncio.create_task(deliver_and_report()))

    def _keep(self, task: asyncio.Task[bool]) -> asyncio.Task[bool]:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _report(self, url: str, secret: str, report: _Report) -> bool:
        origin = urlsplit(url)._replace(path=f"{_REPORTS}/{secret}/{report}", query="")
        with suppress(*_FAILURES):
            return bool(await asyncio.wait_for(self._ask(origin.geturl(), {}, b""), timing.CLIENT_SILENCE))
        return False

    async def _ask(self, url: str, headers: Mapping[str, str], body: bytes) -> _Response:
        """In HTTP/1.0, to which a worker sends no keep-alives, and one whole answer with its length."""
        to = urlsplit(url)
        own = {"Host": to.netloc, "Connection": "keep-alive", "Content-Length": len(body)}
        lines = "".join(f"{name}: {value}\r\n" for name, value in {**headers, **own}.items())
        head = f"POST {to.path}{'?' * bool(to.query)}{to.query} HTTP/1.0\r\n{lines}\r\n"
        async with self._connected(url) as (reader, writer):
            writer.writelines([head.encode(errors="surrogateescape"), body])
            answer = await reader.readuntil(b"\r\n\r\n")
            if not (length := _LENGTH.search(answer)):
                raise EOFError
            content, read_at = await reader.readexactly(int(length[1])), now()
            came = read_at - since_data_s(writer.get_extra_info("socket").fileno())
        return _Response(b"HTTP/1.1" + answer.removeprefix(b"HTTP/1.0"), content, came)

    @asynccontextmanager
    async def _connected(self, url: str) -> AsyncIterator[tuple[asyncio.StreamReader, asyncio.StreamWriter]]:
        to = urlsplit(url)
        tls = self._trust if to.scheme == "https" else None
        async with asyncio.timeout(timing.LEDGER_PATIENCE):
            reader, writer = await asyncio.open_connection(to.hostname, to.port, ssl=tls)
        try:
            keep_alive(writer.get_extra_info("socket"), every_s=1, count=_PROBES)
            yield reader, writer
        finally:
            writer.transport.abort()

    @cached_property
    def _trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self._ca)


def _failed() -> ApiError:
    return ApiError(503, "worker_quarantined", "This worker could not pass the call on. Try again.")


async def _deliver(agent: ClientSocket, response: _Response) -> _Report | None:
    """None if the agent may or may not have it."""
    until, head, body = response.came + _LEASE_S, response.head, response.body
    if head.startswith(b"HTTP/1.1 410") and not await is_heard_again(agent):
        agent.hang_up()  # A memory image with this connection must not take the error for its own.
        return "cut"
    if not head.startswith(b"HTTP/1.1 200"):
        until = now() + timing.SEND_LEASE  # An error is no reply, so it may be late.
    tail = min(len(body), _STREAM_TAIL) if b"text/event-stream" in head else 1
    if now() >= until or not agent.write(head + body, until, tail=tail):
        return "cut"
    while (progress := agent.progress()).unacknowledged and not progress.closed and now() < until:
        await asyncio.sleep(_LOOK_S)
        agent.resume(until)
    withheld = agent.release(reset=bool(progress.unacknowledged))
    return "taken" if not progress.unacknowledged else "cut" if withheld or progress.closed else None
