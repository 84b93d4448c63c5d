"""The ways to take a checkpoint of the ledger together with each task's progress."""

import asyncio
import heapq
import statistics

from rollbook.client import AsyncRollbook, TimelineEnded
from rollbook.client.records import Checkpoint
from rollbook.trainers.saved import Progress
from rollbook.trainers.tasks import SharedPause, Task

SNAPSHOT_LIMIT_S = 20.0
"""A slower snapshot is given up, so that it cannot take a pause or a hold to its limit."""
ROLL_LIMIT_S = 3600.0
ASYNC_AT_ONCE = 64
"""In a roll that takes the place of a pause."""


class TooManyForAPause(Exception):
    """The snapshot functions that are not async need longer in all than a pause or a hold has."""


class Cutter:
    """Chooses the way for each save."""

    def __init__(self, book: AsyncRollbook, tasks: dict[str, Task], at_once: int | None) -> None:
        self._book, self._tasks = book, tasks
        # Unset, all snapshots share one short pause. A roll takes any number, but the trainer waits for it.
        self._at_once = at_once
        self._blocking_s = 0.0
        """The mean of the longest that would have shared a pause or a hold, when they last went in turn."""

    async def cut(self, name: str, *, in_turn: bool = False) -> dict[str, Progress]:
        """It raises TooManyForAPause only without `in_turn`."""
        book, tasks, at_once = self._book, self._tasks, self._at_once
        taking = [task for task in tasks.values() if task.snapshot]
        together = min(len(taking), at_once or len(taking))
        if not in_turn and together * self._blocking_s <= SNAPSHOT_LIMIT_S:
            return await (rolling(book, name, tasks, at_once) if at_once else in_one_pause(book, name, tasks))
        try:
            return await rolling(book, name, tasks, at_once or ASYNC_AT_ONCE, in_turn=True)
        finally:
            longest = heapq.nlargest(together, (task.blocked_s for task in taking))
            self._blocking_s = statistics.fmean(longest or [0])


async def in_one_pause(book: AsyncRollbook, name: str, tasks: dict[str, Task]) -> dict[str, Progress]:
    timeline = await book.timeline()
    async with book.checkpoint(name, on_doubt="keep") as attempt:
        _check(attempt.prepared, timeline)
        tasks, pause = dict(tasks), SharedPause(SNAPSHOT_LIMIT_S)
        cuts = await asyncio.gather(*(task.cut(name, SNAPSHOT_LIMIT_S, pause) for task in tasks.values()))
        if pause.left_s < 0:
            raise TooManyForAPause
    return {key: cut for key, cut in zip(tasks, cuts, strict=True) if cut}


async def rolling(
    book: AsyncRollbook, name: str, tasks: dict[str, Task], at_once: int, *, in_turn: bool = False
) -> dict[str, Progress]:
    """With `in_turn`, the async snapshots go first, and then each of the others has the only hold."""
    timeline = await book.timeline()
    inside = {task.progress.rollout for task in tasks.values() if task.progress.outcome}
    cuts: dict[str, Progress | None] = {}
    pause = SharedPause(SNAPSHOT_LIMIT_S, at_once) if at_once > 1 and not in_turn else None

    async def snapshot(rollout: str) -> None:
        if task := by_rollout.get(rollout):
            cuts[rollout] = await task.cut(name, SNAPSHOT_LIMIT_S, pause)

    async with book.rolling(name, limit_s=ROLL_LIMIT_S, on_doubt="keep") as roll:
        _check(roll.opened, timeline)
        inside.update(await roll.uncut())  # One that begins later is in no part of this checkpoint.
        by_rollout = {task.progress.rollout: task for task in tasks.values()}
        if in_turn:
            together = {rollout for rollout, task in by_rollout.items() if task.snapshot_is_async}
            await roll.each(snapshot, at_once=at_once, only=together.__contains__)
        await roll.each(snapshot, at_once=1 if in_turn else at_once)
        if pause and pause.left_s < 0:
            raise TooManyForAPause

    def progress_of(task: Task) -> Progress | None:
        now = task.progress
        if now.rollout in roll.snapshots:
            return cuts.get(now.rollout)
        ended_before_its_turn = now.outcome and now.rollout in inside
        return Progress(now.digest, now.rollout, now.outcome) if ended_before_its_turn else None

    inside.difference_update(roll.without)
    return {key: progress for key, task in tasks.items() if (progress := progress_of(task))}


def _check(begun: Checkpoint, timeline: int) -> None:
    if begun.timeline != timeline:
        raise TimelineEnded(410, "timeline_ended", "Another job has restored this run.")
