"""The requests whose replies a worker has yet to write. No client that calls in turn sends another meanwhile.

A shard knows only when it permitted a reply, and a request can come between that and the write.
"""

from collections.abc import Iterable
from itertools import islice

MOST_NAMED = 8
"""Or a burst of one rollout's requests would cost the square of their number."""


class Unwritten:
    def __init__(self) -> None:
        self._attempts: dict[str, dict[str, None]] = {}

    def add(self, rollout: str, attempt: str) -> tuple[str, ...]:
        """Returns the latest of the rollout's others."""
        others = self._attempts.setdefault(rollout, {})
        latest = tuple(islice(reversed(others), MOST_NAMED)) if others else ()
        others[attempt] = None
        return latest

    def of(self, rollout: str) -> Iterable[str]:
        return self._attempts.get(rollout, ())

    def remove(self, rollout: str, attempt: str) -> None:
        attempts = self._attempts[rollout]
        del attempts[attempt]
        if not attempts:
            del self._attempts[rollout]
