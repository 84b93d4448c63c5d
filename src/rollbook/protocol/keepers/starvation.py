"""A keeper that is starved of CPU leaves its leads to keepers that are not. See journal/starved-hosts.md.

Every worker's calls wait for a slow leader, and so does each round of a checkpoint. Nothing waits for a slow
follower. A change of leader fails no call, so this needs far less evidence than a quarantine.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Mapping
from statistics import median

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.shard.storage.takeover import Standing
from rollbook.protocol import timing
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Survey
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now, until_tick

logger = logging.getLogger(__name__)

_SECONDS = 3
"""So many in a row must be late. The burst at a reopening is shorter."""
_TIMES_OTHER = 5
_RESTING = 1 / 4
"""With no leads, this share of the lateness shows that it is still starved."""
_WORKING = 0.75
"""A late keeper that runs for this share of the time has too much to do, which would only move to another."""
_LONGEST = 32
"""Times `quarantine_s`, that it must be prompt for before it leads again."""


class Starvation:
    def __init__(self, process: Process, replicas: Mapping[int, Replica]) -> None:
        self._process, self._replicas = process, replicas
        self._late_s = deque([0.0] * _SECONDS, maxlen=_SECONDS)
        """How late its timers were in each of the last seconds. The kernel may not see a VM's stolen time."""
        self._working = deque([0.0] * _SECONDS, maxlen=_SECONDS)
        self._rest_s, self._rests_until = 0.0, -math.inf

    @property
    def late_s(self) -> float:
        return median(self._late_s)

    async def run(self) -> None:
        process = self._process
        while process.quarantine_s:
            await self._time_a_second()
            resting = now() < self._rests_until
            late = min(self._late_s) > timing.HALTING * (_RESTING if resting else 1)
            starved = late and median(self._working) < _WORKING
            if not (starved or resting):
                process.starved_for = set()
                continue
            shards = list(self._replicas)
            others = dict(zip(shards, await every(map(self._promptest_other_s, shards)), strict=True))
            due = {each for each in shards if starved and self.late_s > _TIMES_OTHER * others[each]}
            if due:
                self._rest()
            spared = due | process.starved_for if now() < self._rests_until else set()
            process.starved_for = {each for each in shards if each in spared and others[each] < math.inf}

    async def _time_a_second(self) -> None:
        began, ran_s, delays = now(), self._process.all_cpu_s(), []
        while now() < began + 1:
            due = now() + until_tick(timing.HEARTBEAT)
            await asyncio.sleep(due - now())
            delays.append(now() - due)
        self._late_s.append(median(delays))
        self._working.append((self._process.all_cpu_s() - ran_s) / (now() - began))

    async def _promptest_other_s(self, shard: int) -> float:
        """Of the voters that could lead it."""
        process = self._process
        keepers = [
            keeper_name(host) for host in process.view.placements[shard].voters if host != process.host
        ]
        replies = await every(ask(process.network, each, Survey(shard), timing.PEER) for each in keepers)
        fit = (each for each in replies if isinstance(each, Standing) and each.willing and each.current)
        return min((each.late_s for each in fit), default=math.inf)

    def _rest(self) -> None:
        """With no leads it may be prompt, and starve as soon as it has them back. So each rest is doubled."""
        usual_s = self._process.quarantine_s
        if now() > self._rests_until:
            again = now() < self._rests_until + _LONGEST * usual_s
            self._rest_s = min(2 * self._rest_s, _LONGEST * usual_s) if again else usual_s
            logger.warning("This keeper is starved of CPU, and %.2f s late. Others will lead.", self.late_s)
        self._rests_until = now() + self._rest_s
