"""Takes a rolling checkpoint of the ledger together with each task's progress."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from copy import copy
from functools import partial
from typing import Any

from rollbook.client.rolling import WAIT_S, Roll
from rollbook.client.snapshots import RETRY_S
from rollbook.client.steps import When
from rollbook.trainers.rewinding import rewind_now
from rollbook.trainers.saved import Progress
from rollbook.trainers.snapshotting import (
    ASYNC_AT_ONCE,
    Decided,
    ForkedMeanwhile,
    Snapshots,
    TooManyForAPause,
    check_timeline,
)
from rollbook.trainers.tasks import Job, SharedPause, Task, forks_of

ROLL_LIMIT_S = 3600.0
LISTED_PER_REQUEST = 16
"""A request about one rollout costs about as much as so many in a listing."""
FAMILY_WAIT_S = 1.0
"""A hold of several rollouts answers when the slowest does, and only one of an agent's need be in a call."""


async def rolling(
    job: Job,
    name: str,
    tasks: dict[str, Task],
    how: Snapshots,
    at_once: int,
    decided: Decided,
    *,
    in_turn: bool = False,
    last_try: bool,
) -> dict[str, Progress]:
    """With `in_turn`, the async snapshots go first, and then each of the others has the only hold."""
    book = job.book
    timeline = await book.timeline()
    await _begin(job, tasks.values())
    inside = _with_outcomes(tasks)
    cuts: dict[str, Progress | None] = {}
    pause = SharedPause(how.limit_s, at_once) if at_once > 1 and not in_turn else None
    overtaken: set[str] = set()
    passed_over: dict[str, Task] = {}
    as_rewound: dict[str, Progress] = {}
    had_their_turn: set[str] = set()

    async def cut(task: Task) -> Progress | None:
        had_their_turn.add(rollout := task.progress.rollout)
        progress = await task.cut(name, how.limit_s, pause)
        if task.makes_forks and progress and not progress.outcome and await late_forks({rollout}, rollout):
            overtaken.add(rollout)
            return None
        return progress

    async def late_forks(sources: Collection[str], prefix: str | None = None) -> set[str]:
        """Who has forked since the roll opened. It lacks those forks, and a snapshot may know them."""
        return set(forks_of(sources, await _live(job, prefix) - inside).values())

    async def snapshot(rollout: str) -> None:
        if (task := by_rollout.get(rollout)) and rollout not in forks:
            cuts[rollout] = await cut(task)

    async def with_its_forks(rollout: str) -> None:
        async with room:
            family, take = [rollout, *forks[rollout]], partial(cut, by_rollout[rollout])
            cuts[rollout] = await together(roll, family, take, partial(when, rollout), how)

    def is_awaited(rollout: str) -> bool:
        task = None if rollout in forks else by_rollout.get(rollout)
        if task and (task.lost or (task.snapshot and how.is_overdue())):
            passed_over[rollout] = task
        return rollout not in passed_over

    async def with_last_snapshot(rollout: str) -> None:
        if not (task := passed_over[rollout]).snapshot and task.progress.rollout == rollout:
            cuts[rollout] = await cut(task)

    def when(rollout: str) -> When:
        return how.when_for(by_rollout.get(rollout))

    async with book.rolling(
        name, limit_s=ROLL_LIMIT_S, hold_limit_s=how.hold_limit_s, on_doubt="keep", wait=False
    ) as roll:
        check_timeline(roll.opened, timeline)
        inside.update(await roll.uncut())  # One that begins later is in no part of this checkpoint.
        # These ended as it opened, and only the ledger knows whether they had begun before.
        meanwhile = await roll.hold(_with_outcomes(tasks) - inside)
        inside.update(each.rollout for each in meanwhile if each.state == "ended")
        by_rollout = {task.progress.rollout: task for task in tasks.values()}
        forks = defaultdict(list)
        for fork, source in forks_of(by_rollout, inside).items():
            forks[source].append(fork)
            by_rollout[source].makes_forks = True
        room = asyncio.Semaphore(1 if in_turn else at_once)
        await _all(map(with_its_forks, forks))
        each = partial(
            roll.each, snapshot, when=lambda one: "now" if one in forks else when(one), wait_s=how.wait_s
        )
        if in_turn:
            not_blocking = {rollout for rollout, task in by_rollout.items() if task.snapshot_is_async}
            await each(at_once=at_once, only=lambda one: one in not_blocking and is_awaited(one))
        await each(at_once=1 if in_turn else at_once, only=is_awaited)
        if passed_over:  # They go back to their last snapshots, so that this checkpoint has those.
            behind = [
                task for one, task in passed_over.items() if task.point and task.progress.rollout == one
            ]
            for task in behind:
                task.give_up_agent()
            rewound = await rewind_now(job, [task for task in behind if task.lost])
            for one in await roll.release(await roll.hold(task.progress.rollout for task in rewound)):
                if one.state == "cut":
                    as_rewound[one.rollout] = copy(passed_over[one.rollout].progress)
            await roll.each(with_last_snapshot, at_once=ASYNC_AT_ONCE, only=passed_over.__contains__)
        if pause and pause.left_s < 0:
            raise TooManyForAPause
        if cuts:
            job.notices.begin_gap(name)  # No `cut` may follow this.
        # A listing for each snapshot would cost too much, so one tells which agents have begun to fork.
        unasked = {
            one for one, cut in cuts.items() if cut and not (cut.outcome or by_rollout[one].makes_forks)
        }
        for source in await late_forks(unasked) if unasked else ():
            by_rollout[source].makes_forks, cuts[source] = True, None
            overtaken.add(source)
        if overtaken and not last_try:
            raise ForkedMeanwhile
    await decided(roll)

    def progress_of(task: Task) -> Progress | None:
        now = task.progress
        if now.rollout in as_rewound:
            return as_rewound[now.rollout]
        if now.rollout in roll.snapshots or now.rollout in had_their_turn:
            return cuts.get(now.rollout)
        ended_before_its_turn = now.outcome and now.rollout in inside
        return now.with_snapshot() if ended_before_its_turn else None

    inside.difference_update(roll.without)
    return {key: progress for key, task in tasks.items() if (progress := progress_of(task))}


