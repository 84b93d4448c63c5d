"""Loading a checkpoint from an archive: its live rollouts first, so that a run need not wait for its past.

Any step may be repeated on any worker, even at the same time. The checkpoint's record says what is left.
"""

import asyncio
import logging
from collections import defaultdict
from functools import partial

from msgspec.structs import replace

from rollbook.archive import files, fitting, forecast, marks
from rollbook.archive.errands import Errands
from rollbook.archive.files import Archive, Damaged, Manifest, Part
from rollbook.archive.parts import DescribePart, FinishLoad, Load, LoadPart, Moved
from rollbook.archive.readback import noting_damage
from rollbook.core import commands
from rollbook.core.cluster import retention
from rollbook.core.cluster.metadata import filled
from rollbook.core.cluster.obeyed import Guard
from rollbook.core.cluster.placement import shard_with
from rollbook.core.cluster.run import Change, Checkpoint, Rest, Run, latest_attempt
from rollbook.core.errors import ApiError
from rollbook.core.tally import Tally
from rollbook.protocol.control import records
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.control.restoring import note_refusal, spend
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

WAITED_CALLS = 50_000
"""By default, a load with no more ended calls than this answers only once it has them all."""
_RETRY_S = 5
_ROUNDS_NOTED = 8
_LOST = "checkpoint_lost"


