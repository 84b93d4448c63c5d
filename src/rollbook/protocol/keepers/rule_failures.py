"""Bugs in one shard's rules. Stopping the keeper would stop its other shards too, and then each successor."""

import math

from rollbook.protocol.waiting import now

CONTAINED: tuple[type[Exception], ...] = (Exception,)
"""The simulator empties this, so that a bug ends its run."""
REST_S = 60.0
"""How long work that failed is left alone."""
LEADING = "leading"
"""The name of the work that every leader must do."""


class RuleFailure(Exception):
    """The rules raised, and nothing of that decision is in the log."""

    def __init__(self, message: str = "", *, half_made: bool = False) -> None:
        super().__init__(message)
        self.half_made = half_made
        """It cost its leader the term."""


class RuleFailures:
    """The work that has failed on this copy, by name. It outlasts a term, since a failure may end one."""

    def __init__(self) -> None:
        self._failed: dict[str, float] = {}
        self.suspects: set[str] = set()
        """Rollouts whose upkeep failed together, so that each is now tried alone."""

    def note(self, name: str) -> None:
        self._failed = {each: at for each, at in self._failed.items() if self.recent(each)} | {name: now()}

    def recent(self, name: str) -> bool:
        return now() - self._failed.get(name, -math.inf) < REST_S

    def any(self) -> bool:
        return bool(self._failed)
