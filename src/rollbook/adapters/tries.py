"""The record of a worker's tries at a generation, so that none is thrown away in silence."""

import logging
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cachetools import TTLCache

from rollbook.adapters.engine_http import Unreached
from rollbook.core.errors import ApiError
from rollbook.wire.setbacks import Paused, Setback

log = logging.getLogger(__name__)

_QUIET_S = 10
"""A weight update aborts thousands of calls at once, so a server's outcome is logged once in this long."""


class Tally:
    """Of all calls."""

    def __init__(self) -> None:
        self.count: Callable[[str], None] = lambda outcome: None
        self._logged: TTLCache[tuple[str, str], bool] = TTLCache(1024, _QUIET_S)

    def failed(self, server: str, rollout: str, outcome: str, what: object) -> None:
        self.count(outcome)
        if (server, outcome) not in self._logged:
            self._logged[server, outcome] = True
            log.warning(
                "A try of rollout %s at model server %r ended as %s: %s", rollout, server, outcome, what
            )


class Tries:
    """Of one call."""

    def __init__(self, tally: Tally, rollout: str) -> None:
        self._tally, self._rollout = tally, rollout
        self._begun = 0

    @contextmanager
    def at(self, server: str) -> Iterator[int]:
        """Goes around a try, and gives the number of earlier ones that may have lost a generation."""
        self._begun += 1
        try:
            yield self._begun - 1
        except Unreached:
            self._begun -= 1
            self._tally.count("unreached")
            raise
        except Setback as setback:
            self._begun -= isinstance(setback, Paused)
            self._tally.failed(server, self._rollout, setback.outcome, setback)
            raise
        except ApiError as error:
            if error.status < 500:
                self._tally.count(error.code)
            else:
                self._tally.failed(server, self._rollout, error.code, error.message)
            raise
        self._tally.count("reply")
