"""Sharing the parts of a save or a load among all workers."""

import asyncio
import logging
from collections import deque
from collections.abc import Sequence

from msgspec import msgpack

from rollbook.archive import parts
from rollbook.archive.files import Archive
from rollbook.archive.parts import CheckPart, Job, LoadPart, Look, Moved, SaveGraves, SavePart
from rollbook.core import commands
from rollbook.core.cluster.placement import host_of
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.messages import Errand, Ran, Reply
from rollbook.protocol.waiting import ask, every, now
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

_UNSHARED = "archive_unshared"
_PART_S = 600
"""A worker that leaves the roster is given up on at once. This is for one whose storage hangs."""


class Errands:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view
        self._blind: set[str] = set()
        """The hosts that could not use the archive. They get no more of this transfer."""

    async def run(self, packed: bytes) -> Reply:
        try:
            moved = await self._do(
                msgpack.decode(packed, type=Look | CheckPart | SavePart | SaveGraves | LoadPart)
            )
        except ApiError as error:
            where = f" That was on host {self._worker.process.host}." * (error.status == 424)
            return commands.Refused(error.status, error.code, error.message + where)
        except Exception:  # A transfer holds no state of the gate's, so it must not take calls down with it.
            logger.exception("A part of an archive failed.")
            return commands.Refused(500, "archive_failed", f"See the log of {self._worker.process.name}.")
        return Ran(msgpack.encode(moved))

    async def _do(self, job: Job) -> Moved:
        store, host = Archive(job.location).store, self._worker.process.host
        for file in job.witness:
            if not await store.size(file):
                raise ApiError(503, _UNSHARED, f"Host {host} does not see {file} in {job.location}.")
        match job:
            case CheckPart():
                return await parts.check_part(job)
            case SavePart():
                return await parts.save_part((await self._worker.enrolled()).ledger, job)
            case SaveGraves():
                return await parts.save_graves((await self._worker.enrolled()).ledger, job)
            case LoadPart():
                return await parts.load_part((await self._worker.enrolled()).ledger, self._view, job)
        return Moved()

    async def require_shared(self, location: str, *witness: str) -> None:
        """Another host must see these files. One that lacks its mount writes to its own disk unawares."""
        run, own = self._view.run, self._worker.process.host
        if len(run.hosts) == 1:
            return
        others = {host: worker for worker in run.roster if (host := host_of(worker)) != own}
        asking = [
            asyncio.ensure_future(self._send(each, Look(location, witness))) for each in others.values()
        ]
        replies = []
        try:
            for reply in asyncio.as_completed(asking):
                replies.append(await reply)
                if isinstance(replies[-1], Ran):
                    return
        finally:
            for each in asking:
                each.cancel()
        for each_reply in replies:
            if isinstance(each_reply, commands.Refused) and each_reply.code == _UNSHARED:
                message = (
                    f"No other host sees what host {own} writes to {location}. {each_reply.message} "
                    "Check that every host has the same directory mounted there, or the same S3 endpoint."
                )
                raise ApiError(424, "archive_unavailable", message)
            if isinstance(each_reply, commands.Refused) and each_reply.status != 503:
                raise each_reply.error()
        raise ApiError(503, "ledger_unavailable", "No other host could look at the archive. Try again.")

    async def share(self, jobs: Sequence[Job], most_workers: int | None = None) -> list[Moved]:
        """Each worker takes one job at a time. One that fails for a passing reason leaves it to the rest."""
        waiting, done = deque(jobs), list[Moved]()
        refusals, setbacks = list[commands.Refused](), list[commands.Refused]()

        async def employ(worker: str) -> bool:
            while waiting and not refusals:
                job, began = waiting.popleft(), now()
                reply = await self._send(worker, job)
                if isinstance(reply, Ran):
                    done.append(msgpack.decode(reply.result, type=Moved))
                    continue
                waiting.append(job)
                if isinstance(reply, commands.Refused):
                    (setbacks if reply.status in (424, 503) else refusals).append(reply)
                    if (reply.status == 424 or reply.code == _UNSHARED) and host_of(
                        worker
                    ) not in self._blind:
                        logger.warning("%s Other hosts take its share.", reply.message)
                        self._blind.add(host_of(worker))
                elif now() - began >= _PART_S:
                    logger.warning("Worker %s has not done its part. Other hosts take its share.", worker)
                    self._blind.add(host_of(worker))
                return False
            return True

        workers = list(self._view.run.roster)
        workers = [each for each in workers if host_of(each) not in self._blind] or workers
        self._worker.process.random.shuffle(workers)
        while waiting:
            if not workers:
                if setbacks:
                    raise setbacks[-1].error()
                raise ApiError(503, "ledger_unavailable", "No worker could reach the ledger. Try again.")
            employed, others = workers[:most_workers], workers[most_workers or len(workers) :]
            sound = await every(map(employ, employed))
            workers = [worker for worker, well in zip(employed, sound, strict=True) if well] + others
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
