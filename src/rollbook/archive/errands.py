"""Sharing the parts of a save or a load among all workers."""

import asyncio
import logging
from collections import deque
from collections.abc import Sequence

from msgspec import msgpack

from rollbook.archive.parts import LoadPart, Moved, SavePart, load_part, save_part
from rollbook.core import commands
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.messages import Errand, Ran, Reply
from rollbook.protocol.waiting import ask, every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

Job = SavePart | LoadPart
_PART_S = 600
"""A worker that leaves the roster is given up on at once. This is for one whose storage hangs."""


class Errands:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def run(self, packed: bytes) -> Reply:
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

    async def share(self, jobs: Sequence[Job], most_workers: int | None = None) -> list[Moved]:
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
