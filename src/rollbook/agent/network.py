"""A process's connections to workers, and what it has lately heard from each."""

import asyncio
import math
import socket
import ssl
import struct
import sys
import time
from collections.abc import Awaitable, Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, cached_property
from typing import Any, NamedTuple, cast

import aiohttp
from aiohttp.connector import Connection
from yarl import URL

from rollbook.relay.retrying import DELIVERY, RECEIPT, Pulse, by_receipt
from rollbook.system.connections import new_socket
from rollbook.system.threads import addresses_of

CONNECT_S = 3.0
RESOLVED_S, LOOK_UP_EVERY_S = 30.0, 1.0
AVOID_FAILED_S, AVOID_REFUSED_S = 30.0, 5.0
_IDLE_S = 60.0
UNACKNOWLEDGED_S = 3.0
"""A machine that can be reached acknowledges keep-alives more often."""
_LAST_ACK_MS = struct.Struct("=56xI")
"""Of Linux's `struct tcp_info`."""
WRONG_KEY = 401
"""A worker that answers this is of another cluster, and no use as a spare."""
FAILURES = (aiohttp.ClientError, OSError)


class HeldConnection:
    """Stands for a call's connection, so that aiohttp does not put it back in its pool by itself."""

    def __init__(self, connection: Connection) -> None:
        self.protocol, self.close, self.reuse = connection.protocol, connection.close, connection.release

    def release(self) -> None:
        """aiohttp has done with it."""


class Answer(NamedTuple):
    status: int
    headers: Mapping[str, str]
    body: bytes
    connection: HeldConnection | None = None
    """If it has a receipt. Whoever gets it must `reuse` or `close` that."""


@dataclass(eq=False)
class Worker:
    """One address behind a URL."""

    origin: URL
    address: str
    ca: str | None
    heard: float = -math.inf
    failed: float = -math.inf
    refused: float = -math.inf
    """When it last said that another should be tried."""
    quarantined: float = -math.inf
    """When it last said so. That lasts, so it is avoided like one that failed."""
    shut: float = -math.inf
    """When its machine last refused a probe's connection."""
    is_listed: bool = False
    """Its list has this address, so no other worker answers there."""
    list_due: dict[URL, float] = field(default_factory=dict)
    """When to ask it for that again, for the rollouts whose URLs have each origin."""
    probe: asyncio.Task[bool] | None = field(default=None, repr=False)

    def trouble(self, moment: float) -> float:
        """When it last let a request down, if it is still avoided for that. Otherwise minus infinity."""
        failed = self.failed if self.failed > max(self.heard, moment - AVOID_FAILED_S) else -math.inf
        failed = max(failed, self.quarantined if self.quarantined > moment - AVOID_FAILED_S else -math.inf)
        return max(failed, self.refused if self.refused > moment - AVOID_REFUSED_S else -math.inf)

    @cached_property
    def url(self) -> str:
        return str(self.origin.with_host(self.address))

    @cached_property
    def options(self) -> dict[str, Any]:
        if self.origin.scheme != "https":
            return {}
        return {"ssl": trusting(self.ca), "server_hostname": self.origin.raw_host}


@cache
def trusting(ca: str | None) -> ssl.SSLContext:
    """`ca` is PEM text."""
    return ssl.create_default_context(cadata=ca)


