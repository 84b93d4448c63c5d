"""Loading a checkpoint from an archive. Its record is written last, so none is restored before it is whole.

Any step may be repeated on any worker, even at the same time. The shards pass over what they already have.
"""

import asyncio
import logging
from functools import partial

from msgspec.structs import replace

from rollbook.archive import files, fitting, markers, standing
from rollbook.archive.dispatch import Dispatcher
from rollbook.archive.files import Archive, Damaged, Manifest, Part
from rollbook.archive.parts import Load, LoadPart, Moved
from rollbook.archive.readback import noting_damage
from rollbook.core import commands
from rollbook.core.cluster import retention
from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.metadata import filled
from rollbook.core.cluster.run import Change, Checkpoint, Run, latest_attempt
from rollbook.core.errors import ApiError
from rollbook.protocol.control import records, retiring
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.control.restoring import note_refusal, spend
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

_RETRY_S = 5


class Loader:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def load(
        self,
        name: str,
        location: str,
        timeline: int | None = None,
        request_id: str | None = None,
        after: int | None = None,
    ) -> Checkpoint:
        guard = Guard("load", request_id and f"{name} {request_id}", after)
        job = Load(location, (files.manifest_file(name),), name, timeline, guard)
        try:
            moved = await Dispatcher(self._worker).here_or_elsewhere(name, job, partial(self.do, job))
        except ApiError as error:
            if error.code == "archive_damaged":
                await self.abandon(name)
            if error.code not in ("request_spent", "request_outdated"):
                await note_refusal(self._view, guard, error, timeline)
            else:  # Another worker may have said so, and the answer must have the serial to go on from.
                await self._view.read()
            raise
        await spend(self._view, guard, timeline)  # Or a late copy would undo the checkpoint's deletion.
        assert moved.loaded
        return moved.loaded

    async def abandon(self, name: str, timeline: int | None = None) -> None:
        await self._view.update(
            lambda run, stored: retention.abandon_load(run, name, stored), name, timeline=timeline
        )

    async def do(self, job: Load) -> Moved:
        name, location, timeline = job.name, job.location, job.timeline
        archive = Archive(location)
        manifest = await archive.manifest(name)
        reading = await self._view.read(name, timeline=timeline)
        found = _present(manifest, reading.run, reading.stored)
        lost = found if found and not await self._is_sound(found) else None

        def begin(run: Run, stored: Checkpoint | None) -> Change | None:
            if (latest := _present(manifest, run, stored)) and latest != lost:
                return None
            job.guard.require(run)
            return retention.begin_load(run, manifest.loaded, replacing=bool(latest))

        if not found or lost:
            await archive.require_files(manifest)
            await self._require_room(
                archive, manifest, retention.load_under_way(reading.run, manifest.loaded)
            )
        await self.take_pins(archive)
        reading = await self._view.update(begin, name, timeline=timeline)
        if (found := _present(manifest, reading.run, reading.stored)) and found != lost:
            return Moved(loaded=found)
        begun = retention.load_under_way(reading.run, manifest.loaded)
        assert begun
        async with noting_damage(location, manifest, Dispatcher(self._worker).tell_damage):
            metadata = (await archive.checkpoint(manifest)).metadata
        begun = await Metadata(self._worker).attach(filled(begun, metadata))
        await self._import(begun, location, manifest.parts)
        if manifest.retired:
            await retiring.spread(
                (await self._worker.enrolled()).ledger, manifest.retired, begun.scope.timeline
            )
        if lost:
            await self._write_off(begun)
        return Moved(loaded=await self._seal(manifest, begun, location, lost))

    async def take_pins(self, archive: Archive) -> None:
        """Before the checkpoint is recorded, since another run's archive may never be read again."""
        if not standing.is_own(archive.location, self._worker.archive):
            pins = (await markers.read(archive)).pins
            await self._view.update(
                lambda run, _: retention.take_pins(run, pins.prefixes, pins.held.values())
            )

    async def _require_room(self, archive: Archive, manifest: Manifest, begun: Checkpoint | None) -> None:
        rows_in = 0
        if begun:
            try:
                rows_in = files.total(await self._seals(commands.CountLoaded(begun.scope))).rows
            except ApiError as error:
                if error.code != "checkpoint_lost":
                    raise
        await fitting.require_room(self._worker.process, archive, manifest, rows_in)

    async def _is_sound(self, checkpoint: Checkpoint) -> bool:
        """Whether the ledger has all that the record says."""
        session = await self._worker.enrolled()
        try:
            await Metadata(self._worker).fill(checkpoint)
            if await self._seals(commands.FindSeal(checkpoint.scope)) != checkpoint.seals:
                return False
            async for _ in records.checkpoint_calls(Shards(session), checkpoint, with_data=True):
                pass
        except ApiError as error:
            if error.code not in ("checkpoint_lost", "checkpoint_deleted", "calls_lost", "ledger_damaged"):
                raise
            return False
        return True

    async def _seals(self, command: commands.Command) -> tuple[commands.ShardSeal, ...]:
        ledger = (await self._worker.enrolled()).ledger
        answers = await every(ledger.ask(shard, command, 0) for shard in ledger.shards)
        return tuple(shard_seal for shard_seal in answers if isinstance(shard_seal, commands.ShardSeal))

    async def _import(self, loaded: Checkpoint, location: str, parts: list[Part]) -> None:
        witness, dispatcher = (files.manifest_file(loaded.name),), Dispatcher(self._worker)
        jobs = [LoadPart(location, witness, loaded.scope, part) for part in parts]
        try:
            await dispatcher.share(jobs)
        except ApiError as error:
            if (error.status, error.code) != (500, "ledger_damaged"):
                raise
            await self._write_off(loaded)
            await dispatcher.share(jobs)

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
        self, manifest: Manifest, loaded: Checkpoint, location: str, lost: Checkpoint | None
    ) -> Checkpoint:
        """It counts first, since a sealed timeline takes nothing more."""
        for command in commands.CountLoaded(loaded.scope), commands.Freeze(loaded.scope):
            if files.total(seals := await self._seals(command)) != files.total(manifest.checkpoint.seals):
                file = files.manifest_file(loaded.name)
                raise Damaged(location, file, "has digests that its calls do not match")

        def write(run: Run, stored: Checkpoint | None) -> Change | None:
            if (found := _present(manifest, run, stored)) and found != lost:
                return None  # Another try has finished it.
            # Writing the run too makes this lose to, or beat, any other decision about the name.
            replacing = bool(found and found.scope != loaded.scope)
            return retention.note_load(run, replace(loaded, seals=seals), replacing=replacing)

        stored = (await self._view.update(write, loaded.name)).stored
        assert stored
        return stored

    async def finish_earlier_loads(self) -> None:
        """Release 0.3.0 could restore a checkpoint before its ended rollouts were in. The run awaits them.

        Every worker runs it once, and the first in the roster acts. A `load` request does as well.
        """
        view, trouble = self._view, Trouble(logger, "Finishing an earlier release's load")
        await view.changed.until(lambda: self._worker.session)  # However long joining takes.
        for name in list(view.run.loading):
            while name in view.run.loading:
                with trouble.catching(ApiError, ControlUnavailable):
                    if not (stored := (await view.read(name)).stored) or not stored.rest:
                        break
                    if view.run.first_worker == self._worker.process.name:
                        await self.load(name, stored.rest.location)
                await asyncio.sleep(_RETRY_S)


def _present(manifest: Manifest, run: Run, stored: Checkpoint | None) -> Checkpoint | None:
    name = manifest.checkpoint.name
    latest = latest_attempt(run, stored, name)
    if not latest or latest.state in ("refused", "aborted"):
        return None
    if not manifest.describes(latest, run.cluster):
        message = f"This cluster has another checkpoint named {name}, which is {latest.state}."
        raise ApiError(409, "name_taken", message)
    return None if latest.rest else latest
