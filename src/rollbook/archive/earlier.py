"""Reading where a run stands in what releases up to 0.4.0 wrote, which stored no way and no mark.

    checkpoints/PLACE_PLACE_NAME.restored   a restore's place, and the place and name of its checkpoint
    checkpoints/PLACE_PLACE_NAME.adopted    the same, for a checkpoint that came from another archive
    journal/NUMBER_AFTER_STAMP_CLUSTER      that cluster's events with dates after AFTER have that number

A place is NUMBER-DATE, or before 0.4.0 only the date. Nothing writes these files any more.
"""

import math
import re
from collections.abc import Collection, Iterable, Iterator, Sequence
from typing import NamedTuple

from rollbook.archive.files import MANIFESTS, Manifest, Rank, oldest_first
from rollbook.core.cluster.journal import UNKNOWN_HOME, Mark, Turn
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.cluster.way import Leg, short_id

_PLACE = r"(?:([0-9]+)-)?([0-9]+\.[0-9]+)"
_RESTORED = re.compile(rf"{MANIFESTS}/{_PLACE}_{_PLACE}_(.*)\.(restored|adopted)")
_ENTRY = re.compile(r"journal/([0-9]+)_([0-9]+\.[0-9]+)_[0-9]+_(.+)")
_TURN = 10**6
"""A turn began at a multiple of this. Restarts and saves by hand took the numbers in between."""


class Restore(NamedTuple):
    """It gave up whatever was committed between its two places."""

    place: Rank
    base_place: Rank
    name: str
    """Empty for a fresh start."""
    adopted: bool = False
    """Its checkpoint came from elsewhere, so it gave up all that the archive had, as a fresh start does."""

    @property
    def base(self) -> tuple[str, float]:
        return self.name, self.base_place.date


class Entry(NamedTuple):
    number: int
    after: float
    cluster: str


def key_of(checkpoint: Checkpoint) -> tuple[str, float]:
    return checkpoint.name, checkpoint.age[0]


def restores(files: Iterable[str]) -> list[Restore]:
    """The oldest first."""
    found = []
    for marker in filter(None, map(_RESTORED.fullmatch, files)):
        place, base = (Rank(int(marker[at] or 0), float(marker[at + 1])) for at in (1, 3))
        found.append(Restore(place, base, marker[5], marker[6] == "adopted"))
    return sorted(found)


def entries(files: Iterable[str]) -> list[Entry]:
    return sorted(Entry(int(e[1]), float(e[2]), e[3]) for e in filter(None, map(_ENTRY.fullmatch, files)))


def turns(journal: Sequence[Entry]) -> list[Turn]:
    """Each gets the last number that was taken within it."""
    tops = {each.number // _TURN: each.number for each in journal}
    begun = (each for each in journal if not each.number % _TURN)
    return [Turn(tops[each.number // _TURN], short_id(each.cluster)) for each in begun]


def number_for(journal: Sequence[Entry], checkpoint: Checkpoint, holder: str) -> int:
    """The number that its release would have saved the checkpoint with, or 0."""
    cluster, date = checkpoint.loaded_from or holder, checkpoint.age[0]
    covering = (each.number for each in journal if each.cluster == cluster and each.after < date)
    return 0 if checkpoint.is_early else max(covering, default=0)


def as_mark(journal: Sequence[Entry], line: Sequence[Manifest], restored: Sequence[Restore]) -> Mark:
    """Who last moved the run whose lineage is `line`, and in which turn. The mark has no way."""
    last = max([*(each.place for each in line[:1]), *(each.place for each in restored)], default=Rank(0, 0))
    by = [each.cluster for each in journal if each.number == last.number]
    by += [each.origin for each in line[:1] if each.place == last]
    turn = max((each.number for each in journal if each.number // _TURN == last.number // _TURN), default=0)
    # A cluster with the setting took its first turn before any commit. Only a save by request took it later.
    has_only_copies = bool(line) and line[0].checkpoint.way is not None
    home = "" if has_only_copies or (journal and journal[0].after) else UNKNOWN_HOME
    return Mark(max(turn, int(last.number)), 0, 0, short_id(by[0]) if by else "", home, ())


def links(manifests: Iterable[Manifest], restored: Collection[Restore]) -> set[tuple[str, Leg]]:
    """Where each of their timelines began, as `way.links_of` would give it."""
    old = [each for each in manifests if each.checkpoint.way is None]
    firsts = {each.way[0].line: each for each in sorted(old, key=lambda each: -each.checkpoint.epoch)}
    found = set()
    for line, first in firsts.items():
        before = (e for e in lineage(old, restored, first) if e.checkpoint.epoch < first.checkpoint.epoch)
        if base := next(before, None):
            found.add((line, Leg(base.way[0].line, base.checkpoint.epoch)))
    return found


def lineage(
    manifests: Iterable[Manifest], restored: Collection[Restore], back_from: Manifest | None = None
) -> list[Manifest]:
    """The checkpoints that led to where the run stands, or to `back_from`, the newest first."""
    bases = {each.base for each in restored}
    own = [each for each in manifests if not each.only_loaded or key_of(each.checkpoint) in bases]
    if back_from:
        if back_from not in own:
            return [back_from]
        restored = [*restored, Restore(Rank(math.inf, 0), back_from.place, back_from.checkpoint.name)]
    found = _walk(oldest_first(own, lambda _: True), restored)
    return list({each.checkpoint.name: each for each in found}.values())


def _walk(in_order: list[Manifest], restored: Collection[Restore]) -> Iterator[Manifest]:
    latest_first = sorted(restored, reverse=True)
    # An adopted checkpoint is another run's, so it has no place among this one's commits.
    adopted = {each.base for each in latest_first if each.adopted}
    commits = [each for each in in_order if key_of(each.checkpoint) not in adopted]
    by_key = {key_of(each.checkpoint): each for each in in_order}
    until = Rank(math.inf, 0)
    for restore in latest_first:
        if restore.place > until:  # A later restore has given this one up too.
            continue
        while commits and commits[-1].place > restore.place:
            yield commits.pop()
        until = restore.base_place
        if base := by_key.get(restore.base):
            yield base
        if not restore.name or restore.base in adopted:
            return
        # Only its position orders one that has no date.
        before = commits[: commits.index(base)] if base in commits else None
        commits = [each for each in commits if each.place < until] if before is None else before
    yield from reversed(commits)
