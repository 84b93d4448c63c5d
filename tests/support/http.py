"""Plain HTTP with no retries and no pooling, so that a test sees exactly what the server did."""

import ctypes
import http.client
import json
import select
import socket
import ssl
import struct
from contextlib import suppress
from dataclasses import dataclass
from urllib.parse import urlsplit

from tests.support.waiting import PATIENCE_S

_SO_ATTACH_FILTER, _SO_DETACH_FILTER = 26, 27
_DROP_EVERYTHING = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.

TRUSTED = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
"""Each cluster that serves HTTPS adds its CA."""
TRUSTED.verify_flags |= ssl.VERIFY_X509_STRICT


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    def __repr__(self):
        return f"<{self.status} {self.body[:600]!r}>"

    @property
    def json(self):
        return json.loads(self.body)

    def ok(self):
        assert self.status == 200, self
        return self.json

    @property
    def id(self):
        return self.ok()["id"]

    @property
    def message(self):
        return self.ok()["choices"][0]["message"]

    @property
    def error(self):
        """The status and the error's code."""
        assert self.json.get("error", {}).get("message"), self
        return self.status, self.json["error"]["code"]

    def rows(self):
        assert self.status == 200, self
        *rows, end = map(json.loads, self.body.splitlines())
        assert end == {"end": True, "count": len(rows)}
        return rows


class Exchange:
    """A request that has been sent. Its client may read the answer, stay without reading, or leave."""

    def __init__(self, method, url, body=None, headers=None, *, narrow=False, slow=False):
        """A `narrow` client's kernel takes only a few KB unread, so a long reply stays half sent.

        A `slow` one keeps its request's last byte until `finish`.
        """
        where = urlsplit(url)
        self._socket = socket.socket()
        self._socket.settimeout(PATIENCE_S)
        if narrow:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        if where.scheme == "https":
            self._socket = TRUSTED.wrap_socket(self._socket, server_hostname=where.hostname)
        self._connection = http.client.HTTPConnection(where.hostname, where.port)
        self._connection.sock = self._socket
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        target = url.removeprefix(f"{where.scheme}://{where.netloc}")
        if slow:
            headers = {**(headers or {}), "Content-Length": len(data)}
            data, self._last_byte = data[:-1], data[-1:]
        try:
            self._socket.connect((where.hostname, where.port))
            self._connection.request(
                method, target, data, {"Content-Type": "application/json", **(headers or {})}
            )
        except OSError:
            self.close()
            raise

    @property
    def port(self):
        return self._socket.getsockname()[1]

    def finish(self):
        self._socket.sendall(self._last_byte)
        return self

    def half_close(self):
        self._socket.shutdown(socket.SHUT_WR)

    def has_bytes(self, wait_s=0.0):
        poll = select.poll()
        poll.register(self._socket, select.POLLIN)
        if (found := bool(poll.poll(wait_s * 1000))) and wait_s:
            # Just after a failed checkpoint, perhaps an earlier test's, a reply's first byte goes ahead.
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)
            poll.poll(wait_s * 1000)
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)
        return found

    def read_what_has_come(self):
        return self._socket.recv(2**16)

    def answer(self):
        try:
            response = self._connection.getresponse()
            return Answer(response.status, response.headers, response.read())
        finally:
            self.close()

    def close(self):
        self._connection.close()

    def say_goodbye(self):
        """Ends TLS and leaves the TCP connection open, as asyncio's clients do when they close."""
        self._socket.setblocking(False)
        with suppress(ssl.SSLWantReadError, ssl.SSLEOFError):
            self._socket.unwrap()

    def vanish(self):
        """Ignores every packet, like a machine that is frozen or gone."""
        program = struct.pack("HP", 1, ctypes.addressof(_DROP_EVERYTHING))
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)

    def vanish_while_reading(self):
        """Makes room for more of a stuck reply, so that some is sent and never acknowledged."""
        self.vanish()
        socket.socket.recv(self._socket, 2**16)

    def reappear(self):
        self._socket.setsockopt(socket.SOL_SOCKET, _SO_DETACH_FILTER, 0)

    def unanswered_probes(self):
        """The keep-alive probes that the kernel at the other end has sent since it last heard from us."""
        return next((int(row[8]) for row in self._other_end()), 0)

    def is_being_told(self):
        """The other end has sent bytes or a FIN that we have not acknowledged."""
        return any(int(row[4].partition(":")[0], 16) for row in self._other_end())

    def _other_end(self):
        ends = [
            f"0100007F:{port:04X}" for _, port in (self._socket.getpeername(), self._socket.getsockname())
        ]
        with open("/proc/net/tcp") as table:
            return [row for row in map(str.split, table) if row[1:3] == ends]

    def reset(self):
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close()


def fetch(method, url, body=None, headers=None):
    return Exchange(method, url, body, headers).answer()


def bearer(key):
    return {"Authorization": f"Bearer {key}"}
