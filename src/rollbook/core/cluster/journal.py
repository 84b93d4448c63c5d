"""The order of a run's commits and restores, across the clusters that share its archive. No clock sets it.

Inside one cluster, each commit and restore gets a later *date* than the one before, whatever the clock says.
Between clusters, the archive's *journal* decides. It is a numbered list, and each entry says that what one
cluster does after some date of its own comes next. A cluster takes a *turn* there only as it begins: when it
is new, and at a restore or a resume. A commit takes none. So whatever a replaced job still commits or saves
comes before all that its successor does.

See journal/which-checkpoint-is-newest.md.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec import Struct

_CLUSTERS_KEPT = 8
_TURN = 10**6
"""A turn has this many numbers, so a restart can take one without passing another cluster.

Earlier releases left no gaps, and their numbers are all lower."""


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

    @property
    def next_turn(self) -> int:
        return (self.last // _TURN + 1) * _TURN

    def latest_of(self, cluster: str) -> int | None:
        return max((each.number for each in self.entries if each.cluster == cluster), default=None)

    def is_alone(self, cluster: str, number: int) -> bool:
        return all(each.cluster == cluster for each in self.entries if each.number == number)

    def due(self, cluster: str, stamp: int, *, beginning: bool) -> int | None:
        """The number of the entry that a cluster needs before it acts, if any.

        After a start it needs one within its turn, since its directories may have been put back from a copy.
        So it does after another cluster's save by hand, which takes no turn.
        """
        if (own := self.latest_of(cluster)) is None:
            return self.next_turn
        turn = [each for each in self.entries if each.number // _TURN == own // _TURN]
        top, is_shared = max(each.number for each in turn), any(each.cluster != cluster for each in turn)
        if beginning and (is_shared or top < self.last):
            return self.next_turn
        if self.is_alone(cluster, top) and any((each.number, each.stamp) == (top, stamp) for each in turn):
            return None
        return top + 1 if (top + 1) % _TURN else None

    def passed_at(self, cluster: str) -> int | None:
        """The last number of that cluster's turn, if another has taken a later one."""
        own = self.latest_of(cluster)
        return None if own is None or (end := (own // _TURN + 1) * _TURN - 1) >= self.last else end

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


def before_turn_of(number: int) -> int:
    """For whatever the cluster with that number has gone on from, or replaced."""
    first = (number + 1) // _TURN * _TURN
    return first - 1 if first else number


def has_passed(way: Iterable[Event], event: Event) -> bool:
    """Whether that way back has the event, or a later one of its cluster."""
    return any(each.cluster == event.cluster and each.date >= event.date for each in way)


def shortened(way: Sequence[Event]) -> tuple[Event, ...]:
    """The first stays, since it tells that two checkpoints have a common past."""
    return (*way[:1], *way[1:][1 - _CLUSTERS_KEPT :])
