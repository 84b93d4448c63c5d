"""The two ways to take a checkpoint of the ledger together with each task's progress."""

import asyncio

from rollbook.client import AsyncRollbook, TimelineEnded
from rollbook.client.records import Checkpoint
from rollbook.trainers.saved import Progress
from rollbook.trainers.tasks import SharedPause, Task

SNAPSHOT_LIMIT_S = 20.0
"""A slower snapshot is given up, so that it cannot take a pause or a hold to its limit."""
ROLL_LIMIT_S = 3600.0


class TooManyForAPause(Exception):
    """The snapshot functions that are not async need longer in all than a pause or a hold has."""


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
    book: AsyncRollbook, name: str, tasks: dict[str, Task], at_once: int
) -> dict[str, Progress]:
    timeline = await book.timeline()
    inside = {task.progress.rollout for task in tasks.values() if task.progress.outcome}
    cuts: dict[str, Progress | None] = {}
    pause = SharedPause(SNAPSHOT_LIMIT_S, at_once) if at_once > 1 else None

    async def snapshot(rollout: str) -> None:
        if task := by_rollout.get(rollout):
            cuts[rollout] = await task.cut(name, SNAPSHOT_LIMIT_S, pause)

    async with book.rolling(name, limit_s=ROLL_LIMIT_S, on_doubt="keep") as roll:
        _check(roll.opened, timeline)
        inside.update(await roll.uncut())  # One that begins later is in no part of this checkpoint.
        by_rollout = {task.progress.rollout: task for task in tasks.values()}
        await roll.each(snapshot, at_once=at_once)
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
