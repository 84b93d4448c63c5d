"""A worker that is far later than the others sends them the calls that it has no room for.

An agent's URL names one worker, so load does not leave a slow host by itself. The share of its rollouts that
a worker keeps follows from how long its requests wait now, beside the others'. It remembers only seconds, so
no series of slow spells can wear that share down. Only those that are several times as late as the middle
worker shed, which is never half of them, and none in a wave that all share.

That leaves a slow worker with all the calls that it can just serve. A checkpoint's wave would then take it
several times as long as the others. So once it has been late, it keeps only a share that fits its speed, for
as long as the kernel says that it is slow.
journal/shedding.md and journal/the-slowest-hosts-share.md have the measurements.
"""

import asyncio
import math
from collections.abc import Callable
from hashlib import blake2b
from statistics import median_high, median_low
from typing import NoReturn

from rollbook.core.cluster import quarantine
from rollbook.core.cluster.placement import host_of
from rollbook.protocol import timing
from rollbook.protocol.messages import Effort, Feel
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now, until_tick

_LATE_S, _TIMES_USUAL = 0.05, 4
"""It is late if its requests wait for longer than the first, and so many times as long as the others'."""
_RECENT_S, _FEWEST = 0.3, 2
"""About how far back waits count. So many that did not wait are counted too, so one alone says little."""
_STEP_S, _SPELL_S, _WATCH_S = 0.25, 0.3, 10.0
"""How often it looks, how long it must be late before it sheds, and how long it then stays ready to."""
_STEPS = 8
"""About how many of its latest looks say whether its host keeps stopping."""
_FALLS_S, _RISES_S = 4.0, 1.0
"""About how long its lasting share takes to follow the present one."""
_BELOW, _ABOVE, _LEAST = 0.5, 0.25, 0.05
"""The present share is within the first two of the lasting one, or the takers' load would swing."""
_JAM_S = 0.5
"""With longer waits the share may fall further, and requests that are waiting already are sent on too."""
_SLOW = 2 / 3
"""Of the middle worker's speed. The share of a slower one falls with the square of its speed."""
_ASKED, _ASK_LATE_S, _ASK_PROMPT_S = 8, 0.4, 5.0
"""It asks so many others, so often. A worker that has slowed down would need seconds for a first answer."""
_WAVE_S = 2.5
"""Every worker is late for a moment when a pause begins or ends."""
_RETURN_PER_S = 0.05
"""How fast its share may grow after a quarantine."""
_COPING, _GRACE_S = 0.15, 12.0
"""A quarantine would cut its open calls. It is spared while it keeps such a share, and at first."""
_RELIEF, _REQUESTS = 0.1, 50
"""After that first time, it must also have redirected this share of about so many latest requests."""


def _draw(name: str) -> float:
    """From 0 to 1, and always the same for one name."""
    return int.from_bytes(blake2b(name.encode(), digest_size=2, person=b"shedding").digest()) / 2**16


