"""Telling a split from dead hosts: in a split, both sides reach the control store and not each other.

Each side has witnesses of its own, so each would evict the other's workers for ever. The smaller must yield.
"""

from collections.abc import Container

from rollbook.core.cluster import hosts
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import Run

_LOOKS = 2
"""For so many ticks after a worker has had to join again, a split is suspected."""


class Split:
    """What one process has learned from its knocks."""

    def __init__(self, process: str) -> None:
        self._process = process
        self._silent_since: dict[str, int] = {}
        """For each host whose latest knock met silence, the run's serial when that began."""
        self._joined: dict[str, int] = {}
        """Each worker's latest incarnation."""
        self._roster: dict[str, int] = {}
        self._looks_left = 0

    def note_knock(self, host: str, run: Run, *, silent: bool) -> None:
        if silent:
            self._silent_since.setdefault(host, run.serial)
        else:
            self._silent_since.pop(host, None)

    def keep_only(self, knocked: Container[str]) -> None:
        self._silent_since = {host: since for host, since in self._silent_since.items() if host in knocked}

    def is_suspected(self, run: Run) -> bool:
        """Whether to knock at more hosts in this tick. The usual witnesses may all be on this side."""
        self._looks_left = max(0, self._looks_left - 1)
        if run.roster is not self._roster:
            if any(self._joined.get(worker, number) != number for worker, number in run.roster.items()):
                self._looks_left = _LOOKS
            self._roster, self._joined = run.roster, self._joined | run.roster
        return bool(self._looks_left) or self._is_shown(run)

    def larger_side(self, run: Run) -> set[str]:
        """The running hosts beyond a split, if they outnumber all that are not silent here.

        Of two halves, the one with the first name counts as larger.
        """
        if not self._is_shown(run):
            return set()
        beyond = hosts.running(run).intersection(self._silent_since, run.hosts)
        near = set(run.hosts).difference(self._silent_since)
        first = min(beyond | near, default="")
        return beyond if (len(beyond), first in beyond) > (len(near), first in near) else set()

    def _is_shown(self, run: Run) -> bool:
        """A worker of a silent host has joined since it fell silent, so that host runs.

        For a worker, it is enough that it has joined itself, and such a host is still in the roster. If that
        host is dead after all, this side's keepers go on to evict it, and the worker returns.
        """
        silent, own = self._silent_since, run.roster.get(self._process, self._joined.get(self._process, 0))
        return bool(silent) and any(
            max(number, own) > silent[host]
            for worker, number in run.roster.items()
            if (host := host_of(worker)) in silent
        )
