"""Giving each of the agent's requests one idempotency key, through all of its retries."""

import os
import select
import socket
import threading
from collections import deque
from contextlib import suppress

from rollbook.relay.messages import AgentLeft, Message, ready

REMEMBERED = 1024
KEY, COUNT = b"idempotency-key", b"x-stainless-retry-count"


class Call:
    """One request of the agent's, through its own tries and ours."""

    def __init__(self, digest: int, key: bytes) -> None:
        self.digest, self.key = digest, key
        self.tries = 0
        """Those that a worker may have seen. A first try that wakes up late must not displace a later one."""
        self.stated = -1
        """The agent's own count of retries."""
        self.counted = True
        """That count has risen with each of its tries, so they all came from one caller."""
        self.agent: socket.socket | None = None
        """The connection of its latest try, while that can still tell what became of the reply."""
        self.answered = False
        self.replies = 0

    def look(self) -> None:
        """A close with bytes unread is a reset. A second one is the agent's choice, and no mishap."""
        if self.agent and self.answered:
            if self.agent.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                self.went_unread()
        elif self.agent and ready({self.agent: select.POLLIN}, 0):
            with suppress(OSError):
                if self.agent.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT):
                    return
            self.agent = None

    def went_unread(self) -> None:
        self.agent, self.answered = None, self.replies > 1


class Calls:
    """Tells the agent's retries from its new requests. Equal ones that each get a reply share no key."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._recent: deque[Call] = deque(maxlen=REMEMBERED)

    def begin(self, request: Message, agent: socket.socket) -> Call:
        own, count = request.headers.get(KEY), request.headers.get(COUNT, b"")
        stated = int(count) if count.isdigit() and len(count) < 10 else 0
        digest = hash((request.line, request.body, own))  # A worker compares the requests of one key itself.
        with self._lock:
            equal = [each for each in self._recent if each.digest == digest]
            for each in equal:
                each.look()
            unanswered = [each for each in equal if not each.agent and not each.answered]
            if unanswered:
                call = unanswered[-1]
            elif len(equal) == 1 and (own or (equal[0].counted and stated > equal[0].stated)):
                call = equal[0]
            else:
                call = Call(digest, own or os.urandom(16).hex().encode())
                self._recent.append(call)
            call.counted &= stated > call.stated
            call.stated, call.tries = stated, max(call.tries, stated)
            call.agent, call.answered = agent, False
            return call

    def next_try(self, call: Call, agent: socket.socket) -> "dict[bytes, bytes]":
        with self._lock:
            call.look()
            if call.agent is not agent:
                raise AgentLeft
            call.tries += 1
            return {KEY: call.key, COUNT: b"%d" % (call.tries - 1)}

    def answer(self, call: Call, agent: socket.socket, *, replied: bool) -> None:
        """Before the agent can have the answer, since it may then ask again at once."""
        with self._lock:
            if call.agent is agent:
                call.agent, call.answered = agent if replied else None, replied
                call.replies += replied

    def is_read(self, call: Call, agent: socket.socket) -> bool:
        """Of a reply that has left the agent's socket: whether it was read, and not thrown away."""
        with self._lock:
            call.look()
            return call.agent is agent and call.answered

    def note_read(self, call: Call, agent: socket.socket) -> None:
        """No reset of that connection has thrown the reply away, or can."""
        with self._lock:
            if call.agent in (agent, None):
                call.agent, call.answered = None, True

    def end(self, call: Call, agent: socket.socket, *, unread: bool) -> None:
        with self._lock:
            if call.agent is agent:
                if unread and call.answered:
                    call.went_unread()
                call.look()
                call.agent = None
