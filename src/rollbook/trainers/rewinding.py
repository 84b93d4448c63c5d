"""Takes the tasks whose sandboxes have died back to their last snapshots."""

import logging
from collections import defaultdict

from rollbook.client import RollbookError
from rollbook.trainers.saving import Saver
from rollbook.trainers.tasks import Job, Task

log = logging.getLogger(__name__)


class Rewinder:
    """It holds the saves' lock, so that a save sees a task and its rollout both before or both after."""

    def __init__(self, job: Job, saver: Saver) -> None:
        self._job, self._saver = job, saver
        self._waiting: set[Task] = set()
        self._rewound: set[Task] = set()

    async def rewind(self, task: Task) -> bool:
        """False if it cannot go on. Whoever gets the lock first rewinds all that wait, as for a dead node."""
        self._waiting.add(task)
        try:
            async with self._saver.lock:
                by_checkpoint = defaultdict(list)
                for each in self._waiting:
                    if each.point:
                        by_checkpoint[each.point.checkpoint].append(each)
                self._waiting.clear()
                for checkpoint, tasks in by_checkpoint.items():
                    await self._rewind(checkpoint, {each.progress.rollout: each for each in tasks})
                self._saver.hurry_if_it_lacks(self._rewound)
            return task in self._rewound
        finally:
            self._waiting.discard(task)
            self._rewound.discard(task)

    async def _rewind(self, checkpoint: str, tasks: dict[str, Task]) -> None:
        job = self._job
        try:
            answers = await job.book.rewind({each: job.life(each) for each in tasks}, to=checkpoint)
        except RollbookError as error:  # They are cancelled in whichever life they turn out to have.
            log.warning("%d rollouts could not be rewound to %s. %s", len(tasks), checkpoint, error)
            return
        for answer in answers:
            job.lives[answer.rollout] = answer.life
            if answer.state == "rewound":
                tasks[answer.rollout].go_back()
                self._rewound.add(tasks[answer.rollout])
