"""Plain model calls, served without aiohttp. Any other request hands its connection to aiohttp for good."""

import asyncio
import re
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import Any, cast

import httptools
from aiohttp import HttpVersion11, web
from aiohttp.typedefs import Handler
from multidict import CIMultiDict

from rollbook.core import limits

_CALL = re.compile(rb"POST (?:/t/([0-9]+))?/r/([\w.:-]+)/v1/([a-z/]+)(?:\?[!-~]*)? HTTP/1\.1\r\n")
_HEAD_BYTES = 8190
_UNUSUAL = ("Transfer-Encoding", "Expect", "Upgrade")


class _Body:
    """What `intake` needs of aiohttp's stream."""

    def __init__(self, size: int) -> None:
        self.total_bytes = self.missing = size
        self._chunks: list[bytes | memoryview] = []
        self._waiter: asyncio.Future[None] | None = None

    def feed(self, data: bytes | memoryview) -> None:
        self._chunks.append(data)
        self.missing -= len(data)
        if self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def is_eof(self) -> bool:
        return not self.missing

    def read_nowait(self) -> bytes:
        chunks, self._chunks = self._chunks, []
        return b"".join(chunks)

    async def readany(self) -> bytes:
        while self.missing and not any(self._chunks):
            self._waiter = asyncio.get_running_loop().create_future()
            await self._waiter
        return self.read_nowait()


class _Request:
    """What the model routes need of aiohttp's request."""

    version = HttpVersion11
    client_max_size = limits.BODY_BYTES

    def __init__(self, head: bytes, transport: asyncio.Transport, match_info: dict[str, str]) -> None:
        self.headers: CIMultiDict[str] = CIMultiDict()
        self.transport, self.match_info = transport, match_info
        parser = httptools.HttpRequestParser(self)
        parser.feed_data(head)
        self.keep_alive = "close" not in self.headers.get("Connection", "").lower()
        self.content_length = int(self.headers.get("Content-Length", 0))
        self.content = _Body(self.content_length)

    def on_header(self, name: bytes, value: bytes) -> None:
        self.headers.add(name.decode(), value.strip().decode("utf-8", "surrogateescape"))


class LeanServer(asyncio.Protocol):
    def __init__(self, handlers: Mapping[bytes, Handler], other: Callable[[], asyncio.Protocol]) -> None:
        self._handlers = handlers
        self._new_other = other
        self._other: asyncio.Protocol | None = None
        self._unparsed = b""
        self._body: _Body | None = None
        self._task: asyncio.Task[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self._other:
            return self._other.data_received(data)
        if self._body and (missing := self._body.missing):
            self._body.feed(data[:missing])
            data = data[missing:]
        self._unparsed += data
        if not self._task:
            self._begin()
        elif len(self._unparsed) > limits.MIB:
            self._transport.pause_reading()
        return None

    def _begin(self) -> None:
        data = self._unparsed
        start = data.find(b"\r\n\r\n", 0, _HEAD_BYTES) + 4
        if start < 4 and len(data) < _HEAD_BYTES and b"POST ".startswith(data[:5]):
            return None
        call = _CALL.match(data) if start >= 4 else None
        if not call or not (handler := self._handlers.get(call[3])):
            return self._hand_over()
        names = {"rollout": call[2].decode()} | ({"timeline": call[1].decode()} if call[1] else {})
        try:
            http = _Request(data[:start], self._transport, names)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            return self._hand_over()
        if http.content_length > limits.MIB or any(name in http.headers for name in _UNUSUAL):
            return self._hand_over()
        self._body, end = http.content, start + http.content_length
        self._body.feed(memoryview(data)[start:end])
        self._unparsed = data[end:]
        self._task = asyncio.create_task(self._serve(handler, http))
        return None

    def _hand_over(self) -> None:
        data, self._unparsed = self._unparsed, b""
        self._other = self._new_other()
        self._other.connection_made(self._transport)
        self._other.data_received(data)

    async def _serve(self, handler: Handler, http: Any) -> None:
        reusable = False
        try:
            response = await handler(http)
            if isinstance(response, web.Response):
                self._transport.write(_spelled(response))
            reusable = http.keep_alive if isinstance(response, web.Response) else bool(response.keep_alive)
        finally:
            self._task = None
            if not reusable:
                self._transport.close()
        if reusable and self._unparsed:
            self._transport.resume_reading()
            self._begin()

    def connection_lost(self, error: Exception | None) -> None:
        if self._other:
            self._other.connection_lost(error)
        elif self._task:
            self._task.cancel()

    def pause_writing(self) -> None:
        if self._other:
            self._other.pause_writing()

    def resume_writing(self) -> None:
        if self._other:
            self._other.resume_writing()


def _spelled(response: web.Response) -> bytes:
    body = cast(bytes, response.body or b"")
    lines = [
        f"HTTP/1.1 {response.status} {HTTPStatus(response.status).phrase}",
        f"Content-Length: {len(body)}",
    ]
    lines += (f"{name}: {value}" for name, value in response.headers.items())
    return "\r\n".join([*lines, "", ""]).encode() + body
