"""Sharing the parts of a save or a load among all workers."""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence, Set
from contextlib import suppress

from msgspec import msgpack

from rollbook.archive import parts, readback
from rollbook.archive.files import Archive, manifest_file
from rollbook.archive.parts import (
    CheckPart,
    FindReleased,
    Job,
    ListDamage,
    ListReleased,
    LoadPart,
    Look,
    Moved,
    NoteDamage,
    ReadReleased,
    SavePart,
    SaveTombstones,
    Whole,
)
from rollbook.core import commands
from rollbook.core.cluster.placement import host_of, worker_name
from rollbook.core.cluster.run import Run
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.messages import ArchiveJob, Ran, Reply
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.waiting import ask, every, now
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

_AnyJob = Look | ListDamage | NoteDamage | CheckPart | SavePart | SaveTombstones | LoadPart | Whole
_UNSHARED = "archive_unshared"
_PART_S = 600
"""A worker that leaves the roster is given up on at once. This is for one whose storage hangs."""
_TELL_S = 3
_OUTSIDER_S = 10
"""How long a quarantined worker gets for one of the `_READINGS`. It gets no other job."""
_READINGS = Look, FindReleased, ListReleased, ReadReleased


def result_of(reply: Reply | None) -> Moved | None:
    return msgpack.decode(reply.result, type=Moved) if isinstance(reply, Ran) else None


def kept_out(run: Run) -> list[str]:
    """The quarantined workers. The first of a quarantined host's stands for all."""
    return [each if "/" in each else worker_name(each, 0) for each in run.quarantined]


