"""How many bytes of rows may be on their way to a shard, learnt from how long they take.

A row that left with `n` bytes under way, and was stored `t` later, shows that the shard takes at least `n /
t` a second. So `n * target / t` bytes could have been under way, and the row would have taken `target` at
most. The window moves toward that figure: up while rows wait and their time stays under the target, by at
most a doubling in each round, and down when their time passes it. The target leaves room above the time of a
round with no queue, so a slow round makes the window larger, and only a queue makes it smaller.

A worker has such a window for each shard and size of row, and a leader has one for the rows that it calls in.
journal/congestion.md has the alternatives.
"""

import math

from rollbook.protocol.waiting import now

MOST_BYTES = 2**24
"""A grant takes under a second to become a stored row, even with slow rounds."""
_HALF_LIFE_S = 60.0
"""A size that no rows have needed fades, since others may be using that room by now."""
_IDLE_TARGETS = 2
_AS_BEFORE, _NOISE_S = 1.5, 0.005


class Congestion:
    def __init__(self) -> None:
        self._size = 0.0
        self._took_s = 0.0
        """How long rows have lately taken."""
        self._learnt_at = self._holds_until = -math.inf

    @property
    def size(self) -> float:
        """After a silence, such as a pause, it is set aside until a row has tried the way again."""
        return self._size if now() < self._holds_until else 0

    def doubt(self) -> None:
        self._holds_until = -math.inf

    def learn(self, size: int, under_way: int, took_s: float, target_s: float, *, waited: bool) -> None:
        """A row of `size` has been stored. `under_way` is what had left and was unanswered, with it."""
        moment, fits = now(), under_way * target_s / max(took_s, _NOISE_S)
        window = self._size * math.exp2((self._learnt_at - moment) / _HALF_LIFE_S)
        if moment >= self._holds_until and took_s > _AS_BEFORE * self._took_s + _NOISE_S:
            window = min(window, fits)  # The shard or its links have slowed down meanwhile.
        if took_s > target_s:
            window = min(window, max(fits, window - size))
        elif waited:
            window = max(window, min(fits, max(window, under_way) + size, 2 * under_way, MOST_BYTES))
        self._size, self._took_s = window, (self._took_s + took_s) / 2
        self._learnt_at, self._holds_until = moment, moment + _IDLE_TARGETS * max(target_s, took_s)
