"""Reading and moving where an archive's run stands. `core/cluster/journal.py` has the rules.

    journal/NUMBER_LEFT_CLUSTER.turn   an empty file for each turn, which is never removed

Whatever depends on the run's record reads it after the archive, so that it never seems older than a mark
which another worker has made from it.
"""

import re
from contextlib import suppress
from typing import NamedTuple, Protocol

from rollbook.archive import earlier, markers, pins
from rollbook.archive.files import DAMAGE, NOTE_SUFFIX, NOTES, Archive, Manifest
from rollbook.archive.markers import Listing
from rollbook.archive.stores import require_directory, require_no_mount_point
from rollbook.core.cluster.journal import Mark, Standing, Turn, home_of, may_mark_other, may_mark_own
from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.retention import owner_of
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.cluster.way import OPEN, reach_of, short_id
from rollbook.core.errors import ApiError
from rollbook.protocol.view import Reading

FOLDER = "journal"
_TURN = re.compile(rf"{FOLDER}/([0-9]+)_([0-9]+)_([0-9a-f]+)\.turn")


class Reader(Protocol):
    async def read(self) -> Reading: ...


class Found(NamedTuple):
    listing: Listing
    standing: Standing
    journal: list[earlier.Entry]


def is_own(location: str, setting: str | None) -> bool:
    """Whether it is the archive that a cluster's `archive` setting names, or its `source`."""
    return bool(setting) and (setting or "").rstrip("/") == location.rstrip("/")


async def _read_journal(archive: Archive) -> tuple[tuple[Turn, ...], list[earlier.Entry]]:
    files = await archive.store.entries(FOLDER)
    found = (Turn(int(each[1]), each[3], int(each[2])) for each in filter(None, map(_TURN.fullmatch, files)))
    journal = earlier.entries(files)
    return (*earlier.turns(journal), *found), journal


async def readable(archive: Archive, names: list[str], needed: str | None = None) -> list[Manifest]:
    """Their manifests. A damaged one is passed over, unless its name starts with `needed`."""
    strict = {name for name in names if needed is not None and name.startswith(needed)}
    found = await archive.manifests_of(sorted(strict))
    for name in sorted(set(names) - strict):
        with suppress(*DAMAGE):
            found += await archive.manifests_of([name])
    return found


async def read(
    archive: Archive, listing: Listing | None = None, manifests: list[Manifest] | None = None
) -> Found:
    """Unless `manifests` are given, they are read only if the archive has no mark."""
    listing = listing or await markers.read(archive)
    turns, journal = await _read_journal(archive)
    if manifests is None and not listing.marks:
        manifests = await readable(archive, listing.names)
    line = listing.lineage(manifests or [])
    mark = listing.marks[-1] if listing.marks else None
    links = frozenset(listing.links)
    if not mark and (line or listing.restores):
        mark = earlier.as_mark(journal, line, listing.restores)
        links |= earlier.links(manifests or [], listing.restores)  # The first mark stores these.
    legs, epoch = list(listing.marks[-1].way if listing.marks else ()), OPEN
    for each in line:
        if each.checkpoint.epoch < epoch:  # An earlier release may have put another run's among them.
            legs, epoch = [*legs, *each.way], each.checkpoint.epoch
    newest = slim(line[0].loaded) if line else None
    holders = frozenset([*(e.cluster for e in listing.marks), *(e.cluster for e in earlier.turns(journal))])
    standing = Standing(turns, mark, reach_of(legs, links), links, newest, holders)
    return Found(listing, standing, journal)


async def is_used(archive: Archive, listing: Listing) -> bool:
    """Whether it has a checkpoint, or its run has gone on from one that never arrived here."""
    if listing.names:
        return True
    if listing.marks:
        if all(leg.epoch == OPEN for leg in listing.marks[-1].way):
            return False
    elif not listing.restores or not listing.restores[-1].name:
        return False
    for file in await archive.store.entries(NOTES):
        if note := await archive.prune_note(file.partition("/")[2].removesuffix(NOTE_SUFFIX)):
            is_base = any(each.base == earlier.key_of(note.checkpoint) for each in listing.restores[-1:])
            if note.checkpoint.is_within(listing.reach, note.writer) if listing.marks else is_base:
                return False  # It did arrive, and an operator has dropped it.
    return True


async def require_fit_for_a_new_run(archive: Archive) -> None:
    """For an archive with no checkpoint. One that is a mount point would look new while it is unmounted."""
    if not (await _read_journal(archive))[0]:
        await require_no_mount_point(archive.store)


