"""Saves and loads, run by whichever worker got the request, with the parts shared among all workers.

It keeps no state between requests, so any of them may be repeated on any worker, even at the same time.
"""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from rollbook.archive import files
from rollbook.archive.files import Archive, Damaged, Manifest, Part
from rollbook.archive.parts import LoadPart, Moved, SavePart, load_part, save_part
from rollbook.archive.turns import turn
from rollbook.core import commands, retention
from rollbook.core.errors import ApiError
from rollbook.core.run import Checkpoint, Run, latest_attempt
from rollbook.core.tally import Tally
from rollbook.protocol import timing
from rollbook.protocol.messages import Errand, Ran, Reply
from rollbook.protocol.waiting import ask, every
from rollbook.protocol.worker import Worker

logger = logging.getLogger(__name__)

Job = SavePart | LoadPart
_PART_S = 600
"""A worker that leaves the roster is given up on at once. This is for one whose storage hangs."""


class Saved(NamedTuple):
    total: int
    """Bytes of the data files that the checkpoint needs."""
    written: int


class Archivist:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def run_errand(self, packed: bytes) -> Reply:
        job: Job = msgpack.decode(packed, type=Job)
        try:
            ledger = (await self._worker.enrolled()).ledger
            moved = await (save_part(ledger, job) if isinstance(job, SavePart) else load_part(ledger, job))
        except ApiError as error:
            return commands.Refused(error.status, error.code, error.message)
        except Exception:  # A transfer holds no state of the gate's, so it must not take calls down with it.
            logger.exception("A part of an archive failed.")
            return commands.Refused(500, "archive_failed", f"See the log of {self._worker.process.name}.")
        return Ran(msgpack.encode(moved))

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
            moved = await self._share(jobs)
            manifest = Manifest(checkpoint, cluster, time.time(), kept + [each.part for each in moved])
            manifest.parts.sort(key=lambda part: (part.block, part.shard))
            if _total(manifest.parts) != replace(_total(checkpoint.cuts), held=0):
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

    async def load(self, name: str, location: str) -> Checkpoint:
        archive = Archive(location)
        manifest = await archive.manifest(name)
        loaded = replace(manifest.checkpoint, loaded_from=manifest.identity[0])

        def present(run: Run, stored: Checkpoint | None) -> Checkpoint | None:
            latest = latest_attempt(run, stored, name)
            if not latest or latest.state in ("refused", "aborted"):
                return None
            if latest.identity(run.cluster) != manifest.identity:
                message = f"This cluster has another checkpoint named {name}, which is {latest.state}."
                raise ApiError(409, "name_taken", message)
            return latest

        reading = await self._view.read(name)
        if found := present(reading.run, reading.stored):
            return found
        await archive.require_files(manifest)
        reading = await self._view.update(
            lambda run, stored: None if present(run, stored) else retention.begin_load(run, loaded), name
        )
        if found := present(reading.run, reading.stored):
            return found
        begun = retention.load_under_way(reading.run, loaded)
        assert begun
        loaded = begun
        await self._share([LoadPart(location, loaded.scope, part) for part in manifest.parts])
        ledger = (await self._worker.enrolled()).ledger
        answers = await every(ledger.ask(shard, commands.Freeze(loaded.scope), 0) for shard in ledger.shards)
        loaded = replace(loaded, cuts=tuple(cut for cut in answers if isinstance(cut, commands.Cut)))
        if _total(loaded.cuts) != _total(manifest.checkpoint.cuts):
            raise Damaged(location, files.manifest_file(name), "has digests that its calls do not match")
        # Writing the run too makes this lose to, or beat, any other decision about the name.
        await self._view.update(
            lambda run, stored: None if present(run, stored) else retention.end_load(run, loaded), name
        )
        return loaded

    async def _share(self, jobs: Sequence[Job]) -> list[Moved]:
        """Each worker takes one job at a time. One that fails for a passing reason leaves it to the rest."""
        waiting, done = deque(jobs), list[Moved]()
        refusals: list[commands.Refused] = []

        async def employ(worker: str) -> bool:
            while waiting and not refusals:
                job = waiting.popleft()
                reply = await self._send(worker, job)
                if not isinstance(reply, Ran):
                    waiting.append(job)
                    if isinstance(reply, commands.Refused) and reply.status != 503:
                        refusals.append(reply)
                    return False
                done.append(msgpack.decode(reply.result, type=Moved))
            return True

        workers = list(self._view.run.roster)
        self._worker.process.random.shuffle(workers)
        while waiting:
            if not workers:
                raise ApiError(503, "ledger_unavailable", "No worker could reach the ledger. Try again.")
            sound = await every(map(employ, workers))
            workers = [worker for worker, well in zip(workers, sound, strict=True) if well]
            if refusals:
                raise refusals[0].error()
        return done

    async def _send(self, worker: str, job: Job) -> Reply | None:
        run = self._view.run
        asking = asyncio.ensure_future(
            ask(self._worker.process.network, worker, Errand(run, msgpack.encode(job)), _PART_S)
        )
        try:
            while worker in self._view.run.roster:
                if (await asyncio.wait([asking], timeout=timing.PING))[0]:
                    reply: Reply | None = asking.result()
                    return reply
            return None
        finally:
            asking.cancel()


def _precedes(earlier: Checkpoint, later: Checkpoint) -> bool:
    return earlier.scope.timeline == later.scope.timeline and earlier.epoch <= later.epoch


def _total(shares: Sequence[Part | commands.Cut]) -> Tally:
    return sum((share.tally for share in shares), Tally())