class Loader:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view
        self._sources: dict[str, str] = {}
        """The archive of each load that it has tried to finish."""

    async def load(
        self,
        name: str,
        location: str,
        whole: bool | None = None,
        timeline: int | None = None,
        request_id: str | None = None,
    ) -> Checkpoint:
        guard = Guard(f"load {name}", request_id or "", request_id)
        job = Load(location, (files.manifest_file(name),), name, whole, timeline, guard)
        try:
            moved = await Errands(self._worker).here_or_elsewhere(name, job, partial(self.do, job))
        except ApiError as error:
            if error.code == "archive_damaged":
                await self.abandon(name)
            if error.code == "request_spent":  # Another worker's answer lacks the next id.
                guard.require((await self._view.read()).run)
            elif request_id:
                await note_refusal(self._view, guard, error, timeline)
            raise
        if request_id:  # Or a late copy would undo the checkpoint's deletion.
            await spend(self._view, guard, timeline)
        assert moved.loaded
        return moved.loaded

    async def abandon(self, name: str, timeline: int | None = None) -> None:
        await self._view.update(
            lambda run, stored: retention.abandon_load(run, name, stored), name, timeline=timeline
        )

    async def do(self, job: Load | FinishLoad) -> Moved:
        if isinstance(job, Load):
            return Moved(loaded=await self._load(job))
        if loaded := (await self._view.read(job.name)).stored:
            await self._load_rest(loaded)
        return Moved()

    async def _load(self, job: Load) -> Checkpoint:
        name, location, whole, timeline = job.name, job.location, job.whole, job.timeline
        archive = Archive(location)
        manifest = await archive.manifest(name)
        if whole is None:
            whole = files.total(_ended(manifest)).rows <= WAITED_CALLS
        archived_at = await marks.latest_date(archive)
        reading = await self._view.read(name, timeline=timeline)
        found = _present(manifest, reading.run, reading.stored)
        lost = found if found and not found.rest and not await self._is_sound(found) else None
        was_loading = found and found.rest

        def begin(run: Run, stored: Checkpoint | None) -> Change | None:
            latest = _present(manifest, run, stored)
            if not latest or latest == lost or _redirected(run, latest, location):
                job.guard.require(run)
            if latest and latest != lost:
                return _redirected(run, latest, location)
            return retention.begin_load(run, manifest.loaded, replacing=bool(latest), archived_at=archived_at)

        if not found or lost or _redirected(reading.run, found, location):
            await archive.require_files(manifest)
        if not found or lost:
            await self._require_room(
                archive, manifest, retention.load_under_way(reading.run, manifest.loaded)
            )
        reading = await self._view.update(begin, name, timeline=timeline)
        if (found := _present(manifest, reading.run, reading.stored)) and found != lost:
            if whole or (found.rest and not await self._claim(archive, name)):
                found = await self._load_rest(found)
            if was_loading and not found.rest and _LOST in await self._answers(commands.FindCut(found.scope)):
                return await self._load(job)
            return found
        begun = retention.load_under_way(reading.run, manifest.loaded)
        assert begun
        async with noting_damage(location, manifest, Errands(self._worker).tell_damage):
            metadata = (await archive.checkpoint(manifest)).metadata
        begun = await Metadata(self._worker).attach(filled(begun, metadata))
        if not whole and not found and await self._claim(archive, name):
            return await self._load_live(manifest, begun, location)
        await self._import(begun, location, manifest.parts)
        if lost:
            await self._write_off(begun)
        return await self._seal(manifest, begun, location, lost)

    async def _claim(self, archive: Archive, name: str) -> bool:
        """Whether prunes will now spare it. If not, a run must not go on before it has all."""
        if claimed := await marks.note_loading(archive, self._view.run.cluster, name):
            await archive.manifest(name)
        return claimed

    async def _require_room(self, archive: Archive, manifest: Manifest, begun: Checkpoint | None) -> None:
        counts = await self._answers(commands.CountLoaded(begun.scope)) if begun else []
        rows_in, live_first = _total(counts).rows, bool(begun and begun.rest)
        await fitting.require_room(self._worker.process, archive, manifest, rows_in, live_first=live_first)

    async def _is_sound(self, checkpoint: Checkpoint) -> bool:
        """Whether the ledger has all that the record says."""
        session = await self._worker.enrolled()
        try:
            await Metadata(self._worker).fill(checkpoint)
            if await self._cuts(commands.FindCut(checkpoint.scope)) != checkpoint.cuts:
                return False
            async for _ in records.checkpoint_calls(Shards(session), checkpoint, with_data=True):
                pass
        except ApiError as error:
            if error.code not in ("checkpoint_lost", "checkpoint_deleted", "calls_lost", "ledger_damaged"):
                raise
            return False
        return True

    async def _cuts(self, command: commands.Command) -> tuple[commands.Cut, ...]:
        ledger = (await self._worker.enrolled()).ledger
        answers = await every(ledger.ask(shard, command, 0) for shard in ledger.shards)
        return tuple(cut for cut in answers if isinstance(cut, commands.Cut))

    async def _answers(self, command: commands.Command) -> list[commands.Cut | str]:
        """Each shard's cut, or the code by which it says that it has lost it or has it still to come."""
        ledger = (await self._worker.enrolled()).ledger

        async def ask(shard: int) -> commands.Cut | str:
            try:
                cut = await ledger.ask(shard, command, 0)
            except ApiError as error:
                if error.code not in (_LOST, commands.LOADING.code):
                    raise
                return error.code
            assert isinstance(cut, commands.Cut)
            return cut

        return await every(map(ask, ledger.shards))

    async def _load_live(self, manifest: Manifest, loaded: Checkpoint, location: str) -> Checkpoint:
        await self._import(loaded, location, [part for part in manifest.parts if part.ended is None])
        ledger, ended = (await self._worker.enrolled()).ledger, _ended(manifest)
        digests = await asyncio.to_thread(_by_shard, ended, len(ledger.shards))
        totals = await self._foresee(manifest, location, len(ledger.shards))
        expected = [
            commands.Expect(loaded.scope.timeline, bytes(digests[shard]), totals[shard] if totals else None)
            for shard in ledger.shards
        ]
        await every(ledger.ask(shard, command, 0) for shard, command in enumerate(expected))
        rest = Rest(location, len(ended), division=manifest.division, foreseen=bool(totals))
        return await self._note(manifest, replace(loaded, cuts=(), rest=rest))

    async def _foresee(self, manifest: Manifest, location: str, shards: int) -> list[Tally] | None:
        """One worker would take minutes to read all the indexes of an earlier release's long run."""
        witness = (files.manifest_file(manifest.checkpoint.name),)
        unsaid = [part for part in _ended(manifest) if not forecast.says(manifest, part, shards)]
        moved = await Errands(self._worker).share([DescribePart(location, witness, part) for part in unsaid])
        described = {part.index: part for each in moved for part in each.parts}
        parts = [described.get(part.index, part) for part in manifest.parts]
        return await forecast.by_shard(Archive(location), replace(manifest, parts=parts), shards)

    async def _load_rest(self, loaded: Checkpoint) -> Checkpoint:
        """It follows the record, which other tries may point at another archive or list of parts."""
        if loaded.rest:  # Its record may still be of format 1.
            loaded = await Metadata(self._worker).attach(loaded)
        while rest := loaded.rest:
            manifest = await Archive(rest.location).manifest(loaded.name)
            await marks.note_loading(Archive(rest.location), self._view.run.cluster, loaded.name)
            if not manifest.describes(loaded, self._view.run.cluster):
                raise Damaged(rest.location, files.manifest_file(loaded.name), "is now another checkpoint's")
            if manifest.division == rest.division:
                await self._require_room(Archive(rest.location), manifest, loaded)
                loaded = await self._load_parts(manifest, loaded, rest)
            else:
                loaded = await self._start_again(manifest, loaded, rest)
            if not loaded.rest or loaded.rest.location != rest.location:
                await marks.end_loading(Archive(rest.location), self._view.run.cluster, loaded.name)
        return loaded

    async def _load_parts(self, manifest: Manifest, loaded: Checkpoint, first: Rest) -> Checkpoint:
        """One part at a time for each host, which leaves the keepers room for calls."""
        counted, width = manifest.parts if first.all_parts else _ended(manifest), len(self._view.run.hosts)
        errands = Errands(self._worker)
        while (rest := loaded.rest) and _source(rest) == _source(first):
            if parts := counted[rest.loaded :][: width * _ROUNDS_NOTED]:
                await self._import(loaded, rest.location, parts, width, errands)
                further = replace(rest, loaded=rest.loaded + len(parts), problem=None)
                loaded = await self._note(manifest, replace(loaded, rest=further))
                continue
            if _LOST in await self._answers(commands.CountLoaded(loaded.scope)):
                if rest.all_parts:
                    return await self._seal_as_lost(manifest, loaded)
                return await self._start_again(manifest, loaded, rest)
            await self._import_uncounted(manifest, loaded, rest.location, errands)
            try:
                loaded = await self._seal(manifest, loaded, rest.location)
            except Damaged:  # `rollbook recover` may have lost parts that were in.
                loaded = await self._start_again(manifest, loaded, rest)
                if rest.all_parts:
                    raise
        return loaded

    async def _import_uncounted(
        self, manifest: Manifest, loaded: Checkpoint, location: str, errands: Errands
    ) -> None:
        """No digest would show that `rollbook recover` had lost these. `Expect` follows the live parts."""
        parts = list(filter(forecast.may_have_uncounted, _ended(manifest)))
        if _LOST in await self._answers(commands.FindCut(loaded.scope)):
            parts += [part for part in manifest.parts if part.ended is None]
        await self._import(loaded, location, parts, len(self._view.run.hosts), errands, uncounted=True)

    async def _seal_as_lost(self, manifest: Manifest, loaded: Checkpoint) -> Checkpoint:
        """A shard that lost the load and then followed a restore of it takes no more. Only a new load can."""
        logger.error("A shard has lost checkpoint %s. Load it again.", loaded.name)
        answers = await self._answers(commands.Freeze(loaded.scope))
        cuts = [each if isinstance(each, commands.Cut) else commands.Cut(0, Tally()) for each in answers]
        # The total still tells which checkpoint it is.
        cuts[answers.index(_LOST)] = commands.Cut(0, files.total(manifest.checkpoint.cuts) + -_total(answers))
        return await self._note(manifest, replace(loaded, cuts=tuple(cuts), rest=None))

    async def _start_again(self, manifest: Manifest, loaded: Checkpoint, rest: Rest) -> Checkpoint:
        """The shards pass over what they have."""
        again = replace(rest, parts=len(manifest.parts), loaded=0, division=manifest.division, all_parts=True)
        return await self._note(manifest, replace(loaded, rest=again), loaded)

    async def _import(
        self,
        loaded: Checkpoint,
        location: str,
        parts: list[Part],
        width: int | None = None,
        errands: Errands | None = None,
        *,
        uncounted: bool = False,
    ) -> None:
        witness = (files.manifest_file(loaded.name),)
        jobs = [LoadPart(location, witness, loaded.scope, part, uncounted) for part in parts]
        errands = errands or Errands(self._worker)
        try:
            await errands.share(jobs, width)
        except ApiError as error:
            if (error.status, error.code) != (500, "ledger_damaged"):
                raise
            await self._write_off(loaded)
            await errands.share(jobs, width)

    async def _write_off(self, loaded: Checkpoint) -> None:
        """All lost records go, since a listing of the checkpoint would look at each."""
        ledger = (await self._worker.enrolled()).ledger

        async def scan(shard: int) -> None:
            after = None
            while True:
                page = await ledger.ask(shard, commands.WriteOff(loaded.scope.timeline, after), 0)
                assert isinstance(page, commands.Scanned)
                if (after := page.after) is None:
                    return

        logger.warning("The load of %s gives up any record that no copy has.", loaded.name)
        await every(map(scan, ledger.shards))

    async def _seal(
        self, manifest: Manifest, loaded: Checkpoint, location: str, lost: Checkpoint | None = None
    ) -> Checkpoint:
        """It counts first, since a sealed timeline takes nothing more."""
        for command in commands.CountLoaded(loaded.scope), commands.Freeze(loaded.scope):
            if files.total(cuts := await self._cuts(command)) != files.total(manifest.checkpoint.cuts):
                file = files.manifest_file(loaded.name)
                raise Damaged(location, file, "has digests that its calls do not match")
        return await self._note(manifest, replace(loaded, cuts=cuts, rest=None), lost)

    async def _note(
        self, manifest: Manifest, loaded: Checkpoint, over: Checkpoint | None = None
    ) -> Checkpoint:
        """Returns the record, which another try may have taken further. The record `over` is not further."""

        def write(run: Run, stored: Checkpoint | None) -> Change | None:
            found = _present(manifest, run, stored)
            if found and (found == loaded or (found != over and _ahead(found, loaded))):
                return None
            # Writing the run too makes this lose to, or beat, any other decision about the name.
            return retention.note_load(run, loaded, replacing=bool(found and found.scope != loaded.scope))

        stored = (await self._view.update(write, loaded.name)).stored
        assert stored
        return stored

    async def finish_loads(self) -> None:
        """Every worker runs this, and the first in the roster acts."""
        view, name = self._view, self._worker.process.name
        trouble = Trouble(logger, "Finishing a load")
        while True:
            for ended in self._sources.keys() - view.run.loading:  # It may have been deleted.
                await marks.end_loading(Archive(self._sources.pop(ended)), view.run.cluster, ended)
            await view.changed.until(lambda: view.run.loading and view.run.first_worker == name)
            for each in list(view.run.loading):
                with trouble.catching(ApiError, ControlUnavailable):
                    await self._finish(each)
            await view.changed.wait(_RETRY_S)

    async def _finish(self, name: str) -> None:
        loaded = (await self._view.read(name)).stored
        if not loaded or not loaded.rest:
            return
        if (former := self._sources.get(name)) and former != loaded.rest.location:
            await marks.end_loading(Archive(former), self._view.run.cluster, name)
        self._sources[name] = loaded.rest.location
        job = FinishLoad(loaded.rest.location, (files.manifest_file(name),), name)
        try:
            await Errands(self._worker).here_or_elsewhere(name, job, partial(self.do, job))
            logger.info("Checkpoint %s is now loaded whole.", name)
        except ApiError as error:
            problem = error.message

            def complain(run: Run, stored: Checkpoint | None) -> Change | None:
                if not stored or not stored.rest or stored.rest.problem == problem:
                    return None
                return Change(run, replace(stored, rest=replace(stored.rest, problem=problem)))

            await self._view.update(complain, name)
            await asyncio.sleep(_RETRY_S)
            again = f"Checkpoint {name} is not loaded whole yet, and will be tried again: {problem}"
            raise ApiError(error.status, error.code, again) from error


