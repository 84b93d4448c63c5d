"""A trainer's work beside the timed steps: it follows the run, deletes what it has read, and saves."""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from rollbook.drill.errors import DrillError
from rollbook.drill.readings import insist
from rollbook.drill.record import Deletion, Save
from rollbook.drill.scale.readings import BulkReadings
from rollbook.drill.trainer import Trainer

SWEEP_S = 1.0


@asynccontextmanager
async def learning(trainer: Trainer, readings: BulkReadings, save_to: str | None) -> AsyncIterator[None]:
    """In one timeline. Leaving waits for a deletion or a save under way, so that the record has it."""
    learner = _Learner(trainer, readings)
    async with asyncio.TaskGroup() as tasks:
        following = tasks.create_task(learner.follow())
        tasks.create_task(learner.delete())
        if save_to:
            tasks.create_task(learner.save(save_to))
        yield
        following.cancel()
        learner.over.set()


class _Learner:
    def __init__(self, trainer: Trainer, readings: BulkReadings) -> None:
        self._trainer, self._readings, self._timeline = trainer, readings, trainer.timeline
        self._read: dict[str, Counter[str]] = {}
        """The calls that each rollout's samples train on or leave out, until it is deleted."""
        self.over = asyncio.Event()

    async def follow(self) -> None:
        async for ended in self._trainer.book.follow(timeline=self._timeline):
            if ended.rollout.startswith(f"{self._trainer.run}-"):
                trained = [span.call for each in ended.samples for span in each.spans if span.trained]
                self._read[ended.rollout] = Counter([*trained, *(each.call for each in ended.left_out)])

    async def delete(self) -> None:
        while await self._goes_on():
            if self._read:
                await self._sweep(list(self._read))

    async def _sweep(self, rollouts: list[str]) -> None:
        trainer, timeline = self._trainer, self._timeline
        settled = await self._readings.ended(timeline, rollouts)
        for rollout, rows in settled.items():
            if self._read.pop(rollout) != Counter(row.id for row in rows):
                raise DrillError(f"The samples of {rollout} do not account for each of its calls once.")
        began = time.time()
        outcomes = await insist(lambda: trainer.book.delete_rollouts(settled, timeline=timeline))
        trainer.writer.write(Deletion(timeline, began, time.time(), list(settled)))
        if kept := [each for each in outcomes if each.state == "kept"]:
            raise DrillError(f"An ended rollout was kept: {kept[0].detail}")

    async def save(self, location: str) -> None:
        """One at a time, and always the newest."""
        trainer, seen = self._trainer, len(self._trainer.committed)
        while await self._goes_on():
            if seen < (seen := len(trainer.committed)):
                name, began = trainer.committed[-1].name, time.time()
                await trainer.book.save(name, location)
                trainer.writer.write(Save(name, began, time.time()))

    async def _goes_on(self) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(SWEEP_S):
                await self.over.wait()
        return not self.over.is_set()