class Reporter:
    """What one cluster tells one archive. `setting` is the cluster's `archive` setting."""

    def __init__(self, archive: Archive, cluster: Reader, setting: str | None) -> None:
        self._archive, self._cluster, self._setting = archive, cluster, setting
        self.is_own = is_own(archive.location, setting)

    async def _run(self) -> Run:
        return (await self._cluster.read()).run

    async def found(self) -> None:
        """For a new cluster that has found its archive unused, before it serves."""
        turns, _ = await _read_journal(self._archive)
        if Standing(turns).turn_of(run := await self._run(), 1) is None:
            await require_fit_for_a_new_run(self._archive)
            await self._take_turn(run.timeline, 0)

    async def begin(self, timeline: int, *, is_source: bool = False) -> None:
        """Before a restore or a resume that leaves `timeline`. It takes no turn in another run's archive."""
        await require_directory(self._archive.store)
        listing, own = await markers.read(self._archive), short_id((await self._run()).cluster)
        if self.is_own and not listing.names:
            await require_fit_for_a_new_run(self._archive)
        if self.is_own or is_source or any(each.cluster == own for each in listing.marks):
            await self._take_turn(timeline, timeline)

    async def _take_turn(self, timeline: int, left: int) -> int | None:
        """None once the cluster has left `timeline`, since a late request must outrank no later cluster.

        It writes and then looks, so of two clusters that take one number, at least one goes on to the next.
        """
        turns, journal = await _read_journal(self._archive)
        while (run := await self._run()).timeline == timeline:
            number, own = 1 + max((e[0] for e in (*turns, *journal)), default=0), short_id(run.cluster)
            await self._archive.store.write(f"{FOLDER}/{number}_{left}_{own}.turn", b"")
            turns, _ = await _read_journal(self._archive)
            if all(each.cluster == own for each in turns if each.number == number):
                return number
        return None

    async def report(self, saving: Checkpoint | None = None) -> Found:
        """Writes the run's prefixes and pins, and marks where it stands if this cluster may move it."""
        archive = self._archive
        await require_directory(archive.store)
        while True:
            (listing, standing, _) = found = await read(archive)
            run = await self._run()
            await markers.write_prefix(archive, listing, run.prefix)
            await pins.write_all(archive, listing.pins, run)
            if listing.marks and standing.turn_of(run) is None and not standing.is_marked_by(run):
                standing = (await read(archive, listing, await readable(archive, listing.names))).standing
            if not self._may_mark(standing, run, saving):
                return found
            mark, turn = standing.mark, standing.turn_of(run)
            if turn is not None and (not mark or turn > mark.turn):
                break
            if mark and mark.turn and standing.is_marked_by(run):
                turn = mark.turn
                break
            if self.is_own and not listing.names:
                await require_fit_for_a_new_run(archive)
            await self._take_turn(run.timeline, run.timeline - 1)
        home = home_of(self._setting)
        new = Mark(turn, run.serial, run.stamp, short_id(run.cluster), home, run.open_way)
        last = (turn, new.cluster, home, new.way[-markers.LEGS_MARKED :])
        if any((each.turn, each.cluster, each.home, each.way) == last for each in listing.marks[-1:]):
            return found
        await markers.write_mark(archive, listing, new, standing.links)
        return await read(archive)

    def _may_mark(self, standing: Standing, run: Run, saving: Checkpoint | None) -> bool:
        if self.is_own:
            return may_mark_own(standing, run)
        is_source = is_own(self._archive.location, run.source)
        return may_mark_other(standing, run, home_of(self._setting), saving, is_source=is_source)

    async def number_for(self, found: Found, checkpoint: Checkpoint) -> int:
        """For its manifest. It orders checkpoints only for listings and counts."""
        run = await self._run()
        if checkpoint.way is None:
            return earlier.number_for(found.journal, checkpoint, run.cluster)
        turn = found.standing.turn_of(run, checkpoint.timeline) if checkpoint.is_by(run.cluster) else None
        return turn or (found.standing.mark.turn if found.standing.mark else 0)

    async def require_resumable(self, checkpoint: Checkpoint) -> None:
        """After the save of a commit that the cluster goes on from, to where its next job would look.

        A job that owns its checkpoints finds them by name, so its branches may share an archive.
        """
        if owner_of(checkpoint.name) or (self._setting and not self.is_own):
            return
        listing, standing, _ = await read(self._archive)
        run = await self._run()
        on_way = checkpoint.is_within(reach_of(run.open_way), run.cluster)
        if not (checkpoint.is_by(run.cluster) and run.has_moved and on_way):
            return
        came_from_it = is_own(self._archive.location, run.source) and bool(run.origins)
        if not (self.is_own or came_from_it or standing.turn_of(run) is not None):
            return
        if standing.has_passed(run) or not standing.is_marked_by(run):
            if listing.marks and checkpoint.is_within(standing.reach, run.cluster):
                return
            mend = "restore a checkpoint here to take the run back"
            if not self.is_own and standing.mark and standing.mark.home not in ("", home_of(None)):
                mend = "give this cluster that `archive` setting, and restore the checkpoint"
            raise ApiError(
                409,
                "run_moved",
                f"It is in {self._archive.location}, but no resume will take it: another cluster has the run "
                f"there, or this one's directories were put back. Stop this job, or {mend}.",
            )
