"""Stand-ins for workers, on plain sockets, whose calls a test answers one by one."""

import http.client
import json
import queue
import socket
from contextlib import suppress

from rollbook.relay.messages import in_background
from tests.support.waiting import PATIENCE_S

COUNT = "x-stainless-retry-count"


class Try:
    def __init__(self, sock, headers, body):
        self.sock, self.headers, self.body = sock, headers, body
        self.key, self.count = headers["idempotency-key"], int(headers[COUNT])

    def answer(self, body=b"{}", status=200, connection=b"close", more=b""):
        head = b"HTTP/1.1 %d X\r\nConnection: %b\r\n%b" % (status, connection, more)
        self.sock.sendall(head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body))
        return self

    def refuse(self, code, status=503):
        return self.answer(json.dumps({"error": {"code": code}}).encode(), status)

    def drop(self):
        self.sock.shutdown(socket.SHUT_RDWR)
        return self

    def is_left(self):
        return self.sock.recv(1) == b""


class Worker:
    """It answers probes, and leaves each call to the test."""

    def __init__(self, stack, address=("127.0.0.1", 0)):
        self._stack, self._tries = stack, queue.Queue()
        self.listing, self.frozen, self.probes = {"workers": [], "absent": []}, False, 0
        self.keeps_alive, self.connections = False, 0
        self.says, self.receipts = b"", queue.Queue()
        self.pending = queue.Queue()
        """Kept apart from `receipts`, since any agent on a busy machine may be slow to read."""
        self.lists, self.awaited, self.lost = 0, [], set()
        """How often it was asked for the list, the tries that were asked after, and those that it denies."""
        self.door = stack.enter_context(socket.create_server(address))
        self.url = f"http://127.0.0.1:{self.door.getsockname()[1]}"
        stack.callback(self.refuse_connections)
        in_background(self._accept)

    def refuse_connections(self):
        with suppress(OSError):
            self.door.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        with suppress(OSError):
            while True:
                sock = self._stack.enter_context(self.door.accept()[0])
                self.connections += 1
                in_background(self._serve, sock)  # A test may have replaced it meanwhile.

    def _serve(self, sock):
        with suppress(OSError), sock.makefile("rb") as file:
            sock.settimeout(PATIENCE_S)
            line, headers = file.readline(), http.client.parse_headers(file)
            if b"/v1/receipts" in line and (
                word := headers["rollbook-receipts"] or headers["rollbook-given-up"]
            ):
                (self.pending if ":pending-" in word else self.receipts).put(word)
                sock.sendall(b"HTTP/1.1 204 X\r\nConnection: close\r\n\r\n")
            elif line.startswith(b"POST") and b"/v1/receipts" not in line:
                self._tries.put(Try(sock, headers, file.read(int(headers["content-length"]))))
            elif line and not self.frozen:
                body = json.dumps(self.listing).encode()
                awaited = headers["rollbook-awaited"]
                says = b"Rollbook-Open: 0\r\n" if awaited in self.lost else self.says
                sock.sendall(b"HTTP/1.1 200 OK\r\n%bContent-Length: %d\r\n\r\n%b" % (says, len(body), body))
                self.awaited += filter(None, [awaited])
                self.lists += b"/v1/workers" in line
                self.probes += 1
                if self.keeps_alive:
                    in_background(self._serve, sock)
                else:
                    sock.shutdown(socket.SHUT_WR)

    def next(self):
        return self._tries.get(timeout=PATIENCE_S)

    @property
    def asked(self):
        return not self._tries.empty()
