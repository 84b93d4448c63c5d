"""A lean HTTP/1.1 client on raw Linux sockets, which can leave rudely and still knows what it was sent.

A worker calls a reply delivered once the client's kernel has acknowledged it. So before it leaves, this
client stops its kernel from accepting more, and then reads what is there. Nothing is acknowledged unseen.
That holds over HTTPS too: a reply can be decrypted to its end exactly when all of its ciphertext has come.
"""

import asyncio
import contextlib
import ctypes
import errno
import os
import re
import socket
import ssl
import struct
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cached_property
from urllib.parse import urlsplit

from rollbook.drill.record import Unheard
from rollbook.drill.traffic.losses import ReplyWatch, RequestWatch
from rollbook.drill.traffic.tls import Tls

CONNECT_TIMEOUT_S = 3.0
IDLE_S = 5.0
_SO_ATTACH_FILTER, _SO_TIMESTAMPNS = 26, 35
_TIMESPEC = struct.Struct("ll")
_LAST_DATA_MS = struct.Struct("52xI")  # tcpi_last_data_recv
_TICK_S = 0.01
_END = re.compile(rb"^(data: \[DONE\]|event: response\.completed|event: message_stop)$", re.MULTILINE)
_DROP_EVERYTHING = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.
Piece = bytes | memoryview


