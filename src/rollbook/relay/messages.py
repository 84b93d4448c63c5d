"""As much of HTTP/1.1 as the relay needs, on plain sockets."""

import json
import re
import select
import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress

HEAD_BYTES = 2**20
OF_ONE_CONNECTION = {
    b"host",
    b"connection",
    b"keep-alive",
    b"content-length",
    b"transfer-encoding",
    b"expect",
}
MODEL_CALL = re.compile(r"/(completions|messages|responses|generate)/?(\?|$)")
WHY_IT_ENDED = re.compile(rb'"(?:finish|stop)_reason": ?["{]')
"""In the event at which an agent may stop reading a stream. Any number of token ids may follow it there."""


class AgentLeft(Exception):
    pass


class NotHttp(OSError):
    pass


class Message:
    def __init__(self, line: bytes, headers: "dict[bytes, bytes]", body: bytes = b"") -> None:
        self.line, self.headers, self.body = line, headers, body

    @property
    def status(self) -> int:
        return number(self.line[9:12])

    @property
    def chunked(self) -> bool:
        return b"transfer-encoding" in self.headers

    @property
    def closes(self) -> bool:
        return b"HTTP/1.0" in self.line or b"close" in self.headers.get(b"connection", b"").lower()

    def head(self, more: "dict[bytes, bytes]") -> bytes:
        kept = {name: value for name, value in self.headers.items() if name not in OF_ONE_CONNECTION}
        return b"\r\n".join([self.line, *(b"%b: %b" % each for each in {**kept, **more}.items()), b"\r\n"])

    def whole(self, more: "dict[bytes, bytes]") -> bytes:
        return self.head({**more, b"content-length": b"%d" % len(self.body)}) + self.body


def number(text: bytes, base: int = 10) -> int:
    with suppress(ValueError):
        if text.isalnum():
            return int(text, base)
    raise NotHttp("a length or a status is no number")


def chunk(data: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(data), data) if data else b""


def refusal(status: int, code: str, message: str) -> Message:
    """In a shape that both OpenAI's and Anthropic's clients read."""
    error = {"type": "api_error", "code": code, "message": f"rollbook exec: {message}"}
    hint = {b"retry-after": b"1"} if status == 503 else {b"x-should-retry": b"false"}
    body = json.dumps({"type": "error", "error": error}).encode()
    return Message(b"HTTP/1.1 %d Error" % status, {b"content-type": b"application/json", **hint}, body)


def ready(wanted: "dict[socket.socket, int]", timeout_s: "float | None") -> "list[int]":
    poll = select.poll()
    for sock, events in wanted.items():
        poll.register(sock, events)
    return [descriptor for descriptor, _ in poll.poll(None if timeout_s is None else 1000 * timeout_s)]


class Reader:
    def __init__(self, receive: "Callable[[int], bytes]") -> None:
        self._receive = receive
        self.unread = bytearray()

    def fill(self) -> bool:
        data = self._receive(2**16)
        self.unread += data
        return bool(data)

    def _take(self, size: int) -> bytes:
        while len(self.unread) < size:
            if not self.fill():
                raise ConnectionError("the connection was closed")
        data = bytes(self.unread[:size])
        del self.unread[:size]
        return data

    def _through(self, end: bytes) -> bytes:
        while end not in self.unread:
            if len(self.unread) > HEAD_BYTES:
                raise NotHttp("the headers are too long")
            if not self.fill():
                raise ConnectionError("the connection was closed")
        return self._take(self.unread.index(end) + len(end)).strip()

    def head(self) -> Message:
        line, *lines = self._through(b"\r\n\r\n").split(b"\r\n")
        headers: dict[bytes, bytes] = {}
        for each in lines:
            name, _, value = each.partition(b":")
            name, value = name.lower(), value.strip()
            headers[name] = headers[name] + b", " + value if name in headers else value
        return Message(line, headers)

    def body(self, message: Message, *, to_the_close: bool = False) -> "Iterator[bytes]":
        if message.chunked:
            for size in iter(lambda: number(self._through(b"\r\n").partition(b";")[0], 16), 0):
                yield self._take(size + 2)[:size]
            while self._through(b"\r\n"):
                pass
        elif b"content-length" in message.headers:
            yield self._take(number(message.headers[b"content-length"]))
        elif to_the_close:
            while self.unread or self.fill():
                yield self._take(len(self.unread))


def in_background(work: "Callable[..., None]", *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()
