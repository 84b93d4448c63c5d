"""The order of a run's commits and restores, across the clusters that share its archive. No clock sets it.

Inside one cluster, each commit and restore gets a later *date* than the one before, whatever the clock says.
Between clusters, the archive's *journal* decides. It is a numbered list, and each entry says that what one
cluster does after some date of its own comes next. Before a commit or a restore, a cluster adds an entry
unless the last is its own. So a save that arrives late keeps the place that its commit had.

See journal/which-checkpoint-is-newest.md.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import Struct

_CLUSTERS_KEPT = 8


class Event(Struct, frozen=True, array_like=True):
    """A commit or a restore."""

    cluster: str
    date: float
    early: bool = False
    """An earlier release made it, which kept no journal. It comes before the first entry."""


class Place(NamedTuple):
    """An event's, in one archive. The later event has the greater one."""

    number: float
    """That of the journal's entry, or 0 before the first."""
    date: float


class Entry(NamedTuple):
    number: int
    cluster: str
    after: float
    """It covers that cluster's events with later dates, until an entry with a higher number does."""
    stamp: int = 0
    """The `Run.stamp` of the cluster then. A cluster whose directories were put back has another."""


class Journal(Struct, frozen=True):
    entries: tuple[Entry, ...] = ()

    @property
    def last(self) -> int:
        return max((each.number for each in self.entries), default=0)

    def ends_with(self, cluster: str, stamp: int | None = None) -> bool:
        """Whether the highest number is that cluster's alone."""
        last = self.last
        entries = [each for each in self.entries if each.number == last]
        stamped = any(stamp in (None, each.stamp) for each in entries)
        return stamped and all(each.cluster == cluster for each in entries)

    def covering(self, event: Event) -> int | None:
        """The event's number. None if its cluster had not reached this archive by then."""
        if event.early:
            return 0
        own = (each for each in self.entries if each.cluster == event.cluster)
        return max((each.number for each in own if each.after < event.date), default=None)

    def first_of(self, cluster: str) -> int | None:
        return min((each.number for each in self.entries if each.cluster == cluster), default=None)

    def place(self, event: Event, otherwise: float = 0) -> Place:
        """`otherwise` is the number for a cluster that has no entry at all."""
        number = self.covering(event)
        return Place((self.first_of(event.cluster) or otherwise) if number is None else number, event.date)


def has_passed(way: Iterable[Event], event: Event) -> bool:
    """Whether that way back has the event, or a later one of its cluster."""
    return any(each.cluster == event.cluster and each.date >= event.date for each in way)


def shortened(way: Sequence[Event]) -> tuple[Event, ...]:
    """The first stays, since it tells that two checkpoints have a common past."""
    return (*way[:1], *way[1:][1 - _CLUSTERS_KEPT :])
