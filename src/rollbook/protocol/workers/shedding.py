"""A worker that falls behind the others keeps only a share of its rollouts.

An agent's URL names one worker, so load does not leave a slow host by itself. While its requests wait to
start for several times as long as most workers' do, the share falls quickly, and the other rollouts' calls
are sent to the workers that wait least. Otherwise it grows slowly. If all are as late, all calls stay, since
sending them on would only add uploads. journal/load-goes-where-there-is-room.md has the measurements.
"""

import asyncio
import math
from collections.abc import Callable
from hashlib import blake2b
from statistics import median_low

from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of
from rollbook.protocol import timing
from rollbook.protocol.messages import Effort, Feel
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now

SHEDS_UNASKED = False
"""Whether a sound worker starts to shed once it is late. Otherwise only one back from quarantine does.

On one machine that cut a slow host's 503s from about 330 to 49. It is off because, on 16 busy machines that
were each slow in turn, every worker came to shed, and two calls in five were uploaded twice. Turn it on once
a share recovers faster than that, and in pauses too: journal/load-goes-where-there-is-room.md.
"""
_LEAST, _GROWTH_PER_S, _HURRY, _FALL = 0.05, 0.05, 5, 0.7
_STEP_S, _STEP_REQUESTS, _LONGEST_STEP_S = 0.2, 4, 2.0
"""A step has at least the first two. If that takes longer than the third, its calls are not the trouble."""
_LATE_S, _TIMES_USUAL = 0.05, 4
"""A step is late if its requests' mean wait is over the first, and so many times the other workers'."""
_AFTER_PAUSE_S = 2.0
"""Every worker is late for a moment when a pause ends."""
_HALF_LIFE_S = 0.5
_GRACE_S = 12.0
_ASKED, _ASK_EVERY_S = 8, 0.5


def _draw(name: str) -> float:
    """From 0 to 1, and always the same for one name."""
    return int.from_bytes(blake2b(name.encode(), digest_size=2, person=b"shedding").digest()) / 2**16


class Shedding:
    def __init__(self, process: Process, longest_wait_s: Callable[[], float] = float) -> None:
        """Replies go first, so a very slow worker starts no request. Only `longest_wait_s` shows that."""
        self._process, self._longest_wait_s = process, longest_wait_s
        self.share = 1.0
        """Of its rollouts, how many it keeps."""
        self.takers: list[str] | None = None
        """The workers that have most room, or None if none has been asked."""
        self._began, self._total_s, self._count = -math.inf, 0.0, 0
        self._late_s = self._lately_s = self._usual_s = 0.0
        """The mean wait in the last step, the longest of late, and that of the middle one of the others."""
        self._epoch, self._calm_from = 0, -math.inf
        self._asking = False
        self._redirected_at = self._grace_until = -math.inf
        process.view.listeners.append(self._observe)

    @property
    def waits_s(self) -> float:
        """What it tells the others. One that is prompt because it sheds has no room either."""
        self._step()
        return self._lately_s if self.share > _FALL else math.inf

    @property
    def under_way(self) -> bool:
        if self.share < 1 or self._longest_wait_s() > _LATE_S:
            self._step()
        return self.share < 1 and self.takers != []

    def keeps(self, rollout: str) -> bool:
        """A rollout that it has taken back stays until the share falls."""
        return not self.under_way or _draw(rollout) < self.share

    def note_redirect(self) -> None:
        if now() > self._redirected_at + _GRACE_S:
            self._grace_until = now() + _GRACE_S
        self._redirected_at = now()

    @property
    def is_catching_up(self) -> bool:
        """It has just begun to redirect, and must first end its open calls. A quarantine would cut them."""
        return now() < self._grace_until

    def note(self, waited_s: float) -> None:
        """A request waited this long between reaching the host and starting."""
        self._total_s += waited_s
        self._count += 1
        if self._count >= _STEP_REQUESTS:
            self._step()

    def _observe(self) -> None:
        """With no calls a slow host is prompt, so its quarantine ends. Its load must come back in steps."""
        run = self._process.view.run
        if run.quarantined and (case := run.keeps_out(self._process.name)) and case.reason == "slow":
            self.share, self._calm_from = _LEAST, math.inf
        elif run.pause:
            self._calm_from = math.inf
        elif run.epoch != self._epoch or self._calm_from == math.inf:
            self._calm_from = now() + _AFTER_PAUSE_S
        self._epoch = run.epoch

    def _step(self) -> None:
        took_s = now() - self._began
        if took_s < _STEP_S:
            return
        queued_s = self._longest_wait_s() / 2  # About the mean of those that wait.
        if self._count < _STEP_REQUESTS and queued_s < _LATE_S and took_s < _LONGEST_STEP_S:
            return
        judged, before_s = self._began >= self._calm_from, self._late_s
        counts = self._count >= _STEP_REQUESTS and took_s < _LONGEST_STEP_S
        self._late_s = max(queued_s, self._total_s / self._count if counts else 0) * judged
        self._lately_s = max(self._late_s, self._lately_s * math.exp2(-took_s / _HALF_LIFE_S))
        self._began, self._total_s, self._count = now(), 0.0, 0
        may_fall = SHEDS_UNASKED or self.share < 1
        if self._late_s < (most_s := max(_LATE_S, _TIMES_USUAL * self._usual_s)):
            # If the takers are now late, and later than it is, it has shed too much.
            growth = _GROWTH_PER_S * (_HURRY if self._usual_s > max(_LATE_S, self._late_s) else 1)
            self.share = min(1, self.share + growth * min(took_s, _LONGEST_STEP_S) * judged)
        elif may_fall and self.takers and before_s >= most_s and self._late_s > _FALL * before_s:
            # A queue that is already draining quickly needs no further fall.
            self.share = max(_LEAST, self.share * _FALL ** (1 + (self._late_s > 4 * most_s)))
        wants_room = self.share < 1 or (may_fall and self._late_s >= _LATE_S)
        if not self._asking and self._process.quarantine_s and wants_room:
            self._asking = True
            self._process.crew.spawn(self._ask_for_room())

    async def _ask_for_room(self) -> None:
        """It always asks the same few workers, so that a rollout keeps to one of them."""
        process = self._process
        others = [each for each in quarantine.serving(process.view.run) if host_of(each) != process.host]
        others = sorted(others, key=lambda each: _draw(process.name + each))[:_ASKED]
        replies = await every(ask(process.network, each, Feel(), timing.PEER) for each in others)
        answers = zip(others, replies, strict=True)
        waits = {each: reply.waits_s for each, reply in answers if isinstance(reply, Effort)}
        waits = {each: waits_s for each, waits_s in waits.items() if waits_s < math.inf}
        self._usual_s = median_low(waits.values()) if waits else 0
        most_s = max(_LATE_S / 2, 1.5 * self._usual_s)
        self.takers = [each for each, waits_s in waits.items() if waits_s <= most_s]
        await asyncio.sleep(_ASK_EVERY_S)
        self._asking = False
        if self.share == 1 and self._late_s < _LATE_S:
            self.takers = None
