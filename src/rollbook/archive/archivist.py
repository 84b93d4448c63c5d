"""Saves, run by whichever worker got the request, with the parts shared among all workers.

It keeps no state between requests, so any of them may be repeated on any worker, even at the same time.
"""

import asyncio
import logging
import time
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from rollbook.archive import files
from rollbook.archive.doomed import doomed_files
from rollbook.archive.errands import Errands
from rollbook.archive.files import Archive, Damaged, Manifest, Part
from rollbook.archive.parts import SavePart
from rollbook.archive.turns import turn
from rollbook.core import commands
from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

_ROUNDS = 4
"""A save usually takes two: one writes, and the next finds nothing to do."""


class Saved(NamedTuple):
    total: int
    """Bytes of the data files that the checkpoint needs."""
    written: int


class Archivist:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def save(self, checkpoint: Checkpoint, location: str) -> Saved:
        """It answers only from what it reads back, and in the order that `doomed.py` explains."""
        archive, written, checkpoint = Archive(location), 0, slim(checkpoint)
        async with turn(archive.store, "save"):
            for _ in range(_ROUNDS):
                try:
                    present = await self._own_manifest(archive, checkpoint)
                    repairing = present is not None
                except Damaged:
                    present, repairing = None, True
                doomed = await doomed_files(archive)
                sizes = {file: size for file, size in (await archive.sizes()).items() if file not in doomed}
                if present and present.files.items() <= sizes.items():
                    for folder in (files.DATA, files.MANIFESTS):
                        await archive.store.flush(folder)
                    return Saved(sum(present.files.values()), written)
                kept, jobs = await self._plan(archive, checkpoint, sizes, doomed)
                moved = await Errands(self._worker).share(jobs)
                metadata = await self._save_metadata(archive, checkpoint, doomed)
                written += sum(each.written for each in moved)
                written += metadata[1] if metadata and sizes.get(metadata[0]) != metadata[1] else 0
                saved_at = present.saved_at if present else time.time()
                parts = kept + [each.part for each in moved]
                parts.sort(key=lambda part: (part.block, part.shard))
                manifest = Manifest(checkpoint, self._view.run.cluster, saved_at, parts, metadata)
                await _publish(archive, manifest, repairing=repairing)
        message = f"The files of {checkpoint.name} keep going from {location} as they are saved. Try again."
        raise ApiError(503, "archive_busy", message)

    async def _save_metadata(
        self, archive: Archive, checkpoint: Checkpoint, doomed: frozenset[str]
    ) -> tuple[str, int] | None:
        if not checkpoint.attached:
            return None
        file = files.metadata_file(checkpoint.attached.digest, doomed)
        metadata = (await Metadata(self._worker).fill(checkpoint)).metadata
        data = await asyncio.to_thread(files.encode, metadata)
        present = await archive.store.read(file)
        with suppress(Damaged):  # Another checkpoint's manifest may have its size, so a sound one stays.
            if present and await asyncio.to_thread(archive.decode, file, present, bytes) == metadata:
                return file, len(present)
        await archive.store.write(file, data)
        return file, len(data)

    async def _own_manifest(self, archive: Archive, checkpoint: Checkpoint) -> Manifest | None:
        present = await archive.find(checkpoint.name)
        if present and present.identity != checkpoint.identity(self._view.run.cluster):
            raise ApiError(
                409,
                "name_taken",
                f"The archive {archive.location} has another checkpoint named {checkpoint.name}, which "
                "stays as it is. Save elsewhere, or remove that one with `rollbook archive prune --drop`.",
            )
        return present

    async def _plan(
        self, archive: Archive, checkpoint: Checkpoint, sizes: dict[str, int], doomed: frozenset[str]
    ) -> tuple[list[Part], list[SavePart]]:
        """The parts that an earlier save has written, and the jobs for the rest."""
        base = await self._base(archive, checkpoint)
        earlier = {(part.shard, part.block): part for part in base.parts} if base else {}
        since = base.checkpoint.epoch if base and _precedes(base.checkpoint, checkpoint) else None
        ledger, query = (
            (await self._worker.enrolled()).ledger,
            commands.ListBlocks(checkpoint.scope, since or 0),
        )
        kept, jobs = [], []
        for shard, blocks in enumerate(await every(ledger.ask(shard, query, 0) for shard in ledger.shards)):
            assert isinstance(blocks, commands.Blocks)
            for block, changed in blocks.changed.items():
                part = earlier.get((shard, block))
                if part and since and not changed and part.files.items() <= sizes.items():
                    kept.append(part)
                else:
                    jobs.append(SavePart(archive.location, checkpoint.scope, shard, block, part, doomed))
        return kept, sorted(jobs, key=lambda job: job.block)  # So that all shards are read at once.

    async def _base(self, archive: Archive, checkpoint: Checkpoint) -> Manifest | None:
        """The manifest of this cluster's that is likely to have most of the checkpoint."""
        names = set(await archive.names())
        known = [each for each in await self._view.checkpoints() if each.name in names]
        for each in sorted(known, key=lambda each: (_precedes(each, checkpoint), each.epoch), reverse=True):
            try:
                manifest = await archive.find(each.name)
                if manifest and manifest.writer == self._view.run.cluster:
                    return manifest
            except Damaged as error:
                logger.warning("%s A save goes on without it.", error)
        return None


async def _publish(archive: Archive, manifest: Manifest, *, repairing: bool) -> None:
    """Unless it is repairing, this leaves alone a manifest that another save has written meanwhile."""
    checkpoint = manifest.checkpoint
    if files.total(manifest.parts) != replace(files.total(checkpoint.cuts), held=0):
        message = f"The ledger no longer matches the digests of {checkpoint.name}."
        raise ApiError(500, "checkpoint_lost", message)
    await archive.require_files(manifest)
    data = await asyncio.to_thread(files.encode, manifest)
    await archive.store.write(files.manifest_file(checkpoint.name), data, replace=repairing)


def _precedes(earlier: Checkpoint, later: Checkpoint) -> bool:
    return earlier.scope.timeline == later.scope.timeline and earlier.epoch <= later.epoch
