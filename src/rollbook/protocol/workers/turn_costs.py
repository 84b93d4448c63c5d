"""What one of a worker's queues costs for each call that it serves, judged by the loop's latest turns."""

import math
from collections import deque
from statistics import median_low

_EVIDENCE_S, _FEWEST_TURNS, _MOST_TURNS = 1.0, 3, 200
"""It is judged by so many turns, if they took that long together."""
_HALF_LIFE_S = 5.0


class TurnCosts:
    def __init__(self, *, while_growing: bool) -> None:
        """`while_growing` also counts the turns that had a crowd to take in, which makes it less hopeful."""
        self._while_growing = while_growing
        self._turns: deque[tuple[float, int]] = deque(maxlen=_MOST_TURNS)
        """How long each took, with the other work that went before it, and how many calls it served."""
        self._sampled = math.inf, 0
        """The end of the last one, and the length of the queue then."""
        self.served = 0
        """Since then. Its owner counts them."""
        self._lately = 0.0, 0.0, -math.inf
        """The time and the calls of all turns, with older ones counting for less, and when the last ended."""

    @property
    def lately_s(self) -> float:
        """With all that has slowed the queue in the last seconds, though it may have emptied since."""
        spent_s, served, _ = self._lately
        return spent_s / served if served else 0

    def forget(self) -> None:
        self._turns.clear()
        self.served, self._sampled = 0, (math.inf, 0)

    def note_turn(self, moment: float, waiting: int) -> bool:
        """Returns whether any call has been served since the last turn."""
        if not self.served:
            self._sampled = min(self._sampled, (moment, waiting))
            return False
        sampled_at, before = self._sampled
        if sampled_at < math.inf:
            spent_s, served, ended = self._lately
            weight = math.exp2((ended - moment) / _HALF_LIFE_S)
            self._lately = weight * spent_s + moment - sampled_at, weight * served + self.served, moment
            if waiting <= before or self._while_growing:
                self._turns.append((moment - sampled_at, self.served))
        self.served, self._sampled = 0, (moment, waiting)
        return True

    def median_s(self) -> float | None:
        """None if too few turns have shown it."""
        if len(self._turns) < _FEWEST_TURNS or sum(span_s for span_s, _ in self._turns) < _EVIDENCE_S:
            return None
        return median_low(span_s / served for span_s, served in self._turns)

    def early_s(self) -> float:
        """As `mean_s`, or infinite if too few turns have shown it."""
        return self.mean_s() if len(self._turns) >= _FEWEST_TURNS else math.inf

    def mean_s(self) -> float:
        """Unlike the median, it has the work that comes in clumps. The longest turn may be a freeze."""
        turns = sorted(self._turns)[:-1]
        return sum(span_s for span_s, _ in turns) / sum(served for _, served in turns)
