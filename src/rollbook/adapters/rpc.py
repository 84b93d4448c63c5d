"""Requests between processes: numbered MessagePack messages, many at a time over one TCP connection.

A connection opens with a greeting that proves knowledge of the token and names the format and the process
that it is meant for. Nothing is encrypted.
"""

import asyncio
import hmac
import logging
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import Any, cast

from msgspec import DecodeError, msgpack

from rollbook.adapters.client_socket import keep_alive
from rollbook.config import Config
from rollbook.protocol.messages import KeeperRequest, Reply, WorkerRequest
from rollbook.protocol.ports import Unreachable
from rollbook.protocol.waiting import Crew, fail

logger = logging.getLogger(__name__)

FORMAT = 1
_HEADER = struct.Struct("<IQ")
_MAX_MESSAGE_BYTES = 2**30
_MAX_UNSENT_BYTES = 2**28
_CONNECT_S = 1.0
_UNACKNOWLEDGED_MS = 3000
"""TCP backs off for minutes in a partition. Connecting afresh finds the end of one at once."""

_encode = msgpack.Encoder().encode
_decode_reply = msgpack.Decoder(Reply).decode


def _greeting(token: str, process: str) -> bytes:
    return hmac.digest(token.encode(), f"peer/{FORMAT}/{process}".encode(), "sha256")


class _Framed(asyncio.Protocol):
    def __init__(self, limit: int) -> None:
        self.transport: asyncio.Transport | None = None
        self._limit = limit
        self._buffer = bytearray()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        sock = transport.get_extra_info("socket")
        keep_alive(sock, every_s=5, count=3)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_MS)

    def send(self, number: int, body: bytes) -> None:
        if self.transport and not self.transport.is_closing():
            if self.transport.get_write_buffer_size() > _MAX_UNSENT_BYTES:
                self.transport.abort()
            else:
                self.transport.write(_HEADER.pack(len(body), number) + body)

    def data_received(self, data: bytes) -> None:
        buffer, at = self._buffer, 0
        buffer += data
        try:
            while len(buffer) - at >= _HEADER.size:
                size, number = _HEADER.unpack_from(buffer, at)
                if size > self._limit:
                    raise DecodeError("this is not a rollbook process")
                start = at + _HEADER.size
                if len(buffer) < start + size:
                    break
                at = start + size
                self.received(number, buffer[start:at])
        except DecodeError as error:
            assert self.transport
            logger.warning("Dropped %s: %s", self.transport.get_extra_info("peername"), error)
            self.transport.abort()
        del buffer[:at]

    def received(self, number: int, body: bytearray) -> None:
        raise NotImplementedError


class _Outgoing(_Framed):
    def __init__(self, greeting: bytes) -> None:
        super().__init__(_MAX_MESSAGE_BYTES)
        self.lost = False
        self._count = 0
        self._answers: dict[int, asyncio.Future[Any]] = {}
        self._unsent = [(0, greeting)]

    def call(self, request: object) -> asyncio.Future[Any]:
        number = self._count = self._count + 1
        answer = self._answers[number] = asyncio.get_running_loop().create_future()
        answer.add_done_callback(lambda _: self._answers.pop(number))
        if self.transport:
            self.send(number, _encode(request))
        else:
            self._unsent.append((number, _encode(request)))
        return answer

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        for number, body in self._unsent:
            self.send(number, body)
        self._unsent.clear()

    def received(self, number: int, body: bytearray) -> None:
        if (answer := self._answers.get(number)) and not answer.done():
            answer.set_result(_decode_reply(body))

    def connection_lost(self, error: Exception | None) -> None:
        self.lost = True
        refused = isinstance(error, ConnectionRefusedError)
        for answer in self._answers.values():
            fail(answer, Unreachable(str(error or "closed"), refused=refused))


class TcpNetwork:
    def __init__(self, config: Config, crew: Crew) -> None:
        self._config = config
        self._crew = crew
        self._connections: dict[str, _Outgoing] = {}

    def call(self, peer: str, request: object) -> asyncio.Future[Any]:
        connection = self._connections.get(peer)
        if not connection or connection.lost:
            connection = self._connections[peer] = _Outgoing(_greeting(self._config.token, peer))
            self._crew.spawn(self._connect(peer, connection))
        return connection.call(request)

    async def _connect(self, peer: str, connection: _Outgoing) -> None:
        try:
            async with asyncio.timeout(_CONNECT_S):
                endpoint = self._config.peer_endpoint(peer)
                await asyncio.get_running_loop().create_connection(lambda: connection, *endpoint)
        except OSError as error:
            connection.connection_lost(error)


class _Incoming(_Framed):
    def __init__(self, greeting: bytes, respond: Callable[["_Incoming", int, bytearray], None]) -> None:
        super().__init__(len(greeting))
        self._greeting: bytes | None = greeting
        self._respond = respond

    def received(self, number: int, body: bytearray) -> None:
        if not self._greeting:
            self._respond(self, number, body)
        elif hmac.compare_digest(body, self._greeting):
            self._greeting, self._limit = None, _MAX_MESSAGE_BYTES
        else:
            raise DecodeError("it has another token, another release or another list of hosts")


async def serve_peers(
    config: Config, process: str, crew: Crew, handle: Callable[[Any], Awaitable[Reply]]
) -> asyncio.Server:
    """Whatever `handle` raises stops the process."""
    greeting = _greeting(config.token, process)
    decode = msgpack.Decoder(KeeperRequest if process.endswith("/k") else WorkerRequest).decode

    async def answer(connection: _Incoming, number: int, request: object) -> None:
        connection.send(number, _encode(await handle(request)))

    def respond(connection: _Incoming, number: int, body: bytearray) -> None:
        crew.spawn(answer(connection, number, decode(body)))

    port = config.peer_endpoint(process)[1]
    loop = asyncio.get_running_loop()
    return await loop.create_server(lambda: _Incoming(greeting, respond), config.listen, port, backlog=4096)
