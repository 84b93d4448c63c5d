"""Telling the cluster which replies the agent has read from the relay.

A call is not delivered until its receipt comes. That rides on the next call if one follows at once.
"""

import select
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from rollbook.relay.caller import Moved
from rollbook.relay.following import Following, NoCaller
from rollbook.relay.messages import in_background, ready
from rollbook.relay.retrying import RECEIPTS_AT_ONCE, RECEIPTS_REMEMBERED, RIDE_WAIT_S, Patience
from rollbook.relay.workers import TICK_S, Cluster

_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY = 4, 20


def queued_bytes(source: "tuple[str, int]", target: "tuple[str, int]") -> "tuple[int, int]":
    """Those that a socket of this machine has yet to read, and to have acknowledged. See sock_diag(7)."""
    ends = struct.pack("!HH16s16s", source[1], target[1], *map(socket.inet_aton, (source[0], target[0])))
    request = struct.pack("=BBxxi36sIii", socket.AF_INET, socket.IPPROTO_TCP, -1, ends, 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(request), _SOCK_DIAG_BY_FAMILY, 1) + request)
        answer = kernel.recv(4096)
    if struct.unpack_from("=H", answer, 4)[0] != _SOCK_DIAG_BY_FAMILY:
        raise OSError("the kernel knows no such socket")
    return struct.unpack_from("=II", answer, 72)


def wait_for_reading(agent: socket.socket) -> bool:
    """Whether the agent reads all that it was sent, before it closes or writes to its connection.

    Only Linux tells what another socket has left unread. Elsewhere the agent gets one tick to refuse it.
    Either way, it may have thrown that away by a reset, which the socket's error then shows.
    """
    pause_s = 0.005
    while True:
        stirred = ready({agent: select.POLLIN}, pause_s)
        try:
            ours, its = agent.getsockname(), agent.getpeername()
            read = (stirred or not queued_bytes(ours, its)[1]) and not queued_bytes(its, ours)[0]
        except (OSError, AttributeError):
            ready({agent: select.POLLIN}, TICK_S)
            return True
        if read or stirred:
            return bool(read)
        pause_s = min(4 * pause_s, TICK_S)


class Outbox:
    """Receipts belong to the cluster that gave them. Those of an image's original only ride on its calls."""

    def __init__(self, following: Following) -> None:
        self._following = following
        self._changed = threading.Condition()
        self._waiting: list[tuple[Cluster, bytes]] = []
        self._due, self._flushed = 0.0, False
        self._sending, self._expected = False, 0
        self._read: deque[tuple[Cluster, bytes]] = deque(maxlen=RECEIPTS_REMEMBERED)

    @contextmanager
    def expecting(self) -> "Iterator[None]":
        """While a reply is with the agent, and its receipt has yet to be added. A flush waits for that."""
        with self._changed:
            self._expected += 1
        try:
            yield
        finally:
            with self._changed:
                self._expected -= 1
                self._changed.notify_all()

    def add_read(self, cluster: Cluster, receipt: bytes) -> None:
        with self._changed:
            self._read.append((cluster, receipt))
            self.add(cluster, [receipt])

    def read_before(self, cluster: Cluster) -> "list[bytes]":
        """Of the last replies, those that the agent read before it was moved here."""
        with self._changed:
            return [receipt for giver, receipt in self._read if giver is not cluster]

    def add(self, cluster: Cluster, receipts: "list[bytes]") -> None:
        with self._changed:
            if receipts and not self._waiting and not self._flushed:
                self._due = time.monotonic() + RIDE_WAIT_S
            self._waiting += [(cluster, each) for each in receipts]
            if self._waiting and not self._sending:
                in_background(self._send_when_due)
                self._sending = True

    def take(self, cluster: Cluster) -> "list[bytes]":
        """For a call to carry. It must add them again unless it gets a reply."""
        with self._changed:
            own = [each for each in self._waiting if each[0] is cluster]
            self._waiting = own[RECEIPTS_AT_ONCE:]
            return [receipt for _, receipt in own[:RECEIPTS_AT_ONCE]]

    def flush(self, limit_s: float) -> None:
        with self._changed:
            self._due, self._flushed = 0.0, True
            self._changed.notify_all()
            self._changed.wait_for(lambda: not (self._sending or self._expected), limit_s)

    def _send_when_due(self) -> None:
        while True:
            with self._changed:
                while self._waiting and time.monotonic() < self._due:
                    self._changed.wait(self._due - time.monotonic())
                if not self._waiting:
                    self._sending = False
                    self._changed.notify_all()
                    return
                cluster = self._waiting[-1][0]
                receipts = self.take(cluster)
            with suppress(Moved, NoCaller):
                self._deliver(cluster, receipts)

    def _deliver(self, cluster: Cluster, receipts: "list[bytes]") -> None:
        patience = Patience()
        while True:
            self._following.check(cluster)
            worker, began = None, time.monotonic()
            with suppress(OSError):
                worker = cluster.choose()
                if cluster.give_receipts(worker, receipts, lambda: self._following.check(cluster)):
                    return
            if worker:
                cluster.leave(worker)
            wait_s = patience.after_failure(began, refused=False, untrusted=False)
            if wait_s is None:
                return
            time.sleep(wait_s)
