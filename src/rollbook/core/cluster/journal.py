"""Where the run of an archive stands, and which cluster may move it. No clock has a say.

The archive stores the answer as a *mark*: the end of the way (`way.py`) of the cluster that has the run.
A cluster takes a numbered *turn* before each restore or resume, and when it finds the archive unused. Its
marks carry that number, and the mark with the highest counts. A commit, a save and a load take no turn, so
nothing that a replaced job still does, and no copy, outranks the job that replaced it.

A restore is marked at once. A resume that only takes what the archive offers is marked with its first commit,
so a cluster that resumes to look at a checkpoint replaces nobody. See journal/where-a-run-stands.md.
"""

from typing import NamedTuple

from msgspec import Struct

from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.cluster.way import Leg, Reach, Way, reach_of, short_id

NO_HOME = "none"
UNKNOWN_HOME = "unknown"
"""For an earlier release's archive that may be a cluster's own. No other cluster has this one."""


class Turn(NamedTuple):
    number: int
    cluster: str
    """Its `short_id`."""
    left: int = 0
    """The turn is for the cluster's timelines after this one."""


class Mark(NamedTuple):
    turn: int
    serial: int
    stamp: int
    """These two name the version of the run's record that the mark was made from."""
    cluster: str
    """Its `short_id`."""
    home: str
    """The `home_of` that cluster. Empty if any will do, since only requests have saved there."""
    way: Way
    """Its last legs. A fresh start has none."""


def home_of(setting: str | None) -> str:
    """What tells clusters apart whose `archive` settings differ."""
    return short_id(setting.rstrip("/")) if setting else NO_HOME


class Standing(Struct, frozen=True):
    """What an archive says of its run."""

    turns: tuple[Turn, ...] = ()
    mark: Mark | None = None
    reach: Reach = {}
    """Of that mark."""
    links: frozenset[tuple[str, Leg]] = frozenset()
    newest: Checkpoint | None = None
    """The checkpoint at which the run stands, as a load would record it, if the manifests were read."""
    holders: frozenset[str] = frozenset()
    """The `short_id` of each cluster that has ever had the run."""

    @property
    def last_turn(self) -> int:
        return max([0, *(each.number for each in self.turns), self.mark.turn if self.mark else 0])

    def turn_of(self, run: Run, timeline: int | None = None) -> int | None:
        """That of the cluster's present timeline, or of an earlier one."""
        own, timeline = short_id(run.cluster), timeline or run.timeline
        return max((e.number for e in self.turns if e.cluster == own and e.left < timeline), default=None)

    def is_marked_by(self, run: Run) -> bool:
        return bool(self.mark and self.mark.cluster == short_id(run.cluster))

    def has_passed(self, run: Run) -> bool:
        """Whether the run has moved since the cluster's last turn. `run` must be read after the archive."""
        turn, mark = self.turn_of(run), self.mark
        if not mark:
            return False
        if self.is_marked_by(run) and (turn or 0) <= mark.turn:
            return not run.follows(mark.serial, mark.stamp)  # Its directories were put back from a copy.
        if turn is not None:
            return turn < mark.turn
        return any(leg.line in self.reach for leg in run.open_way[-1:])

    def reach_of(self, run: Run) -> Reach:
        return reach_of(run.open_way, self.links)

    def leads_to(self, run: Run) -> bool:
        """Whether the cluster has come through the checkpoint at which this stands, so it gives up none."""
        return bool(self.newest and self.newest.is_within(self.reach_of(run), ""))

    def is_related_to(self, run: Run) -> bool:
        return not self.reach.keys().isdisjoint(self.reach_of(run))


def may_mark_own(standing: Standing, run: Run) -> bool:
    """In the archive of the cluster's `archive` setting."""
    if not standing.mark:
        return run.has_moved or bool(run.way)
    if not run.has_moved or standing.has_passed(run):
        return False
    return standing.is_marked_by(run) or standing.turn_of(run) is not None or standing.leads_to(run)


def may_mark_other(
    standing: Standing, run: Run, home: str, saving: Checkpoint | None, *, is_source: bool
) -> bool:
    """In an archive that requests save to, which may be another run's. `is_source` if the run came from it.

    The run passes to another cluster only as that saves a commit which goes on with it, and only if both have
    the same `archive` setting or none. Anything else that is saved there is a copy.
    """
    mark = standing.mark
    on_way = bool(saving and saving.is_within(standing.reach_of(run), run.cluster))
    if not mark:
        return on_way
    if not run.has_moved or standing.has_passed(run):
        return False
    related = is_source or standing.is_related_to(run)
    if standing.is_marked_by(run):
        return on_way or (related and mark.turn > 0)  # With no turn, it has only left copies there.
    if not (on_way and saving and saving.is_by(run.cluster) and mark.home in ("", home)):
        return False
    is_backup = mark.home == home != NO_HOME
    return standing.leads_to(run) or (related and (is_backup or standing.turn_of(run) is not None))