async def _begin(job: Job, tasks: Collection[Task]) -> None:
    """Most have made a call, and one listing tells which for less than a request about each."""
    unsure = [task for task in tasks if task.may_be_unbegun]
    live = await _live(job) if len(unsure) > 1 + len(tasks) / LISTED_PER_REQUEST else ()
    await _all(task.begin(live) for task in unsure)


async def _live(job: Job, prefix: str | None = None) -> set[str]:
    return {each.rollout async for each in job.book.rollouts(prefix=prefix, state="live")}


def _with_outcomes(tasks: dict[str, Task]) -> set[str]:
    return {task.progress.rollout for task in tasks.values() if task.progress.outcome}


async def together(
    roll: Roll,
    family: list[str],
    cut: Callable[[], Awaitable[Progress | None]],
    when: Callable[[], When],
    how: Snapshots,
) -> Progress | None:
    """An agent's one snapshot covers its forks too, so it counts only if they are all cut with it.

    The first of `family` is the agent's own rollout. A call of any of them is a safe point.
    """
    deadline = time.monotonic() + (WAIT_S if how.wait_s is None else how.wait_s)
    while True:
        holds = await roll.hold(family, when=when(), wait_s=FAMILY_WAIT_S if when() == "in_call" else None)
        held = [each for each in holds if each.state == "held"]
        if held and (others := [each.rollout for each in holds if each.state == "working"]):
            holds = [each for each in holds if each.state != "working"] + await roll.hold(others)
            held = [each for each in holds if each.state == "held"]
        over = any(each.rollout == family[0] and each.state in ("ended", "outside") for each in holds)
        if {each.state for each in holds} <= {"held", "ended"} and not over:
            progress = await cut()
            released = await roll.release(held)
            return progress if {each.state for each in released} <= {"cut", "ended"} else None
        await roll.release(held, ok=False)
        if over or time.monotonic() > deadline or how.is_overdue():
            return None
        await asyncio.sleep(RETRY_S)


async def _all(work: Iterable[Coroutine[Any, Any, None]]) -> None:
    try:
        async with asyncio.TaskGroup() as group:
            for each in work:
                group.create_task(each)
    except BaseExceptionGroup as errors:  # When the roll ends early, every request fails alike.
        raise errors.exceptions[0] from None
