"""Which version of the run's record a worker had seen by a given time, on its own clock.

That orders a request and a rewind or a restore with no other machine's clock: a request that reached the host
after its worker had seen a version is later than the write of that version.
"""

from collections import deque

from rollbook.protocol.waiting import now

_KEPT = 4096
"""A request that has waited through more changes than this is not shown to be later than any."""


class Serials:
    def __init__(self) -> None:
        self._seen: deque[tuple[float, int]] = deque(maxlen=_KEPT)
        """When each was first seen, newest first."""

    def note(self, serial: int) -> None:
        if not self._seen or serial > self._seen[0][1]:
            self._seen.appendleft((now(), serial))

    def at(self, moment: float) -> int:
        """The latest that had been seen by then, or 0."""
        for seen_at, serial in self._seen:
            if seen_at <= moment:
                return serial
        return 0
