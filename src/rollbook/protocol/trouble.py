"""Saying that background work is failing, without saying so at every try."""

import logging
import math
from collections.abc import Iterator
from contextlib import contextmanager

from rollbook.protocol.waiting import now

FIRST_QUIET_S = 5.0
LONGEST_QUIET_S = 600.0


class Trouble:
    """One for each job that is tried again and again.

    The first failure is logged at once, and later ones at doubling intervals. Only a long calm shortens the
    interval again, so a job that fails every other time floods the log no more than one that always does.
    """

    def __init__(self, logger: logging.Logger, job: str) -> None:
        """`job` starts a sentence, such as "Saving checkpoints"."""
        self._logger = logger
        self._job = job
        self._failures = 0
        """Since the last success."""
        self._told = False
        self._quiet_s = FIRST_QUIET_S
        self._quiet_until = -math.inf

    @contextmanager
    def catching(self, *kinds: type[Exception]) -> Iterator[None]:
        """Like `suppress`, for one try at the job."""
        try:
            yield
        except kinds as error:
            self.failed(error)
        else:
            self.succeeded()

    def failed(self, error: object) -> None:
        self._failures += 1
        if (moment := now()) < self._quiet_until:
            return
        if moment > self._quiet_until + LONGEST_QUIET_S:
            self._quiet_s = FIRST_QUIET_S
        self._quiet_until, self._quiet_s = moment + self._quiet_s, min(2 * self._quiet_s, LONGEST_QUIET_S)
        self._told = True
        times = f" {self._failures} times in a row" if self._failures > 1 else ""
        self._logger.warning("%s failed%s: %s", self._job, times, str(error) or type(error).__name__)

    def succeeded(self) -> None:
        if self._told:
            self._logger.info("%s works again.", self._job)
        self._failures, self._told = 0, False

    def pause_s(self, usual_s: float, longest_s: float) -> float:
        """How long to wait before the next try. It doubles with each failure in a row."""
        return min(usual_s * (1 << min(self._failures, 20)), longest_s)
