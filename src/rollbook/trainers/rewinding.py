"""Takes the tasks whose sandboxes have died back to their last snapshots."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable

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
                self._rewound |= await rewind_now(self._job, waiting)
                self._on_rewound(self._rewound)
            return task in self._rewound
        finally:
            self._waiting.discard(task)
            self._rewound.discard(task)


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
