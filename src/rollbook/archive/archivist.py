"""Saves, run by whichever worker got the request, with the parts shared among all workers.

It keeps no state between requests, so any of them may be repeated on any worker, even at the same time.
"""

import asyncio
import time
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from rollbook.archive import files
from rollbook.archive.errands import Errands
from rollbook.archive.files import Archive, Damaged, Manifest, Part
from rollbook.archive.parts import SavePart
from rollbook.archive.turns import turn
from rollbook.core import commands
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker


class Saved(NamedTuple):
    total: int
    """Bytes of the data files that the checkpoint needs."""
    written: int


class Archivist:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def save(self, checkpoint: Checkpoint, location: str) -> Saved:
        archive, cluster = Archive(location), self._view.run.cluster
        file = files.manifest_file(checkpoint.name)
        async with turn(archive.store, "save"):
            sizes = await archive.sizes()
            try:
                present = await self._own_manifest(archive, checkpoint)
                if present and present.files.items() <= sizes.items():
                    return Saved(sum(present.files.values()), 0)
                repairing = present is not None
            except Damaged:
                repairing = True
            kept, jobs = await self._plan(archive, checkpoint, sizes)
            moved = await Errands(self._worker).share(jobs)
            manifest = Manifest(checkpoint, cluster, time.time(), kept + [each.part for each in moved])
            manifest.parts.sort(key=lambda part: (part.block, part.shard))
            if files.total(manifest.parts) != replace(files.total(checkpoint.cuts), held=0):
                message = f"The ledger no longer matches the digests of {checkpoint.name}."
                raise ApiError(500, "checkpoint_lost", message)
            await archive.require_files(manifest)
            data = await asyncio.to_thread(files.encode, manifest)
            if not await archive.store.write(file, data, replace=repairing):
                await self._own_manifest(archive, checkpoint)
        return Saved(sum(manifest.files.values()), sum(each.written for each in moved))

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
        self, archive: Archive, checkpoint: Checkpoint, sizes: dict[str, int]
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
                    jobs.append(SavePart(archive.location, checkpoint.scope, shard, block, part))
        return kept, sorted(jobs, key=lambda job: job.block)  # So that all shards are read at once.

    async def _base(self, archive: Archive, checkpoint: Checkpoint) -> Manifest | None:
        """The manifest of this cluster's that is likely to have most of the checkpoint."""
        names = set(await archive.names())
        known = [each for each in await self._view.checkpoints() if each.name in names]
        for each in sorted(known, key=lambda each: (_precedes(each, checkpoint), each.epoch), reverse=True):
            with suppress(Damaged):
                manifest = await archive.find(each.name)
                if manifest and manifest.writer == self._view.run.cluster:
                    return manifest
        return None


def _precedes(earlier: Checkpoint, later: Checkpoint) -> bool:
    return earlier.scope.timeline == later.scope.timeline and earlier.epoch <= later.epoch