class Response:
    """An answer, parsed as it comes."""

    def __init__(self) -> None:
        self.status: int | None = None
        self.headers: dict[str, str] = {}
        self.body = bytearray()
        self.whole = False
        self.arrived = 0.0
        self._unparsed = bytearray()

    def feed(self, data: bytes) -> None:
        self._unparsed += data
        if self.status is None:
            head, found, rest = self._unparsed.partition(b"\r\n\r\n")
            if not found:
                return
            first, *lines = head.decode("latin-1").lower().split("\r\n")
            self.status = int(first.split()[1])
            self.headers = {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
            self._unparsed = rest
        if self.headers.get("transfer-encoding") == "chunked":
            self._feed_chunks()
        else:
            self.body = self._unparsed
            self.whole = len(self.body) >= int(self.headers.get("content-length", 0))

    def _feed_chunks(self) -> None:
        while not self.whole and (start := self._unparsed.find(b"\r\n") + 2) > 1:
            size = int(self._unparsed[: start - 2].split(b";")[0], 16)
            if len(self._unparsed) < start + size + 2:
                # A worker sends the framing that follows a reply only once the reply has been acknowledged.
                last = self._unparsed[start : start + size]
                if len(last) == size and self.headers.get("connection") == "close" and _END.search(last):
                    self.body += last
                    self.whole = True
                return
            self.body += self._unparsed[start : start + size]
            del self._unparsed[: start + size + 2]
            self.whole = size == 0


class Connection:
    """Carries one request at a time. It is `done` when the answer is whole or the connection has failed."""

    def __init__(self, family: int, address: tuple[str, int], tls: Tls | None = None) -> None:
        self._loop = asyncio.get_running_loop()
        self._socket = socket.socket(family)
        self._socket.setblocking(False)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
        self._fd = self._socket.fileno()
        self._address: tuple[str, int] | None = address
        self._tls = tls
        self._unsent = memoryview(b"")
        self._deaf = self._withholding = False
        self._peeked = 0
        """How many bytes have been parsed, and are still in the kernel."""
        self._connecting: asyncio.TimerHandle | None = None
        self._on_done: Callable[[], None] = lambda: None
        self._reply_watch: ReplyWatch | None = None
        self.watch: RequestWatch | None = None
        self.response = Response()
        self.error: str | None = None
        self.written: float | None = None
        """When the kernel had been given all that there was to send."""

    @property
    def done(self) -> bool:
        return self.response.whole or self.error is not None

    @property
    def _in_handshake(self) -> bool:
        return bool(self._tls and not self._tls.ready)

    def _sealed(self, data: bytes) -> bytes:
        return self._tls.seal(data) if self._tls else data

    def send(self, request: bytes, on_done: Callable[[], None], *, read: bool = True) -> None:
        self.response, self._unsent, self._on_done = Response(), memoryview(self._sealed(request)), on_done
        self._deaf, self.watch = not read, RequestWatch(self._socket, lambda: bool(self._unsent))
        if self._address:
            code, self._address = self._socket.connect_ex(self._address), None
            if code not in (0, errno.EINPROGRESS):
                return self._finish(os.strerror(code))
            self._connecting = self._loop.call_later(CONNECT_TIMEOUT_S, self._finish, "Connect timed out")
        if read or self._in_handshake:
            self._loop.add_reader(self._fd, self._on_readable)
        return self._write()

    def send_more(self, data: bytes) -> None:
        if not self.done:
            self._unsent = memoryview(bytes(self._unsent) + self._sealed(data))
            self._write()

    def _write(self) -> None:
        self.written, began = None, time.time()
        try:
            self._unsent = self._unsent[self._socket.send(self._unsent) :]
        except BlockingIOError:
            pass
        except OSError as error:
            self._take_what_came()  # The worker may have answered without reading all of the request.
            return self._finish(error.strerror)
        else:
            self._stop_connect_timer()
        if self._unsent:
            self._loop.add_writer(self._fd, self._write)
        else:
            self._unsent = memoryview(b"")  # An empty slice would keep the whole request in memory.
            self._loop.remove_writer(self._fd)
            self.written = None if self._in_handshake else began
        return None

    def _on_readable(self) -> None:
        if self._in_handshake:
            return self._shake_hands()
        error = None
        if self._withholding:
            self._withholding = False
            error = self._read(socket.MSG_PEEK)
        if (error := error or self._read()) or self.done:
            self._finish(error)
        return None

    def _shake_hands(self) -> None:
        """Even a client that will never read its answer reads the handshake."""
        if error := self._read():
            return self._finish(error)
        try:
            self.send_more(b"")
        except ssl.SSLError as failure:
            return self._finish(f"TLS: {failure.reason}")
        if not self._in_handshake and not self.done:
            if self._deaf:
                self._loop.remove_reader(self._fd)
            if self._withholding:
                self.delay_acknowledgement()
        return None

    def _read(self, flags: int = 0) -> str | None:
        """Parse what the kernel has. Returns why no more will come, if the answer is cut short."""
        while not self.done:
            try:
                data, stamps, _, _ = self._socket.recvmsg(1 << 16, 64, flags)
            except BlockingIOError:
                return None
            except OSError as error:
                return error.strerror
            if not data:
                return "Closed by the worker"
            if not self._in_handshake:
                # The kernel's time, because a busy generator may look long after a reply came.
                seconds, nanoseconds = _TIMESPEC.unpack(stamps[0][2]) if stamps else (time.time(), 0)
                self.response.arrived = seconds + nanoseconds / 1e9
                if self._deaf:
                    self.response.arrived = min(self.response.arrived, self._no_data_since())
            new, self._peeked = data[self._peeked :], len(data) if flags else max(0, self._peeked - len(data))
            try:
                self.response.feed(self._tls.open(new) if self._tls else new)
            except ssl.SSLError as error:
                return f"TLS: {error.reason}"
            except (ValueError, IndexError):
                return "Not HTTP"
            if flags:
                break
        return None

    def _no_data_since(self) -> float:
        """A FIN overwrites the time stamp of data that is still unread, but not this coarser clock."""
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size)
        return time.time() - int(_LAST_DATA_MS.unpack(info)[0]) / 1000 + _TICK_S

    def _finish(self, error: str | None) -> None:
        if not self.done:
            self.error = error
        self._unwatch()
        self._on_done()

    def _stop_connect_timer(self) -> None:
        if self._connecting:
            self._connecting.cancel()
            self._connecting = None

    def _unwatch(self) -> None:
        self._stop_connect_timer()
        if self.watch:
            self.watch.stop()
        self._loop.remove_reader(self._fd)
        self._loop.remove_writer(self._fd)

    def watch_reply(self, unheard: Unheard, tell: Callable[[Unheard], None]) -> None:
        """Tells of each sign that the worker's kernel lacks the acknowledgement of the whole answer."""
        if self._reply_watch:
            self._reply_watch.heard()
        self._reply_watch = ReplyWatch(self._socket, self.response.arrived, unheard, tell)

    def reusable(self) -> bool:
        if not self.response.whole or self._unsent or self.response.headers.get("connection") == "close":
            return False
        try:
            self._socket.recv(1, socket.MSG_PEEK)
        except OSError as error:
            return isinstance(error, BlockingIOError)
        return False

    def narrow(self) -> None:
        """Before the first request: have the kernel take only a few KB unread."""
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)

    def delay_acknowledgement(self) -> None:
        """Once the request is sent: acknowledge the answer late, so that a reset can overtake that.

        Taking bytes from the kernel makes it acknowledge them, so an answer that comes whole is only peeked
        at. The connection is then of no further use.
        """
        self._withholding = True
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)

    def go_silent(self) -> None:
        """Ignore every packet from now on, like a machine that has vanished."""
        program = struct.pack("HP", 1, ctypes.addressof(_DROP_EVERYTHING))
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)
        self._take_what_came()
        if self._reply_watch:
            self._reply_watch.cut()

    def close(self) -> None:
        """Leave with a FIN. The kernel answers anything that comes later with a reset."""
        if self._socket.fileno() >= 0:
            with contextlib.suppress(OSError):  # Not connected.
                self._socket.shutdown(socket.SHUT_RDWR)
            self._take_what_came()
            (self._reply_watch or self._socket).close()

    def reset(self) -> None:
        self.go_silent()
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._socket.close()

    def _take_what_came(self) -> None:
        self._read()
        self._unwatch()


