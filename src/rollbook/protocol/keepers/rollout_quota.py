"""How much of the disks one rollout may take, so that it cannot fill them for the others."""

import math

from rollbook.core.cluster.space import standing_aside
from rollbook.protocol import timing
from rollbook.protocol.process import Process
from rollbook.protocol.room import gauge
from rollbook.protocol.waiting import every, now


class RolloutQuota:
    """As much as is left before one of its shard's hosts is full. It is measured only while it is wanted."""

    def __init__(self, process: Process, shard: int) -> None:
        self._process, self._shard = process, shard
        self._bytes, self._due = math.inf, -math.inf

    def __call__(self) -> float:
        if now() >= self._due:
            self._due = math.inf
            self._process.crew.spawn(self._measure())
        return self._bytes

    async def _measure(self) -> None:
        view = self._process.view
        placement = view.placements[self._shard]
        needed = [host for host in placement.voters if host != standing_aside(view.run, placement)]
        rooms = await every(gauge(self._process, host, self._shard) for host in needed)
        self._bytes = min((room.spare for room in rooms if room), default=self._bytes)
        self._due = now() + timing.SPACE / 4
