"""Telling the cluster what the agent has done with each reply from the relay.

A call is not delivered until its receipt comes. That rides on the next call if one follows at once. Any other
word goes alone, and first to the worker that sent the reply, which is waiting for it.
"""

import socket
import threading
import time
from collections import deque, namedtuple
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from rollbook.relay.caller import Moved
from rollbook.relay.following import Following, NoCaller
from rollbook.relay.messages import in_background
from rollbook.relay.retrying import (
    GIVEN_UP,
    READ_S,
    RECEIPTS,
    RECEIPTS_AT_ONCE,
    RECEIPTS_REMEMBERED,
    RIDE_WAIT_S,
    WORD_S,
    Patience,
    given_up,
    pending,
    unread,
)
from rollbook.relay.workers import Cluster, Worker

Receipt = namedtuple("Receipt", ["cluster", "giver", "text"])
"""The giver is the worker that sent the reply."""


class Outbox:
    """Receipts belong to the cluster that gave them. A moved image gives its last ones to its new cluster."""

    def __init__(self, following: Following) -> None:
        self._following = following
        self._changed = threading.Condition()
        self._waiting: list[Receipt] = []
        self._unfinished = 0
        self.flushed = False
        """The relay is about to exit."""
        self._read: deque[Receipt] = deque(maxlen=RECEIPTS_REMEMBERED)

    @contextmanager
    def expecting(self) -> "Iterator[None]":
        """While the agent has a call or its reply, whose fate has yet to be told. A flush waits for that."""
        with self._changed:
            self._unfinished += 1
        try:
            yield
        finally:
            self._finish()

    def add_read(self, receipt: Receipt, *, rides: bool) -> None:
        with self._changed:
            self._read.append(receipt)
            (self.add if rides else self.send)([receipt])

    def read_before(self, cluster: Cluster) -> "list[Receipt]":
        """Of the last replies, those that the agent read before it was moved here."""
        with self._changed:
            return [each for each in self._read if each.cluster is not cluster]

    def add(self, receipts: "list[Receipt]") -> None:
        """They wait a moment for a call to carry them."""
        with self._changed:
            if receipts and not self._waiting:
                self._begin(self._send_when_due, self._waiting)
            self._waiting += receipts

    def take(self, cluster: Cluster) -> "list[Receipt]":
        """For a call to carry. It must add or send them again unless it soon gets a reply."""
        with self._changed:
            own, self._waiting = [each for each in self._waiting if each.cluster is cluster], []
            self._changed.notify_all()
            self.add(own[RECEIPTS_AT_ONCE:])
            return own[:RECEIPTS_AT_ONCE]

    def send(self, receipts: "list[Receipt]") -> None:
        """At once, and with no call."""
        for cluster, giver in {each[:2] for each in receipts}:
            own = [each.text for each in receipts if each.giver is giver]
            for first in range(0, len(own), RECEIPTS_AT_ONCE):
                self._begin(self._deliver, cluster, giver, RECEIPTS, ",".join(own[first:][:RECEIPTS_AT_ONCE]))

    def give_up(self, cluster: Cluster, worker: Worker, key: str, tries: int) -> None:
        """For a call that the agent has left with no reply. One may be on its way all the same."""
        self._begin(self._deliver, cluster, worker, GIVEN_UP, given_up(key, tries))

    def flush(self, limit_s: float) -> None:
        with self._changed:
            self.flushed = True
            self._begin(self._repeat)
            self._changed.notify_all()
            self._changed.wait_for(lambda: not self._unfinished, limit_s)

    def _begin(self, work: "Callable[..., None]", *arguments: object) -> None:
        """In a thread of its own, so that no word waits behind one that has met a silent worker."""

        def run() -> None:
            try:
                work(*arguments)
            except Moved:
                self._begin(self._repeat)
            except NoCaller:
                pass
            finally:
                self._finish()

        with self._changed:
            in_background(run)
            self._unfinished += 1

    def _finish(self) -> None:
        with self._changed:
            self._unfinished -= 1
            self._changed.notify_all()

    def _send_when_due(self, batch: "list[Receipt]") -> None:
        with self._changed:
            self._changed.wait_for(lambda: self.flushed or self._waiting is not batch, RIDE_WAIT_S)
            if self._waiting is batch:
                self._waiting = []
                self.send(batch)

    def _repeat(self) -> None:
        """For a moved agent that may make no further call, on which those receipts would ride."""
        if not self._read:
            return
        cluster = self._following.awaited(time.sleep)
        receipts = ",".join(each.text for each in self.read_before(cluster))
        if receipts:
            cluster.learn()
            with suppress(OSError):  # Its name has no address.
                self._deliver(cluster, cluster.choose(), RECEIPTS, receipts)

    def _deliver(self, cluster: Cluster, worker: Worker, header: str, value: str) -> None:
        """A worker that is slow to take it may be frozen or restarting. Any other can tell the ledger."""
        patience, limit_s, word = Patience(), WORD_S, {header.encode(): value.encode("latin-1")}
        while True:
            self._following.check(cluster)
            began = time.monotonic()
            with suppress(OSError):
                if cluster.tell(worker, word, limit_s, lambda: self._following.check(cluster)):
                    return
            wait_s = patience.after_failure(began, refused=False, untrusted=False)
            if wait_s is None:
                return
            limit_s = max(limit_s, 2 * (time.monotonic() - began))
            time.sleep(wait_s)
            self._following.check(cluster)
            worker = cluster.other_than(worker)


class Handover:
    """A reply, from when the relay has all of it until the agent has read it or left it.

    A worker takes a client whose connection stays open and quiet for a paused sandbox's. So the reply's
    connection serves no other call meanwhile, and is closed unless the agent reads the reply at once.
    """

    def __init__(
        self, outbox: Outbox, receipt: Receipt, sock: "socket.socket | None", *, rides: bool
    ) -> None:
        self._outbox, self._receipt, self._sock, self._rides = outbox, receipt, sock, rides
        self._due, self._over = time.monotonic() + READ_S, False

    def look(self) -> None:
        """Call it often while the agent has yet to read."""
        if time.monotonic() > self._due:
            self._close_and_say(pending(self._receipt.text))

    def read(self) -> None:
        self._over = True
        if self._sock:
            self._receipt.giver.for_calls.keep(self._sock)
        self._outbox.add_read(self._receipt, rides=self._rides)

    def leave(self) -> None:
        if not self._over:
            self._over = True
            self._close_and_say(unread(self._receipt.text))

    def _close_and_say(self, word: str) -> None:
        if self._sock:
            self._sock.close()
        self._sock, self._due = None, float("inf")
        self._outbox.send([self._receipt._replace(text=word)])
