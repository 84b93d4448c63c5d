"""Doing something once for everyone who has asked for it."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Iterator

from rollbook.protocol.messages import NotLeader, Reply
from rollbook.protocol.waiting import Deferred, now, running_loop


class GroupCommit:
    """Pushes a log's entries toward some guarantee, in as few rounds as the waiters' deadlines allow."""

    def __init__(self, push: Callable[[], None]) -> None:
        self.reached = 0
        """The log has the guarantee up to here."""
        self.pushed = 0
        """It is on its way up to here."""
        self.last = -math.inf
        self.awaits_a_beat = False
        """Somebody has no deadline, since its owner is sure to `push` soon."""
        self._push = push
        self._due = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._waiters: deque[tuple[int, Deferred[Reply], Reply]] = deque()

    @property
    def awaited(self) -> bool:
        return bool(self._waiters)

    @property
    def outstanding(self) -> bool:
        return bool(self._waiters) and self._waiters[0][0] <= self.pushed

    def held(self) -> Iterator[Reply]:
        return (reply for _, _, reply in self._waiters)

    def push_within(self, longest_s: float) -> None:
        """Nobody may ask for a longer wait than this, so a push that is planned is soon enough."""
        if not self._timer:
            self.push_by(now() + longest_s)

    def push_by(self, due: float) -> None:
        if due >= self._due:
            return
        if due - now() < 0.001:  # Loops round timers to the millisecond.
            self.push()
        else:
            self._cancel()
            self._due, self._timer = due, running_loop().call_at(due, self.push)

    def push(self) -> None:
        self.last = now()
        self._push()

    def covers(self, end: int) -> None:
        """Note that all there is has been pushed."""
        self.pushed, self.awaits_a_beat = end, False
        self._cancel()

    def _cancel(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._due, self._timer = math.inf, None

    def hold(self, reply: Reply, end: int, due: float) -> Deferred[Reply]:
        """Gives `reply` once the log has the guarantee up to `end`, or else `NotLeader`."""
        waiter: Deferred[Reply] = Deferred()
        self._waiters.append((end, waiter, reply))
        if due == math.inf:
            self.awaits_a_beat = True
        else:
            self.push_by(due)
        return waiter

    def reach(self, end: int) -> bool:
        """Returns whether anyone was waiting for that."""
        waiters, woke = self._waiters, False
        if end > self.reached:
            self.reached = end
        while waiters and waiters[0][0] <= end:
            (_, waiter, reply), woke = waiters.popleft(), True
            waiter.give(reply)
        return woke

    def give_up(self) -> None:
        self.awaits_a_beat = False
        self._cancel()
        while self._waiters:
            self._waiters.popleft()[1].give(NotLeader())
