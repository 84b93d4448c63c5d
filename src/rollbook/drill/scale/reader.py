"""One rank of the trainer, as a process: it follows its part of the run, checks it, and deletes it."""

import asyncio
import contextlib
import itertools
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator
from functools import partial
from hashlib import blake2b
from pathlib import Path
from typing import Any, Self

import msgspec

from rollbook.client import AsyncRollbook, EndedRollout, RollbookError
from rollbook.client.cluster import Cluster
from rollbook.client.transport import Transport
from rollbook.drill.masks import has_stubs_masks
from rollbook.drill.readings import insist
from rollbook.drill.record import Deletion, Followed, Listing, Row, Writer
from rollbook.drill.runner import REQUEST_TIMEOUT_S, first_error
from rollbook.drill.scale.plan import Plan
from rollbook.host.process import child

MODULE = "rollbook.drill.scale.reader"
JOB = "ROLLBOOK_DRILL_READER"
"""Where its arguments are. They include the token."""
SWEEP_S = 0.5
CATCH_UP_S, CATCH_UP_AFTER_FAULTS_S = 20.0, 90.0
WORKERS_ASKED = 4


class Job(msgspec.Struct):
    run: str
    rank: int
    world: int
    timeline: int
    urls: list[str]
    token: str
    ca: str | None
    directory: str
    top_k: int


@contextlib.asynccontextmanager
async def reading(
    plan: Plan, me: str, target: Cluster, timeline: int, directory: Path
) -> AsyncIterator[None]:
    """This machine's ranks, in one timeline. Leaving waits for them to catch up, or to give that up."""
    async with contextlib.AsyncExitStack() as stack:
        ranks = []
        for rank in plan.ranks_on(me):
            where = list(target.urls), target.token, target.ca, str(directory)
            job = Job(plan.run, rank, plan.readers, timeline, *where, plan.settings.profile.top_k)
            environment = os.environ | {JOB: msgspec.json.encode(job).decode()}
            command = sys.executable, "-m", MODULE
            ranks.append(await stack.enter_async_context(child(command, grace_s=0, env=environment)))
        yield
        for process in ranks:
            with contextlib.suppress(ProcessLookupError):  # The record shows that it never caught up.
                process.send_signal(signal.SIGUSR1)
        limit_s = CATCH_UP_AFTER_FAULTS_S if plan.settings.outside_faults else CATCH_UP_S
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                for process in ranks:
                    await process.wait()


class _Row(Row):
    @classmethod
    def from_json(cls, value: Any) -> Self:
        return msgspec.convert(value, cls)


class _Rank:
    def __init__(self, job: Job, writer: Writer) -> None:
        self._job, self._writer = job, writer
        first = len(job.urls) * job.rank // job.world
        target = Cluster([*job.urls[first:], *job.urls[:first]], job.token, job.ca)
        self._book = AsyncRollbook(target.urls, target.token, timeout_s=REQUEST_TIMEOUT_S, ca=target.ca)
        self._transports = itertools.cycle(Transport(target, REQUEST_TIMEOUT_S).abreast(WORKERS_ASKED))
        self._cursor: str | None = None
        self._unswept: dict[str, Counter[str]] = {}
        """The calls that each rollout's samples train on or leave out."""
        self._given: dict[str, float] = {}

    async def run(self) -> None:
        job, over = self._job, asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, over.set)
        try:
            async with asyncio.TaskGroup() as tasks:
                following = tasks.create_task(self._follow(wait=True))
                while not over.is_set():
                    await asyncio.sleep(SWEEP_S)
                    tasks.create_task(self._sweep())
                following.cancel()
                asked = time.time()
                await self._follow(wait=False)
                await self._sweep()
            self._writer.write(Followed(job.rank, job.timeline, caught_up=asked))
        except* RollbookError as errors:
            self._complain(first_error(errors))

    def _complain(self, problem: str) -> None:
        self._writer.write(Followed(self._job.rank, self._job.timeline, problem=problem))

    async def _follow(self, *, wait: bool) -> None:
        part, timeline = (self._job.rank, self._job.world), self._job.timeline

        async def go_on() -> None:
            async for ended in self._book.follow(self._cursor, part=part, timeline=timeline, wait=wait):
                self._cursor = ended.cursor
                if ended.rollout.startswith(f"{self._job.run}-"):
                    self._take(ended)

        await insist(go_on)

    def _take(self, ended: EndedRollout) -> None:
        digest = blake2b(ended.rollout.encode(), digest_size=8).digest()
        if int.from_bytes(digest) % self._job.world != self._job.rank:
            self._complain(f"It was given {ended.rollout}, which is another rank's.")
        if ended.rollout in self._given:
            self._complain(f"It was given {ended.rollout} twice.")
        if (top_k := self._job.top_k) and not all(has_stubs_masks(each, top_k) for each in ended.samples):
            self._complain(f"The sampling masks of {ended.rollout} are not those that the stub gave.")
        trained = [span.call for each in ended.samples for span in each.spans if span.trained]
        self._unswept[ended.rollout] = Counter([*trained, *(each.call for each in ended.left_out)])
        self._given[ended.rollout] = time.time()

    async def _sweep(self) -> None:
        """Sweeps overlap, so that one which waits for a dead shard holds up no later one."""
        job, (read, self._unswept) = self._job, (self._unswept, {})
        if not read:
            return
        self._writer.write(Followed(job.rank, job.timeline, {name: self._given[name] for name in read}))
        at, listed = time.time(), await asyncio.gather(*map(self._settled_rows, read))
        for (rollout, calls), rows in zip(read.items(), listed, strict=True):
            if calls != Counter(row.id for row in rows):
                self._complain(f"The samples of {rollout} do not account for each of its calls once.")
        self._writer.write(Listing("ended", job.timeline, at, [*itertools.chain(*listed)], bare=True))
        began = time.time()
        outcomes = await insist(partial(self._book.delete_rollouts, read, timeline=job.timeline))
        self._writer.write(Deletion(job.timeline, began, time.time(), list(read)))
        if kept := [each for each in outcomes if each.state == "kept"]:
            self._complain(f"An ended rollout was kept: {kept[0].detail}")

    async def _settled_rows(self, rollout: str) -> list[_Row]:
        """Once each of its calls has an outcome."""
        path = f"/v1/rollouts/{rollout}/calls?timeline={self._job.timeline}"
        while True:
            rows, _ = await insist(partial(next(self._transports).whole, path, _Row))
            if all(row.fate not in ("open", "in_doubt") for row in rows):
                return rows
            await asyncio.sleep(SWEEP_S)


if __name__ == "__main__":
    _job = msgspec.json.decode(os.environ[JOB], type=Job)
    _path = Path(_job.directory, f"clients-rank-{_job.rank}-{_job.timeline}.jsonl")
    with contextlib.closing(Writer(_path)) as _writer:
        asyncio.run(_Rank(_job, _writer).run())
