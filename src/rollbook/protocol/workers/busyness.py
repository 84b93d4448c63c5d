"""How much of the time a worker's loop is taken, by which `base_url` shares out new rollouts."""

import asyncio
from typing import NoReturn

from rollbook.protocol.waiting import now, until_tick
from rollbook.protocol.workers.worker import Worker

HEADER = "Rollbook-Busy"
_SAMPLE_S = 1.0
_SAMPLES = 3
"""About so many count."""


class Busyness:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self.share = 0.0

    async def run(self) -> NoReturn:
        """The last figure stands through a pause, and while there are no calls, for the next batch."""
        worker, process = self._worker, self._worker.process
        taken_s = process.cpu_s() + process.queued_s()
        while True:
            began = now()
            await asyncio.sleep(until_tick(_SAMPLE_S))
            before_s, taken_s = taken_s, process.cpu_s() + process.queued_s()
            if worker.session and worker.session.attempts and not process.view.run.pause:
                self.share += (min(1, (taken_s - before_s) / (now() - began)) - self.share) / _SAMPLES