def _present(manifest: Manifest, run: Run, stored: Checkpoint | None) -> Checkpoint | None:
    name = manifest.checkpoint.name
    latest = latest_attempt(run, stored, name)
    if not latest or latest.state in ("refused", "aborted"):
        return None
    if not manifest.describes(latest, run.cluster):
        message = f"This cluster has another checkpoint named {name}, which is {latest.state}."
        raise ApiError(409, "name_taken", message)
    return latest


def _total(answers: list[commands.Cut | str]) -> Tally:
    return files.total(each for each in answers if isinstance(each, commands.Cut))


def _ahead(found: Checkpoint, loaded: Checkpoint) -> bool:
    if not found.rest or not loaded.rest:
        return not found.rest
    return _source(found.rest) != _source(loaded.rest) or found.rest.loaded > loaded.rest.loaded


def _source(rest: Rest) -> tuple[str, str, bool]:
    """What its counts are of."""
    return rest.location, rest.division, rest.all_parts


def _redirected(run: Run, found: Checkpoint, location: str) -> Change | None:
    """A load goes on from the archive that was named last, since the first may be damaged or gone."""
    if not found.rest or found.rest.location == location:
        return None
    return Change(run, replace(found, rest=replace(found.rest, location=location, problem=None)))


def _ended(manifest: Manifest) -> list[Part]:
    return [part for part in manifest.parts if part.ended is not None]


def _by_shard(parts: list[Part], shards: int) -> dict[int, bytearray]:
    found: dict[int, bytearray] = defaultdict(bytearray)
    for part in parts:
        for digest in forecast.digests_in(part):
            found[shard_with(digest, shards)] += digest
    return found
