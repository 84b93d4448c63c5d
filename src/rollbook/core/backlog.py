"""Telling a lasting overload from a burst. A worker's queue of requests and a shard's open calls both use it.

Every rollout's first call, a restore and the end of a pause each make a long queue, which is waited out. An
agent sends nothing more until it is answered, so new calls soon stop outrunning the answers. If they go on
doing so, the queue *stands*. It is then kept short, by refusing calls as they come. Calls that only make up
for earlier replies, such as those that a pause held, outrun nothing: they come from the same agents.
"""

import math

GROWING_S = 5
"""A queue stands once new calls have come at twice its pace for this long, or less fast for longer,"""
STANDING_S = 12.0
"""if it then holds this much work,"""
WAITED_S = 1.5
"""and some call has really waited this long."""
CALM_S = 2.0
"""It is a burst again once they have not outrun it for this long."""
LONGEST_S = 18.0
"""Not even a burst may hold more work, once some call has really waited for `STANDING_S`."""
_OUTRUN = 1.1
_SAMPLE_CALLS = 10
_LULL_CALLS, _LONGEST_LULL_S = 4, 10.0
_STALL = 1.5
"""A queue that has not moved for this many lulls is stalled or paused, which hides its pace."""
_PROBE = 0.2
_EXPECTED_S = 120.0
"""How long it takes to half forget the agents that had a reply, and have not called again."""


class Backlog:
    def __init__(self, short_s: float, least: int) -> None:
        """A standing queue is kept to `short_s` of work, or to `least` calls if that is more."""
        self._short_s, self._least = short_s, least
        self.served = self.replied = 0
        """For its owner to count. A crowd's replies go first, so they may be all the progress for seconds."""
        self.lead_s = 0.0
        """How long a call is open before it joins the queue."""
        self.stands = False
        self._since = self._last = -math.inf
        self._new = 0
        self._expected = 0.0
        """The replies that no new call has followed yet, as of the last sample."""
        self._per_s = self._pressure_s = self._calm_s = self._idle_s = 0.0
        self._spare = self._evened_s = 0.0
        """The last sample's calls beyond those that count, and the pressure with the sample before's too."""
        self._was_full = False
        self._lull_s = CALM_S
        """A shorter silence may be chance, in a queue that serves few calls."""

    def refusal_s(self, moment: float, calls: int, waited_s: float, new: int) -> int:
        """0 if one more may join so many open `calls`, and otherwise when to try again.

        `waited_s` is how long the call at the front has waited. `new` counts the calls that have come
        since it was last asked, this one included, and leaves out retries.
        """
        if moment - self._last > self._lull_s:
            self._ease()
            span_s, done = moment - self._since, max(self.served, self.replied)
            if done and waited_s > span_s:  # Calls waited all through the lull, so it shows the pace.
                self._pace(done / span_s, span_s, full=True)
            self._begin(moment)
        elif moment - self._since >= 1:
            self._sample(moment, full=waited_s > self._short_s / 2)
        self._last = moment
        self._new += new
        if not (self.stands or waited_s >= WAITED_S) or calls < self._least or not self._per_s:
            return 0
        work_s = calls / self._per_s - self.lead_s
        if self._pressure_s >= GROWING_S and work_s > STANDING_S:
            self.stands = True
        if work_s > (self._short_s if self.stands else LONGEST_S if waited_s > STANDING_S else math.inf):
            return max(1, math.ceil(min(work_s - self._short_s, LONGEST_S)))
        return 0

    @property
    def cost_s(self) -> float:
        """What a call takes at its recent pace, or 0 if it has none."""
        return 1 / self._per_s if self._per_s else 0

    def _begin(self, moment: float) -> None:
        remembered = self._expected * math.exp2((self._since - moment) / _EXPECTED_S)
        self._expected = max(0, remembered + self.replied - self._new)
        self._since, self._new, self.served, self.replied = moment, 0, 0, 0

    def _sample(self, moment: float, *, full: bool) -> None:
        span_s, done = moment - self._since, max(self.served, self.replied)
        if max(done, self._new) < _SAMPLE_CALLS and span_s < _STALL * self._lull_s:
            return
        new = max(min(self._new, done), self._new - self._expected)
        # A long queue is served in large batches, which for a moment are quicker than any flood.
        usual = min(done, self._per_s * span_s) if self.stands else done
        self._calm_s = 0 if new > _OUTRUN * usual else self._calm_s + span_s
        if self._calm_s >= CALM_S:
            self._ease()
        self._idle_s = 0 if done else self._idle_s + span_s
        if self._idle_s < _STALL * self._lull_s:
            self._grow(min(span_s, GROWING_S / 2), new, done or 1)
            self._pace(done / span_s, span_s, full=full)
        self._begin(moment)

    def _ease(self) -> None:
        self.stands = False
        self._pressure_s = self._spare = self._evened_s = 0

    def _grow(self, span_s: float, new: float, done: int) -> None:
        """One sample may get the next one's clump of calls. That dip is no relief, if the flood goes on."""
        most = (_OUTRUN + 1) * done
        before_s = self._evened_s if new >= most else self._pressure_s
        self._pressure_s, self._evened_s = (
            min(max(0, before_s + span_s * min(1, calls / done - _OUTRUN)), GROWING_S)
            for calls in (new, new + self._spare)
        )
        self._spare = max(0, new - most)

    def _pace(self, per_s: float, span_s: float, *, full: bool) -> None:
        """Only a queue in which calls wait shows the most that it can do. Otherwise try a little more."""
        if not full:
            self._per_s = max(per_s, self._per_s * (1 + self.stands * _PROBE * span_s / (1 + self.lead_s)))
        elif self._was_full or self.stands:
            self._per_s += (per_s - self._per_s) / 3
        else:
            self._per_s = max(per_s, self._per_s / 2)
        self._was_full = full
        self._lull_s = min(max(CALM_S, _LULL_CALLS / (self._per_s or math.inf)), _LONGEST_LULL_S)
