"""One task's life: its tries, each a rollout of its own, until one has an outcome."""

import asyncio
import logging
from dataclasses import dataclass
from typing import Any
from uuid import uuid4

import msgspec

from rollbook.client import AsyncRollbook
from rollbook.trainers import saved
from rollbook.trainers.episode import Agent, AgentFailed, Episode, Outcome, Result
from rollbook.trainers.saved import Progress

log = logging.getLogger(__name__)

REQUESTS_AT_ONCE = 32
"""A batch may end all at once, and each request to the cluster takes a descriptor."""


@dataclass
class Job:
    """What the tasks of one training job share."""

    book: AsyncRollbook
    agent: Agent
    tries: int
    prefix: str
    """Of its rollouts and checkpoints. It touches no others."""
    requests: asyncio.Semaphore

    def new_name(self) -> str:
        return f"{self.prefix}{uuid4().hex[:16]}"


class Task:
    def __init__(self, job: Job, progress: Progress) -> None:
        self._job = job
        self.progress = progress
        self._episode: Episode | None = None
        self.running: asyncio.Task[Result] | None = None
        """None if it was restored, and the trainer has yet to ask for it."""
        self.ended = False

    async def run(self, task: bytes, sampling: dict[str, Any]) -> Result:
        job, failures = self._job, 0
        while self.progress.outcome is None:
            try:
                self.progress.outcome = await self._try(task, sampling)
            except Exception as error:
                failures += 1
                failed = self.progress.rollout
                self.progress = Progress(self.progress.digest, job.new_name())
                async with job.requests:
                    await job.book.cancel(failed)
                if failures >= job.tries:
                    raise AgentFailed(f"Try {failures}, {failed}, failed too: {error!r}") from error
                log.warning("The agent of %s failed, so its task starts again.", failed, exc_info=True)
        rollout, outcome = self.progress.rollout, self.progress.outcome
        async with job.requests:  # A restore undoes an ending in the pause, and a repeat does no harm.
            await job.book.finish(rollout, last_call=outcome.last_call, metadata={"reward": outcome.reward})
            self.ended = True
            return Result(rollout, outcome.reward, await job.book.samples(rollout))

    async def _try(self, task: bytes, sampling: dict[str, Any]) -> Outcome:
        book, rollout = self._job.book, self.progress.rollout
        url = book.base_url(rollout, timeline=await book.timeline())
        restored = msgspec.json.decode(saved.as_json(self.progress.snapshot))
        self._episode = Episode(
            rollout, msgspec.json.decode(task), url, book.key(rollout), sampling, restored
        )
        self.progress.snapshot = None  # From here on it falls behind the ledger.
        try:
            outcome = await self._job.agent(self._episode)
        finally:
            self._episode = None
        if not isinstance(outcome, Outcome):
            raise TypeError(f"An agent must return an Outcome, not {outcome!r}.")
        return Outcome(None if outcome.reward is None else float(outcome.reward), outcome.last_call)

    async def cut(self, checkpoint: str, limit_s: float) -> Progress | None:
        """Call it while the rollout can get no reply. None if it could not go on from this checkpoint."""
        progress, episode = self.progress, self._episode
        snapshot = progress.snapshot
        if episode and episode.snapshot:
            try:
                async with asyncio.timeout(limit_s):
                    snapshot = msgspec.json.decode(saved.as_json(await episode.snapshot(checkpoint)))
            except Exception:
                log.warning("There is no snapshot of %s in %s.", episode.rollout, checkpoint, exc_info=True)
        if progress is not self.progress:  # That try has failed meanwhile.
            return None
        if progress.outcome:
            return Progress(progress.digest, progress.rollout, progress.outcome)
        return None if snapshot is None else Progress(progress.digest, progress.rollout, snapshot=snapshot)
