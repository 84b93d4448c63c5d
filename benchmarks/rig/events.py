"""A bare event loop, on any clock, for a load that must cost far less than what it measures."""

import heapq
import re
import select
import socket
import time
from itertools import count

LENGTH = re.compile(rb"(?i)content-length: (\d+)")
_TIMERS_A_TURN = 8
"""Reading comes first, since a reply may be acknowledged only once it is read."""


class Events:
    def __init__(self, now=time.time):
        self.now, self.poll, self.ready = now, select.epoll(), {}
        self._timers, self._order = [(float("inf"),)], count()

    def at(self, moment, work, *arguments):
        heapq.heappush(self._timers, (moment, next(self._order), work, arguments))

    def watch(self, sock, ready):
        self.ready[sock.fileno()] = ready
        self.poll.register(sock, select.EPOLLIN)

    @property
    def next_due(self):
        return self._timers[0][0]

    def turn(self, wait_s=0):
        """Says whether anything happened."""
        found = self.poll.poll(wait_s)
        for descriptor, _ in found:
            self.ready.get(descriptor, bool)()
        for done in range(_TIMERS_A_TURN):
            if self.next_due > self.now():
                return bool(found or done)
            _, _, work, arguments = heapq.heappop(self._timers)
            work(*arguments)
        return True

    def run(self, until):
        while (now := self.now()) < until:
            self.turn(max(0, min(self.next_due - now, 0.5)))


class Link:
    """A TCP connection. Subclasses have `read`, and may raise `OSError` there to close it."""

    def __init__(self, events, sock):
        self.events, self.sock, self._unsent = events, sock, []
        sock.setblocking(False)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        events.watch(sock, self._ready)

    def send(self, parts):
        try:
            sent = self.sock.sendmsg(parts)
        except BlockingIOError:
            sent = 0
        except OSError:
            return self.broke()
        rest = []
        for at, part in enumerate(parts):
            if sent < len(part):
                rest = [memoryview(part)[sent:], *parts[at + 1 :]]
                break
            sent -= len(part)
        if bool(rest) != bool(self._unsent):
            self.events.poll.modify(self.sock, select.EPOLLOUT if rest else select.EPOLLIN)
        self._unsent = rest
        return None

    def receive(self, most):
        if not (data := self.sock.recv(most)):
            raise ConnectionError
        return data

    def _ready(self):
        try:
            self.send(self._unsent) if self._unsent else self.read()
        except BlockingIOError:
            pass
        except OSError:
            self.broke()

    def close(self):
        self.events.ready.pop(self.sock.fileno(), None)
        self.sock.close()

    broke = close