class Network:
    def __init__(self, before_sending: Callable[[], Awaitable[None]] | None = None) -> None:
        self.before_sending = before_sending
        """It runs once a call has its connection, and may raise."""
        self.abandoned = False
        self._sessions: dict[bool, aiohttp.ClientSession] = {}
        self._workers: dict[tuple[URL, str, str | None], Worker] = {}
        self._addresses: dict[str, list[str]] = {}
        self._lookups: dict[str, tuple[float, asyncio.Task[None]]] = {}
        self.siblings: dict[URL, list[URL]] = {}
        """The other workers of each worker's cluster, as one of them last told."""
        self.moved: dict[tuple[URL, str], Worker] = {}
        """By a rollout's URL, the worker that has it since its own was behind."""
        self._tasks: set[asyncio.Task[Any]] = set()

    def keep(self, task: asyncio.Task[Any]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        while self._sessions:
            await self._sessions.popitem()[1].close()

    async def abandon(self) -> None:
        """Its requests are those of the sandbox that this one was copied from."""
        self.abandoned = True
        await self.close()

    def look_again(self, origin: URL) -> None:
        """After a failure, since the name may have moved to other machines."""
        began, lookup = self._lookups.get(name := origin.raw_host or "", (math.inf, None))
        if lookup and lookup.done() and time.monotonic() > began + LOOK_UP_EVERY_S:
            self._lookups[name] = time.monotonic(), asyncio.create_task(self._look_up(name))

    async def workers_at(self, origin: URL, ca: str | None) -> list[Worker]:
        """A name keeps its last addresses while the resolver is slow or down."""
        name, moment = origin.raw_host or "", time.monotonic()
        began, lookup = self._lookups.get(name, (-math.inf, None))
        if not lookup or (lookup.done() and (moment > began + RESOLVED_S or name not in self._addresses)):
            self._lookups[name] = moment, (lookup := asyncio.create_task(self._look_up(name)))
        if name not in self._addresses:
            await asyncio.wait([lookup])
        keys = [(origin, address, ca) for address in self._addresses.get(name, ())]
        return [self._workers.get(key) or self._workers.setdefault(key, Worker(*key)) for key in keys]

    async def _look_up(self, name: str) -> None:
        with suppress(OSError, UnicodeError, RuntimeError):  # Python 3.12 starts no thread at exit.
            self._addresses[name] = await addresses_of(name)

    async def exchange(
        self, worker: Worker, method: str, target: str, headers: Mapping[str, str], body: "Body | None" = None
    ) -> Answer:
        """Calls have connections of their own, since a worker serves those that carry nothing else faster."""
        if self.abandoned:
            raise ConnectionError("this sandbox was restored")
        call = body is not None
        session = self._sessions.get(call) or self._sessions.setdefault(call, _session())
        response = await session.request(
            method,
            URL(worker.url + target, encoded=True),
            headers={**headers, "host": worker.origin.host_port_subcomponent or ""},
            data=body,
            allow_redirects=False,
            **worker.options,
        )
        assert isinstance(response, _Response)
        try:
            async with response:
                answer = Answer(response.status, response.headers, await response.read())
        except BaseException:
            response.held.close()
            raise
        if RECEIPT in answer.headers:
            answer = answer._replace(connection=response.held)
        elif answer.status < 500:
            response.held.reuse()
        else:  # A balancer picks a worker only for a new connection.
            response.held.close()
        if answer.status != WRONG_KEY:
            worker.heard = time.monotonic()
        return answer


class Body(aiohttp.Payload):
    """aiohttp's own kind for bytes warns of any over 1 MiB."""

    def __init__(self, value: bytes, before_sending: Callable[[], Awaitable[None]] | None) -> None:
        super().__init__(value, content_type="application/json")
        self._size = len(value)
        self._before_sending = before_sending
        self.socket: socket.socket | None = None
        self.pulse = Pulse()

    def has_stopped(self) -> bool:
        return self.pulse.has_stopped(self.socket)

    @property
    def cut_off(self) -> bool:
        """Whether its connection has stopped hearing from the other machine. Only Linux tells."""
        with suppress(OSError, struct.error):
            if self.socket and sys.platform == "linux":
                info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_ACK_MS.size)
                return bool(_LAST_ACK_MS.unpack(info)[0] > UNACKNOWLEDGED_S * 1000)
        return False

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        return str(self._value, encoding, errors)

    async def write(self, writer: Any) -> None:
        self.socket = writer.transport and writer.transport.get_extra_info("socket")
        if self._before_sending:
            await self._before_sending()
        await writer.write(self._value)


class _Request(aiohttp.ClientRequest):
    async def send(self, conn: Connection) -> aiohttp.ClientResponse:
        """Only now does it have a socket to name."""
        if DELIVERY in self.headers and (
            own_end := conn.transport and conn.transport.get_extra_info("sockname")
        ):
            self.headers[DELIVERY] = by_receipt(own_end)
        return await super().send(conn)


class _Response(aiohttp.ClientResponse):
    held: HeldConnection

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        self.held = HeldConnection(connection)
        return await super().start(cast(Connection, self.held))


def _session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(
        request_class=_Request,
        response_class=_Response,
        connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=_IDLE_S, socket_factory=new_socket),
        timeout=aiohttp.ClientTimeout(total=None, sock_connect=CONNECT_S),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=["Accept-Encoding"],
        read_bufsize=2**20,
    )
