"""A tunnel at its worst: it acknowledges whatever a worker sends, and passes on no client's leaving."""

import itertools
import socket
import threading
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

from rollbook.relay.messages import in_background


class Tunnel(ExitStack):
    """Each connection goes to the next of the workers."""

    def __init__(self, *workers):
        super().__init__()
        self._workers = itertools.cycle([(urlsplit(each).hostname, urlsplit(each).port) for each in workers])
        self._door = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._door.getsockname()[1]}"
        self.passing = threading.Event()
        """While it is clear, replies stay in the tunnel."""
        self.keeps_a_reply = threading.Event()
        self.swallows_receipts = False
        self._clients, self._far_ends, self._delay = [], [], None
        self.passing.set()
        self.callback(self.passing.set)
        self.callback(_end, self._door)
        in_background(self._accept)

    def keep_next_call(self):
        """Returns an event for when it has that request, and one that lets it go on."""
        self._delay = kept, freed = threading.Event(), threading.Event()
        self.callback(freed.set)
        return kept, freed

    def drop_clients(self):
        """The workers hear nothing of it."""
        clients, self._clients = self._clients, []  # A client may be back before the last is dropped.
        for sock in clients:
            _end(sock)

    def cut(self):
        """Closes both ends of every connection, as a balancer does that allows only so much silence."""
        far_ends, self._far_ends = self._far_ends, []
        for sock in far_ends:
            _end(sock)
        self.drop_clients()

    def _accept(self):
        with suppress(OSError):
            while True:
                client, worker = self._door.accept()[0], socket.create_connection(next(self._workers))
                self._clients.append(client)
                self._far_ends.append(worker)
                for source, target in (client, worker), (worker, client):
                    self.callback(_end, source)
                    in_background(self._carry, source, target)

    def _carry(self, source, target):
        with suppress(OSError):
            while data := source.recv(2**20):
                if b"/chat/completions" in data and (delay := self._delay):
                    (kept, freed), self._delay = delay, None
                    kept.set()
                    freed.wait()
                if self.swallows_receipts and b"/v1/receipts" in data and b"rollbook-receipts" in data:
                    continue
                if b"Rollbook-Receipt:" in data and not self.passing.is_set():
                    self.keeps_a_reply.set()
                    self.passing.wait()
                with suppress(OSError):
                    target.sendall(data)


def _end(sock):
    with sock, suppress(OSError):
        sock.shutdown(socket.SHUT_RDWR)
