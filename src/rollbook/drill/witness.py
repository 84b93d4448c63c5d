"""Puts faults from outside in the record, so that the checks excuse only those workers and those times."""

import errno
import os
import re
import time
from collections.abc import Callable

from rollbook.client.cluster import Cluster
from rollbook.drill.record import Fault, Writer
from rollbook.drill.traffic.lookout import Lookout

KEEN = 3
"""The haste at which it notices every silence that is long enough for the cluster to fence a worker."""
_PID = re.compile(rb'"pid": ?(\d+)')


class Witness:
    """It sees a worker that is silent, refuses connections, or is another process than it was."""

    def __init__(self, target: Cluster, writer: Writer, say: Callable[[str], None], haste: float = 1) -> None:
        self._lookout = Lookout(list(target.urls), target.ca, self._lost, self._back, haste)
        self._writer, self._say = writer, say
        self._since: dict[str, float] = {}
        self._dead: set[str] = set()
        self._seen: dict[str, tuple[list[bytes], float]] = {}
        """Each worker's process id, and when it last answered."""

    async def watch(self) -> None:
        try:
            await self._lookout.watch()
        finally:
            for worker in list(self._since):
                self._end_outage(worker)

    def _lost(self, worker: str, error: str | None) -> None:
        if worker not in self._since:
            self._since[worker] = self._lookout.heard[worker]
            self._say(f"{worker} does not answer")
        if error == os.strerror(errno.ECONNREFUSED) and worker not in self._dead:
            self._dead.add(worker)
            self._writer.write(Fault("died", self._since[worker], time.time(), killed=[worker]))

    def _back(self, worker: str) -> None:
        pid, now = _PID.findall(self._lookout.said[worker]), time.time()
        before, then = self._seen.get(worker, (pid, now))
        self._seen[worker] = pid, now
        if pid != before and worker not in self._dead:
            self._writer.write(Fault("was restarted", then, now, killed=[worker]))
            self._say(f"{worker} was restarted")
        if worker in self._since:
            self._end_outage(worker)
            self._say(f"{worker} answers again")

    def _end_outage(self, worker: str) -> None:
        self._dead.discard(worker)
        self._writer.write(Fault("did not answer", self._since.pop(worker), time.time(), frozen=[worker]))
