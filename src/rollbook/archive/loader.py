"""Loading a checkpoint from an archive: its live rollouts first, so that a run need not wait for its past.

Any step may be repeated on any worker, even at the same time. The checkpoint's record says what is left.
"""

import asyncio
import logging
from collections import defaultdict

from msgspec.structs import replace

from rollbook.archive import files
from rollbook.archive.errands import Errands
from rollbook.archive.files import Archive, Damaged, Manifest, Part
from rollbook.archive.parts import LoadPart
from rollbook.core import commands
from rollbook.core.cluster import retention
from rollbook.core.cluster.metadata import filled
from rollbook.core.cluster.placement import shard_with
from rollbook.core.cluster.run import Change, Checkpoint, Rest, Run, latest_attempt
from rollbook.core.errors import ApiError
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

WAITED_CALLS = 50_000
"""By default, a load with no more ended calls than this answers only once it has them all."""
_DIGEST_BYTES = 8
_RETRY_S = 5
_ROUNDS_NOTED = 8


class Loader:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def load(
        self, name: str, location: str, whole: bool | None = None, timeline: int | None = None
    ) -> Checkpoint:
        archive = Archive(location)
        manifest = await archive.manifest(name)
        loaded = replace(manifest.checkpoint, loaded_from=manifest.identity[0])
        if whole is None:
            whole = files.total(_ended(manifest)).rows <= WAITED_CALLS

        def begin(run: Run, stored: Checkpoint | None) -> Change | None:
            return None if _present(manifest, run, stored) else retention.begin_load(run, loaded)

        reading = await self._view.read(name, timeline=timeline)
        if not _present(manifest, reading.run, reading.stored):
            await archive.require_files(manifest)
            reading = await self._view.update(begin, name, timeline=timeline)
        if found := _present(manifest, reading.run, reading.stored):
            return await self._load_rest(found) if whole else found
        begun = retention.load_under_way(reading.run, loaded)
        assert begun
        metadata = (await archive.checkpoint(manifest)).metadata
        begun = await Metadata(self._worker).attach(filled(begun, metadata))
        if not whole:
            return await self._load_live(manifest, begun, location)
        await self._import(begun, location, manifest.parts)
        return await self._seal(manifest, begun, location)

    async def _load_live(self, manifest: Manifest, loaded: Checkpoint, location: str) -> Checkpoint:
        await self._import(loaded, location, [part for part in manifest.parts if part.ended is None])
        ledger, ended = (await self._worker.enrolled()).ledger, _ended(manifest)
        digests = await asyncio.to_thread(_by_shard, ended, len(ledger.shards))
        expected = [commands.Expect(loaded.scope.timeline, bytes(digests[shard])) for shard in ledger.shards]
        await every(ledger.ask(shard, command, 0) for shard, command in enumerate(expected))
        return await self._note(manifest, replace(loaded, cuts=(), rest=Rest(location, len(ended))))

    async def _load_rest(self, loaded: Checkpoint) -> Checkpoint:
        """One part at a time for each host, which leaves the keepers room for calls."""
        if loaded.rest:  # Its record may still be of format 1.
            loaded = await Metadata(self._worker).attach(loaded)
        if not loaded.rest:
            return loaded
        manifest = await Archive(loaded.rest.location).manifest(loaded.name)
        ended, width = _ended(manifest), len(self._view.run.hosts)
        if manifest.identity != loaded.identity("") or len(ended) != loaded.rest.parts:
            raise Damaged(loaded.rest.location, files.manifest_file(loaded.name), "has been replaced")
        while rest := loaded.rest:
            if parts := ended[rest.loaded :][: width * _ROUNDS_NOTED]:
                await self._import(loaded, rest.location, parts, width)
                further = replace(rest, loaded=rest.loaded + len(parts), problem=None)
                loaded = await self._note(manifest, replace(loaded, rest=further))
                if loaded.rest and loaded.rest.location != rest.location:
                    return await self._load_rest(loaded)  # It was deleted, and loaded from another archive.
            else:
                loaded = await self._seal(manifest, loaded, rest.location)
        return loaded

    async def _import(
        self, loaded: Checkpoint, location: str, parts: list[Part], width: int | None = None
    ) -> None:
        await Errands(self._worker).share([LoadPart(location, loaded.scope, part) for part in parts], width)

    async def _seal(self, manifest: Manifest, loaded: Checkpoint, location: str) -> Checkpoint:
        ledger = (await self._worker.enrolled()).ledger
        answers = await every(ledger.ask(shard, commands.Freeze(loaded.scope), 0) for shard in ledger.shards)
        cuts = tuple(cut for cut in answers if isinstance(cut, commands.Cut))
        if files.total(cuts) != files.total(manifest.checkpoint.cuts):
            file = files.manifest_file(loaded.name)
            raise Damaged(location, file, "has digests that its calls do not match")
        return await self._note(manifest, replace(loaded, cuts=cuts, rest=None))

    async def _note(self, manifest: Manifest, loaded: Checkpoint) -> Checkpoint:
        """Returns the record, which another try may have taken further."""

        def write(run: Run, stored: Checkpoint | None) -> Change | None:
            if (found := _present(manifest, run, stored)) and (found == loaded or _ahead(found, loaded)):
                return None
            # Writing the run too makes this lose to, or beat, any other decision about the name.
            return retention.note_load(run, loaded)

        stored = (await self._view.update(write, loaded.name)).stored
        assert stored
        return stored

    async def finish_loads(self) -> None:
        """Every worker runs this, and the first in the roster acts."""
        view, name = self._view, self._worker.process.name
        trouble = Trouble(logger, "Finishing a load")
        while True:
            await view.changed.until(lambda: view.run.loading and view.run.first_worker == name)
            for each in list(view.run.loading):
                with trouble.catching(ApiError, ControlUnavailable):
                    await self._finish(each)
            await view.changed.wait(_RETRY_S)

    async def _finish(self, name: str) -> None:
        loaded = (await self._view.read(name)).stored
        if not loaded or not loaded.rest:
            return
        try:
            await self._load_rest(loaded)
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
    if latest.identity(run.cluster) != manifest.identity:
        message = f"This cluster has another checkpoint named {name}, which is {latest.state}."
        raise ApiError(409, "name_taken", message)
    return latest


def _ahead(found: Checkpoint, loaded: Checkpoint) -> bool:
    if not found.rest or not loaded.rest:
        return not found.rest
    # Another archive may divide the checkpoint otherwise, so a load keeps to the first that was noted.
    return found.rest.location != loaded.rest.location or found.rest.loaded > loaded.rest.loaded


def _ended(manifest: Manifest) -> list[Part]:
    return [part for part in manifest.parts if part.ended is not None]


def _by_shard(parts: list[Part], shards: int) -> dict[int, bytearray]:
    found: dict[int, bytearray] = defaultdict(bytearray)
    for digests in (part.ended or b"" for part in parts):
        for at in range(0, len(digests), _DIGEST_BYTES):
            digest = digests[at : at + _DIGEST_BYTES]
            found[shard_with(digest, shards)] += digest
    return found