class Shedding:
    def __init__(
        self,
        process: Process,
        longest_wait_s: Callable[[], float] = float,
        send_away: Callable[[float], None] = lambda waited_s: None,
        speed: Callable[[], float] = lambda: 1,
    ) -> None:
        """Replies go first, so a very slow worker starts no request. Only `longest_wait_s` shows that, and
        the requests that it took before it knew would wait for seconds but for `send_away`."""
        self._process, self._longest_wait_s, self._send_away = process, longest_wait_s, send_away
        self._speed = speed
        self._fitting = 1.0
        """The share that fits its speed. It grows if the others are getting late themselves."""
        self.takers: list[str] = []
        """The workers that have room."""
        self._noted_at, self._total_s, self._count = -math.inf, 0.0, 0.0
        self._bar_s = math.inf
        self._lasting = 1.0
        """Its share of late, outside pauses. It is for the choices that cannot be taken back at once."""
        self._epoch, self._paused, self._calm_from = 0, False, -math.inf
        self._redirected = 0.0
        """The share of its latest requests that it has in fact sent away. Not every client can be."""
        self._overslept_s = 0.0
        """How late its looks have come."""
        self._ready = self._asking = self._is_slow = False
        self._asked_at = self._returned_at = self._redirected_at = self._grace_until = -math.inf
        process.view.listeners.append(self._observe)

    def note(self, waited_s: float) -> None:
        """A request waited this long between reaching the host and starting."""
        weight, self._noted_at = math.exp((self._noted_at - (moment := now())) / _RECENT_S), moment
        self._total_s, self._count = weight * self._total_s + waited_s, weight * self._count + 1
        self._redirected -= self._redirected / _REQUESTS

    @property
    def waits_s(self) -> float:
        """How long its requests wait to start."""
        weight = math.exp((self._noted_at - now()) / _RECENT_S)
        return max(weight * self._total_s / (weight * self._count + _FEWEST), self._longest_wait_s() / 2)

    @property
    def share(self) -> float:
        """Of its rollouts, how many it keeps."""
        return min(self._fitting, self._bearable)

    @property
    def _bearable(self) -> float:
        """The share that it can serve in time. A pause hides that it is slow, so the earlier share lasts."""
        most = min(self._ceiling, self._lasting + _ABOVE * (not self._paused))
        if now() < self._calm_from:
            return min(most, self._lasting)
        present = (self._bar_s / waits_s) ** 4 if (waits_s := self.waits_s) > self._bar_s else 1
        return min(most, max(present, _LEAST, self._lasting - _BELOW * max(1, waits_s / _JAM_S)))

    @property
    def _ceiling(self) -> float:
        """With no calls a slow host is prompt, so its quarantine ends. Its load must come back in steps."""
        return min(1, max(_LEAST, _RETURN_PER_S * (now() - self._returned_at)))

    @property
    def under_way(self) -> bool:
        return self._ready and bool(self.takers) and self.share < 1

    def keeps(self, rollout: str) -> bool:
        """For one call. The same rollouts always go first, so most keep to one worker."""
        return not self.under_way or _draw(rollout) < self.share

    def keeps_for_long(self, rollout: str) -> bool:
        """For a client that would stay away for minutes."""
        return self.keeps(rollout) or _draw(rollout) < min(self._lasting, self._ceiling, self._fitting)

    def note_redirect(self) -> None:
        """The first of a slow spell begins that spell's only grace."""
        if self._grace_until == -math.inf:
            self._grace_until = now() + _GRACE_S
        self._redirected_at = now()
        self._redirected += (1 - self._redirected) / _REQUESTS

    @property
    def is_coping(self) -> bool:
        """Never on a host that keeps stopping, where checkpoints and even redirects wait for the stops."""
        if self._overslept_s > timing.LATE:
            return False
        redirects = now() < self._redirected_at + _GRACE_S and self._ceiling == 1
        return now() < self._grace_until or (
            redirects and self._lasting > _COPING and self._redirected > _RELIEF
        )

    def _observe(self) -> None:
        run = self._process.view.run
        if run.quarantined and (case := run.keeps_out(self._process.name)) and case.reason == "slow":
            self._returned_at, self._ready = math.inf, True
        elif self._returned_at == math.inf:
            self._returned_at = now() + _WAVE_S
        if (run.epoch, bool(run.pause)) != (self._epoch, self._paused):
            self._epoch, self._paused, self._calm_from = run.epoch, bool(run.pause), now() + _WAVE_S

    async def run(self) -> NoReturn:
        late_since, ready_until = math.inf, -math.inf
        while True:
            began = now()
            await asyncio.sleep(step_s := until_tick(_STEP_S))
            moment, is_late = now(), self.waits_s > _LATE_S
            self._overslept_s += (moment - began - step_s - self._overslept_s) / _STEPS
            late_since = min(late_since, moment - self._longest_wait_s()) if is_late else math.inf
            if self._ready and moment >= self._calm_from and not self._paused:
                change = (self._bearable if self.takers else 1) - self._lasting
                self._lasting += change * min(1, (moment - began) / (_FALLS_S if change < 0 else _RISES_S))
            is_slow = self._ready and self._is_slow
            if moment > late_since + _SPELL_S or self._ceiling < 1 or self._lasting < 1 - _COPING or is_slow:
                ready_until = moment + _WATCH_S
            self._ready = moment < ready_until
            if not self._ready:
                self._lasting, self._grace_until = 1.0, -math.inf
            elif self.under_way:
                self._send_away(max(_JAM_S, self._bar_s))
            if self._should_ask(_ASK_LATE_S if is_late or self._ready else _ASK_PROMPT_S):
                self._asking, self._asked_at = True, moment
                self._process.crew.spawn(self._compare())

    def _should_ask(self, every_s: float) -> bool:
        has_calls = self._ready or self._noted_at > self._asked_at
        due = now() > self._asked_at + every_s and not self._asking
        return due and has_calls and bool(self._process.quarantine_s)

    async def _compare(self) -> None:
        """It always asks the same few workers, so that a rollout keeps to one of them."""
        process = self._process
        others = [each for each in quarantine.serving(process.view.run) if host_of(each) != process.host]
        others = sorted(others, key=lambda each: _draw(process.name + each))[:_ASKED]
        replies = await every(ask(process.network, each, Feel(), timing.PEER) for each in others)
        answers = zip(others, replies, strict=True)
        heard = {each: it for each, it in answers if isinstance(it, Effort) and it.waits_s < math.inf}
        usual_s = median_high([each.waits_s for each in heard.values()] or [math.inf])
        least_speed = _SLOW * median_low([each.speed for each in heard.values()] or [0])
        self._bar_s, speed = max(_LATE_S, _TIMES_USUAL * usual_s), self._speed()
        self.takers = [
            each for each, it in heard.items() if it.waits_s <= self._bar_s / 3 and it.speed >= least_speed
        ]
        self._is_slow = speed < least_speed
        fitting = (speed / least_speed) ** 2 * self._bar_s / _LATE_S if self._is_slow else 1
        self._fitting = min(1, max(_LEAST, fitting))
        self._asking = False
