"""Takes tasks back to their last snapshots, if their sandboxes have died or a preemption has struck them."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

from rollbook.client import RollbookError
from rollbook.trainers.tasks import Job, Task

log = logging.getLogger(__name__)


class Rewinder:
    """It holds the saves' lock, so that a save sees a task and its rollout both before or both after."""

    def __init__(self, job: Job, lock: asyncio.Lock, on_rewound: Callable[[set[Task]], None]) -> None:
        self._job, self._lock, self._on_rewound = job, lock, on_rewound
        self._waiting: set[Task] = set()
        self._rewound: set[Task] = set()

    async def rewind(self, task: Task) -> bool:
        """False if it cannot go on. Whoever gets the lock first rewinds all that wait, as for a dead node."""
        self._waiting.add(task)
        try:
            async with self._lock:
                waiting, self._waiting = self._waiting, set()
                if rewound := await rewind_now(self._job, waiting):
                    self._rewound |= rewound
                    self._on_rewound(rewound)
            return task in self._rewound
        finally:
            self._waiting.discard(task)
            self._rewound.discard(task)


async def give_up_the_struck(job: Job, tasks: Iterable[Task]) -> None:
    """Of the agents that have met a preemption, only those go on that show that its signal has spared them.

    One in a sandbox is spared if its command runs and has had no SIGTERM. Any other is if the signal has not
    reached this process's children, which its tools would be. The rest are rewound as if their sandboxes
    had died.
    """
    count = await job.notices.passed()
    met = {task.progress.rollout: task for task in tasks if task.notices not in (None, count)}
    boxed = [await fleet.spared(met) for fleet in job.fleets.all]
    for rollout, task in met.items():
        if task.notices is not None and task.notices < count:  # Or it has begun again meanwhile.
            boxes = [each[rollout] for each in boxed if rollout in each]
            spared = all(boxes) if boxes else job.notices.reached_tools <= task.notices
            if not (spared and task.snapshot):
                task.give_up_agent()


def give_up_all_that_met_one(job: Job, tasks: Iterable[Task]) -> None:
    """Agents that have met a preemption go back to their points, spared or not, so none can be doubted."""
    for task in tasks:
        if task.point and task.notices not in (None, job.notices.count):
            task.give_up_agent()


async def doubted(job: Job, tasks: Collection[Task], *checkpoints: str) -> set[Task]:
    """The tasks whose new snapshots or outcomes in those checkpoints may be a preemption's work."""
    fresh = {task: task.cut_from for task in tasks if task.cut_from and task.cut_from[0] in checkpoints}
    if not fresh:
        return set()
    await job.notices.settle_after(*checkpoints)
    count = job.notices.count
    await give_up_the_struck(job, tasks)
    return {task for task, (_, agent, began) in fresh.items() if began < count and not task.is_playing(agent)}


async def rewind_now(job: Job, tasks: Iterable[Task]) -> set[Task]:
    """Returns those that went back to their points. Hold the saves' lock."""
    by_checkpoint, rewound = defaultdict[str, dict[str, Task]](dict), set[Task]()
    for task in tasks:
        if task.point:
            by_checkpoint[task.point.checkpoint][task.progress.rollout] = task
    for checkpoint, own in by_checkpoint.items():
        try:
            answers = await job.book.rewind({each: job.life(each) for each in own}, to=checkpoint)
        except RollbookError as error:  # They are cancelled in whichever life they turn out to have.
            log.warning("%d rollouts could not be rewound to %s. %s", len(own), checkpoint, error)
            continue
        for answer in answers:
            job.lives[answer.rollout] = answer.life
            if answer.state == "rewound":
                own[answer.rollout].go_back()
                rewound.add(own[answer.rollout])
    return rewound
