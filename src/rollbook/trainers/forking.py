"""Finds a running task's last reply, and takes a snapshot that goes with it, for forks to begin from."""

from functools import partial

from rollbook.client import RollbookError
from rollbook.trainers import rolls
from rollbook.trainers.saved import Origin, Progress
from rollbook.trainers.snapshotting import Snapshots
from rollbook.trainers.tasks import Job, Task


def unforkable(rollout: str) -> RollbookError:
    return RollbookError(f"{rollout} cannot be forked, since it has ended or gave no snapshot.")


async def origin_now(job: Job, task: Task, how: Snapshots) -> Origin:
    """A roll holds this one rollout's replies meanwhile, and is never committed. Hold the saves' lock.

    Use the origin only if `rewinding.doubted` then leaves the task out.
    """
    name, rollout, replies = job.new_name(), task.progress.rollout, list[str]()

    async def cut() -> Progress | None:
        replies[:] = [row.id async for row in job.book.calls(rollout) if row.fate == "delivered"]
        return await task.cut(name, how.limit_s)

    await task.begin()
    opened = await job.book.open(name, limit_s=rolls.ROLL_LIMIT_S, hold_limit_s=how.hold_limit_s)
    try:
        roll = await job.book.join(name, on_doubt="keep")
        progress = await rolls.together(roll, [rollout], cut, partial(how.when_for, task), how)
    finally:
        await job.book.abort(name, epoch=opened.epoch)
    fresh = progress.snapshot if progress and progress.rollout == rollout and not progress.taken_in else None
    if not (progress and fresh and await job.fleets.is_restorable(fresh.name)):
        raise unforkable(rollout)
    if not (inherited := progress.origin):
        return Origin(rollout, replies, fresh, name)
    return Origin(rollout if replies else inherited.rollout, inherited.calls + replies, fresh, name)
