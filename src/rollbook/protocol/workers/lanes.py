"""Bounding the commands that a worker has on their way to a shard, however many calls wait.

The others wait here, where they cost the shard nothing. So a leader's queue stays short, and its answers stay
prompt enough to use. A checkpoint's commands take no lane, and have only that short queue ahead of them.
See journal/bounded-load.md.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence

from rollbook.core.backlog import CALM_S, GROWING_S
from rollbook.protocol import timing
from rollbook.protocol.waiting import Crew, now, running_loop
from rollbook.protocol.workers.batching import Question

BURST_S = 8
"""How much work a lane that sheds may hold. So an overload is over within 10 s of its end."""
_SHORT_S = 1.5
"""The same in a lasting overload."""
_FEW, _PROMPT_S = 1, 0.25
"""So many need not give way, and an answer within this time is within any target."""
_FEWEST_PACES, _MOST_PACES = 3, 8
_SWEEP_S, _INSTANT_S = 0.25, 0.001


class Lane:
    """Commands of one kind for one shard. Each takes a place from when it leaves until `leave`."""

    def __init__(
        self,
        crew: Crew,
        least: Callable[[], float],
        target_s: Callable[[], float],
        usual: int,
        send: Callable[[list[Question], "Lane"], None],
        refuse: Callable[[Question, "Lane"], None],
        *,
        sheds: bool,
    ) -> None:
        """The limit starts at `usual`, and returns to that when no more is needed. Answers that take longer
        than `target_s` bring it down, as far as `least`.

        `send` makes one message, and adds its commands to `under_way`. `refuse` ends a command that has
        waited too long. If the lane `sheds`, it also ends a new one as soon as it is clear that it would.
        """
        self._crew, self._send, self._refuse = crew, send, refuse
        self._least, self._target_s = least, target_s
        self.limit = self._usual = float(usual)
        self.gives_way_to: Sequence[Lane] = ()
        """While commands wait in one of those, this keeps to its least limit."""
        self.under_way = self._served = 0
        self.waiting: deque[Question] = deque()
        self._answered_at = -math.inf
        self._sweeping = self._planned = False
        self._sheds = sheds
        self._full_since = self._full_at = self._sampled_at = self._rests_until = -math.inf
        self._paces: deque[tuple[int, float]] = deque(maxlen=_MOST_PACES)
        """Since commands began to wait: how many were answered, and in what time."""

    @property
    def moving(self) -> bool:
        return now() < self._answered_at + timing.LATELY

    @property
    def work_s(self) -> float:
        """How long a new command would wait, or 0 if that is not known."""
        if len(self._paces) < _FEWEST_PACES or not self.moving:
            return 0
        served, span_s = map(sum, zip(*self._paces, strict=True))
        return len(self.waiting) * span_s / served

    def turns_away(self) -> bool:
        """Whether a new command is to be refused at once.

        A burst is waited out. If too many go on coming, the queue is kept short.
        """
        moment = now()
        if moment > self._full_at + CALM_S:
            self._full_since = moment
        if self.work_s <= (_SHORT_S if moment > self._full_since + GROWING_S else BURST_S):
            return False
        self._full_at = moment
        return True

    def _most(self) -> float:
        """Under a limit of less than one, it rests between commands."""
        limit = self.limit
        for lane in self.gives_way_to:
            if lane.waiting:
                limit = min(limit, self._least())
        return limit if limit >= 1 else now() >= self._rests_until

    def add(self, questions: list[Question], *, again: bool = False, urgent: bool = False) -> None:
        """They may share a message. Those that are tried `again` go first.

        `urgent` ones go beyond the limit, unless slow answers have brought that down.
        """
        under_way = self.under_way + len(questions)
        if not self.waiting and (under_way <= _FEW <= self.limit or under_way <= self._most()):
            self._send(questions, self)
            return
        if urgent and not self.waiting and self.limit >= self._usual:
            self._send(questions, self)
            return
        if not self.waiting:
            self._served, self._sampled_at = 0, now()
            if self._sampled_at > self._full_at + CALM_S:
                self._paces.clear()
        if again:
            self.waiting.extendleft(reversed(questions))
        else:
            self.waiting += questions
        self._pass_on()
        if self.waiting and not self._sweeping:
            self._sweeping = True
            running_loop().call_later(_SWEEP_S, self._crew.soon, self._sweep)

    def leave(self, count: int) -> None:
        self.under_way -= count
        if self.waiting and not self._planned:
            self._planned = True
            self._crew.soon(self._pass_on)

    def answered(self, count: int, under_way: int, took_s: float) -> None:
        """As `leave`, for commands that have their answers. They were sent with `under_way` in all.

        The limit moves to what would take the target time.
        """
        self._answered_at = now()
        if took_s < _PROMPT_S and self.limit == self._usual and not self.waiting:
            self.under_way -= count
            return
        self.leave(count)
        self._served += count
        target_s = self._target_s()
        under_way = max(under_way, self.under_way + count)
        fits = min(under_way, self.limit) * target_s / max(took_s, _INSTANT_S)
        if took_s > target_s:
            # All workers shrink by one factor. What is added back evens out their shares.
            self.limit = max(least := self._least(), min(self.limit, fits + least / 2))
        elif self.waiting or self.limit < self._usual:
            self.limit = max(self.limit, min(self.limit + count, fits))
        elif self.limit > self._usual:  # Room that is not used says nothing of what the shard can take now.
            self.limit = max(self._usual, min(self.limit, 2 * under_way), self.limit - count)
        if self.limit < 1:
            self._rests_until = self._answered_at + min(took_s * (1 / self.limit - 1), timing.PEER)

    def set_back(self) -> None:
        """A message has been in vain, so the next may be too."""
        self.limit = min(self.limit, max(self._least(), self.limit / 2))

    def _pass_on(self) -> None:
        waiting, self._planned = self.waiting, False
        while waiting and (room := int(self._most()) - self.under_way) > 0:
            batch = [first := waiting.popleft()]
            while len(batch) < room and waiting and first.goes_with(waiting[0]):
                batch.append(waiting.popleft())
            self._send(batch, self)

    def _sweep(self) -> None:
        moment = now()
        if self._served:
            self._paces.append((self._served, moment - self._sampled_at))
            self._served, self._sampled_at = 0, moment
        kept, late = deque[Question](), list[Question]()
        for each in self.waiting:
            if each.then:
                (late if moment - each.began > each.patience else kept).append(each)
        self.waiting = kept
        if self._sheds and self.work_s > BURST_S:
            # A late refusal is of little use to its client, so those that have waited go only if they must.
            since = moment - timing.SHORT_DELAY if self.work_s < timing.LEDGER_PATIENCE else -math.inf
            while self.work_s > BURST_S and kept[-1].sent_at == -math.inf and kept[-1].began > since:
                late.append(kept.pop())
        for each in late:
            self._refuse(each, self)
        self._pass_on()
        if self.waiting:
            running_loop().call_later(_SWEEP_S, self._crew.soon, self._sweep)
        self._sweeping = bool(self.waiting)