class Pool:
    """Connections to the workers, by URL."""

    def __init__(self, urls: list[str], ca: str | None = None) -> None:
        """`ca` is the file of the CA that signed https:// workers. The default is the system's CAs."""
        self._targets, self._ca = {url: _resolve(url) for url in urls}, ca
        self._idle: dict[str, list[tuple[float, Connection]]] = defaultdict(list)

    def take(self, url: str, *, reuse: bool) -> Connection:
        while reuse and self._idle[url]:
            since, connection = self._idle[url].pop()
            if time.monotonic() - since < IDLE_S and connection.reusable():
                return connection
            connection.close()
        if url not in self._targets:  # Its host was added during the run.
            self._targets[url] = _resolve(url)
        where = urlsplit(url)
        tls = Tls(self._trust, where.hostname or "") if where.scheme == "https" else None
        return Connection(*self._targets[url], tls)

    @cached_property
    def _trust(self) -> ssl.SSLContext:
        return ssl.create_default_context(cafile=self._ca)

    def give_back(self, url: str, connection: Connection) -> None:
        idle = self._idle[url]
        if connection.reusable():
            idle.append((time.monotonic(), connection))
        else:
            connection.close()
        while idle and time.monotonic() - idle[0][0] > IDLE_S:
            idle.pop(0)[1].close()


def _resolve(url: str) -> tuple[int, tuple[str, int]]:
    parts = urlsplit(url)
    port = parts.port or (443 if parts.scheme == "https" else 80)
    found = socket.getaddrinfo(parts.hostname, port, type=socket.SOCK_STREAM)
    family, *_, address = min(found, key=lambda each: each[0] != socket.AF_INET)
    return family, (str(address[0]), int(address[1]))


def post(url: str, path: str, key: str, body: Sequence[Piece], headers: str = "") -> bytes:
    head = (
        f"POST {path} HTTP/1.1\r\nHost: {urlsplit(url).netloc}\r\nAuthorization: Bearer {key}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {sum(map(len, body))}\r\n{headers}\r\n"
    )
    return b"".join([head.encode(), *body])