class Dispatcher:
    def __init__(
        self, worker: Worker, do_whole: Callable[[Worker, Whole], Awaitable[Moved]] | None = None
    ) -> None:
        self._do_whole = do_whole
        self._worker = worker
        self._view = worker.process.view
        self._blind: set[str] = set()
        """The hosts that could not use the archive. They get no more of this transfer."""

    async def run(self, packed: bytes) -> Reply:
        try:
            moved = await self._do(msgpack.decode(packed, type=_AnyJob))
        except (ApiError, ControlUnavailable) as failure:
            error = failure.for_client() if isinstance(failure, ControlUnavailable) else failure
            where = f" That was on host {self._worker.process.host}." * (error.status == 424)
            return commands.Refused(error.status, error.code, error.message + where)
        except Exception:  # A transfer holds no state of the gate's, so it must not take calls down with it.
            logger.exception("A part of an archive failed.")
            return commands.Refused(500, "archive_failed", f"See the log of {self._worker.process.name}.")
        return Ran(msgpack.encode(moved))

    async def _do(self, job: Job) -> Moved:
        host = self._worker.process.host
        for file in job.witness:
            if not await Archive(job.location).store.size(file):
                raise ApiError(503, _UNSHARED, f"Host {host} does not see {file} in {job.location}.")
        if isinstance(job, Whole) and self._do_whole:
            return await self._do_whole(self._worker, job)
        match job:
            case CheckPart():
                return await parts.check_part(job, self.tell_damage)
            case SavePart():
                return await parts.save_part((await self._worker.enrolled()).ledger, job)
            case SaveTombstones():
                return await parts.save_tombstones((await self._worker.enrolled()).ledger, job)
            case LoadPart():
                ledger = (await self._worker.enrolled()).ledger
                return await parts.load_part(ledger, self._view, job, self.tell_damage)
            case ListDamage():
                return Moved(damage=readback.damage_met(job.location))
            case NoteDamage():
                readback.note_damage(job.location, job.files)
            case Look(name=str(name)):
                await Archive(job.location).store.size(manifest_file(name))
        return Moved()

    async def tell_damage(self, location: str, files: Set[str]) -> None:
        """This worker may be gone when another relies on an earlier reading. One that misses this asks."""
        await self.ask_all(NoteDamage(location, (), frozenset(files)), _TELL_S)

    async def ask_all(self, job: Job, limit_s: float) -> list[Moved]:
        """From each worker that has done it in time."""

        async def ask_one(worker: str) -> Reply | None:
            with suppress(TimeoutError):
                async with asyncio.timeout(limit_s):
                    return await self.send(worker, job)
            return None

        replies = await every(map(ask_one, self._view.run.roster))
        return [moved for reply in replies if (moved := result_of(reply))]

    async def ask_others(
        self, job: Job, linger_s: float = 0, among: Iterable[str] | None = None
    ) -> dict[str, Reply | None]:
        """A worker of each other host, by default of those in the roster, until one has done it.

        If that one's word is from `earlier`, the rest are heard too, for up to `linger_s` more.
        """
        own = self._worker.process.host
        workers = self._view.run.roster if among is None else among
        others = {host: worker for worker in workers if (host := host_of(worker)) != own}

        async def ask_one(worker: str) -> tuple[str, Reply | None]:
            return worker, await self.send(worker, job)

        asking, replies = (
            [asyncio.ensure_future(ask_one(each)) for each in others.values()],
            dict[str, Reply | None](),
        )
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(None) as limit:
                    for answered in asyncio.as_completed(asking):
                        worker, reply = await answered
                        if (moved := result_of(reply)) and not moved.earlier:
                            return {worker: reply}
                        if moved and limit.when() is None:
                            limit.reschedule(asyncio.get_running_loop().time() + linger_s)
                        replies[worker] = reply
        finally:
            for each in asking:
                each.cancel()
        return replies

    async def here_or_elsewhere(self, name: str, job: Whole, here: Callable[[], Awaitable[Moved]]) -> Moved:
        """If this host cannot use the archive, one that can does the whole job, which is about `name`."""
        try:
            await Archive(job.location).store.size(manifest_file(name))  # A mount that hangs shows here.
            return await here()
        except ApiError as error:
            if error.code not in ("archive_unavailable", "unknown_checkpoint"):
                raise
            for worker, seen in (await self.ask_others(Look(job.location, job.witness, name))).items():
                if isinstance(seen, Ran):
                    if isinstance(reply := await self.send(worker, job), Ran):
                        return msgpack.decode(reply.result, type=Moved)
                    if not isinstance(reply, commands.Refused):
                        message = f"Worker {worker} took this over, and has not answered. Try again."
                        raise ApiError(503, "ledger_unavailable", message) from error
                    if reply.status != 424:
                        raise reply.error() from error
            raise

    async def require_shared(self, location: str, *witness: str) -> None:
        """Another host must see these files. One that lacks its mount writes to its own disk unawares."""
        own = self._worker.process.host
        if len((run := self._view.run).hosts) == 1:
            return
        look = Look(location, witness)
        for each_reply in (
            await self.ask_others(look) or await self.ask_others(look, among=kept_out(run))
        ).values():
            if isinstance(each_reply, Ran):
                return
            if isinstance(each_reply, commands.Refused) and each_reply.code == _UNSHARED:
                message = (
                    f"No other host sees what host {own} writes to {location}. {each_reply.message} "
                    "Check that every host has the same directory mounted there, or the same S3 endpoint."
                )
                raise ApiError(424, "archive_unavailable", message)
            if isinstance(each_reply, commands.Refused) and each_reply.status != 503:
                raise each_reply.error()
        raise ApiError(503, "ledger_unavailable", "No other host could look at the archive. Try again.")

    async def share(self, jobs: Sequence[Job]) -> list[Moved]:
        """Each worker takes one job at a time. One that fails for a passing reason leaves it to the rest."""
        waiting, done = deque(jobs), list[Moved]()
        refusals, setbacks = list[commands.Refused](), list[commands.Refused]()

        async def employ(worker: str) -> bool:
            while waiting and not refusals:
                job, began = waiting.popleft(), now()
                reply = await self.send(worker, job)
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
            sound = await every(map(employ, workers))
            workers = [worker for worker, well in zip(workers, sound, strict=True) if well]
            if refusals:
                raise refusals[0].error()
        return done

    async def send(self, worker: str, job: Job) -> Reply | None:
        run = self._view.run
        outside_until = now() + (0 if worker in run.roster else _OUTSIDER_S)
        asking = asyncio.ensure_future(
            ask(self._worker.process.network, worker, ArchiveJob(run, msgpack.encode(job)), _PART_S)
        )
        try:
            while worker in self._view.run.roster or (isinstance(job, _READINGS) and now() < outside_until):
                if (await asyncio.wait([asking], timeout=timing.PING))[0]:
                    reply: Reply | None = asking.result()
                    return reply
            return None
        finally:
            asking.cancel()
