"""One request of the agent's, tried on worker after worker."""

import json
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import lru_cache

from rollbook.relay.messages import (
    MODEL_CALL,
    AgentLeft,
    Message,
    Reader,
    chunk,
    in_background,
    ready,
    refusal,
)
from rollbook.relay.pieces import IN_PIECES, MISSING, Upload
from rollbook.relay.retrying import BEHIND, Patience, another_may_serve
from rollbook.relay.workers import CONNECT_S, PROBE_EVERY_S, TICK_S, Cluster, Untrusted, Worker

PING = b'event: ping\ndata: {"type":"ping"}\n\n'
"""The one keep-alive event that names no call, so that another call's stream can follow it."""


class Exchange:
    """One request on one of the agent's connections, tried on worker after worker."""

    def __init__(self, cluster: Cluster, agent: socket.socket, reader: Reader, request: Message) -> None:
        self._cluster, self._agent, self._reader, self._request = cluster, agent, reader, request
        self._framing = {b"connection": b"close"} if request.closes else {}
        self._begun = False
        """The agent has the head of a stream."""
        self._bound = False
        """It has events that no other call's can follow."""

    def run(self, next_try: "Callable[[], dict[bytes, bytes]]") -> "tuple[bytes, bool]":
        """Returns what is left to send to the agent, and whether that is a reply."""
        answer = self._fail_over(next_try)
        replied = answer.status == 200 and not answer.closing_error
        if not self._begun:
            return answer.whole(self._framing), replied
        if answer.status != 200:
            raise ConnectionError("only a broken stream can still say that the call failed")
        return chunk(answer.body) + b"0\r\n\r\n", replied

    def _fail_over(self, next_try: "Callable[[], dict[bytes, bytes]]") -> Message:
        patience = Patience()
        while True:
            worker, began, refused, untrusted = None, time.monotonic(), False, False
            try:
                self._cluster.learn()
                worker = self._cluster.choose()
                answer = self._try(worker, lru_cache(1)(next_try))
                behind = BEHIND.encode() in answer.headers
                refused = another_may_serve(*status_and_body(answer), behind=behind)
                if not refused:
                    if behind:
                        in_background(self._cluster.ease_off, worker)
                    return answer
            except Untrusted as error:
                untrusted, advice = True, "Give the cluster's ca.pem as ROLLBOOK_CA."
                answer = refusal(502, "untrusted_worker", f"{error}. {advice}")
            except OSError as error:
                last = f"{worker.name} failed: {error}" if worker else error
                answer = refusal(503, "no_worker", f"{patience.spent} {last}.")
            if worker:
                self._cluster.leave(worker)
            wait_s = patience.after_failure(began, refused=refused, untrusted=untrusted)
            if self._bound or wait_s is None:
                return answer
            if self._begun:  # The next worker times its keep-alives afresh, and the agent does not.
                self.pass_on(chunk(PING))
            self.wait({}, wait_s)

    def _try(self, worker: Worker, this_try: "Callable[[], dict[bytes, bytes]]") -> Message:
        line, headers = self._request.line, self._request.headers
        is_call = MODEL_CALL.search(line.decode("latin-1").rpartition(" ")[0])
        sent = self._cluster.sent if is_call and b"content-encoding" not in headers else None
        upload = Upload(self._request.body, sent)
        while True:
            coding = {b"content-encoding": IN_PIECES.encode()} if upload.in_pieces else {}
            request = Message(line, {**headers, **coding}, upload.body)
            answer = Try(self, self._cluster, worker).run(request, this_try)
            if not upload.again_after(answer.status, answer.body):
                return answer

    def wait(self, wanted: "dict[socket.socket, int]", timeout_s: float) -> None:
        if self._agent.fileno() in ready({self._agent: select.POLLIN, **wanted}, timeout_s):
            with suppress(OSError):
                if self._reader.fill():
                    return
            raise AgentLeft

    def pass_on(self, data: bytes) -> None:
        try:
            self._agent.sendall(data)
        except OSError:
            raise AgentLeft from None

    def pass_on_events(self, answer: Message, events: bytes) -> None:
        head = b"" if self._begun else answer.head({**self._framing, b"transfer-encoding": b"chunked"})
        self._begun = True
        self._bound |= bool(events.replace(PING, b""))
        self.pass_on(head + chunk(events))


def status_and_body(answer: Message) -> "tuple[int, bytes]":
    """Anthropic's stream says by an event what would have been a 503."""
    error = answer.closing_error
    with suppress(LookupError, TypeError):
        if error and json.loads(error)["error"]["type"] == "overloaded_error":
            return 503, error
    return answer.status, answer.body


class Try:
    """Unless it gets a reply, it closes its connection, which tells the worker that the agent has left."""

    def __init__(self, exchange: Exchange, cluster: Cluster, worker: Worker) -> None:
        self._exchange, self._cluster, self._worker = exchange, cluster, worker
        self._sock = worker.kept() or cluster.connect(worker, CONNECT_S)
        self._over = threading.Event()
        self._watch_at = time.monotonic() + PROBE_EVERY_S
        self._stream: Message | None = None
        self._pieces: list[bytes] = []
        self._pieces_since = 0.0

    def run(self, request: Message, next_try: "Callable[[], dict[bytes, bytes]]") -> Message:
        """The answer's body is the part that the agent has yet to be sent."""
        self._sock.setblocking(False)
        reader, reusable = Reader(self._receive), False
        try:
            headers = {b"host": self._worker.name.encode(), **next_try()}
            with suppress(ConnectionError, ssl.SSLError):  # A refusal may come before all has been sent.
                self._send(memoryview(request.whole(headers)))
            answer = reader.head()
            while answer.status < 200:
                self._exchange.pass_on(answer.head({}))
                answer = reader.head()
            if answer.status == 200 and answer.chunked:
                self._stream = answer
            if answer.status != 204 and not request.line.startswith(b"HEAD "):
                for piece in reader.body(answer, to_the_close=True):
                    if not self._pieces:
                        self._pieces_since = time.monotonic()
                    self._pieces.append(piece)
            answer.body = b"".join(self._pieces)
            stays_open = b"content-length" in answer.headers and not answer.closes
            reusable = stays_open and answer.status in (200, MISSING)
            return answer
        finally:
            self._over.set()
            if reusable:
                self._worker.keep(self._sock)
            else:
                self._sock.close()

    def _send(self, data: memoryview) -> None:
        while data:
            try:
                data = data[self._sock.send(data) :]
            except (BlockingIOError, ssl.SSLWantWriteError):
                self._wait(select.POLLOUT)

    def _receive(self, size: int) -> bytes:
        while True:
            with suppress(BlockingIOError, ssl.SSLWantReadError):
                return self._sock.recv(size)
            self._wait(select.POLLIN)

    def _wait(self, events: int) -> None:
        """Events wait for a tick, so that a reply goes to the agent in one write with the stream's end."""
        if self._over.is_set():
            raise TimeoutError("it has gone silent")
        if time.monotonic() > self._watch_at:
            self._watch_at = float("inf")
            in_background(self._cluster.watch, self._worker, self._over)
        if self._stream and self._pieces and time.monotonic() >= self._pieces_since + TICK_S:
            self._exchange.pass_on_events(self._stream, b"".join(self._pieces))
            self._pieces.clear()
        self._exchange.wait({self._sock: events}, TICK_S)
