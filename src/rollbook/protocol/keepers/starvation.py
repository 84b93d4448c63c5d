"""A keeper that is starved of CPU leaves its leads to keepers that are not. See journal/starved-hosts.md.

Every worker's calls wait for a slow leader, and so does each round of a checkpoint. Nothing waits for a slow
follower, if two other voters are prompt. Without those, a change of leader would only add an outage.
A keeper whose link has overflowed rests likewise, since it too seems sound for as long as it leads nothing.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Mapping
from itertools import compress
from statistics import median

from rollbook.core.cluster.placement import COPIES, keeper_name
from rollbook.core.shard.storage.takeover import Standing
from rollbook.protocol import timing
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Survey
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now, until_tick

logger = logging.getLogger(__name__)

_SECONDS = 3
"""So many in a row must be late. The burst at a reopening is shorter."""
_TIMES_OTHERS = 5
_STARVED_S = timing.LATE / 2
"""Keepers on shared cores are often 20 to 40 ms late for a few seconds."""
_STILL_STARVED_S = timing.HALTING / 4
"""For one that has given up its leads."""
_WORKING = 0.75
"""A late keeper that runs for this share of the time has too much to do, which would only move to another."""
_SLOW, _MANY_ROLLOUTS = 0.5, 200
"""A restore's first calls are over before lateness can show. So a keeper with under this part of the other
voters' speed leaves its shards at once, if they have so many rollouts."""
_FIRST, _LONGEST = 4, 32
"""Times `quarantine_s`, that it must be prompt for before it leads again."""


class Starvation:
    def __init__(self, process: Process, replicas: Mapping[int, Replica]) -> None:
        self._process, self._replicas = process, replicas
        self._late_s = deque([0.0] * _SECONDS, maxlen=_SECONDS)
        """How late its timers were in each of the last seconds. The kernel may not see a VM's stolen time."""
        self._working = deque([0.0] * _SECONDS, maxlen=_SECONDS)
        self._rest_s, self._rests_until = 0.0, -math.inf
        process.reach.listeners.append(self._note_reach)

    def _note_reach(self) -> None:
        if self._process.quarantine_s and self._process.reach.may_be_overloaded:
            self._rest("This keeper's link loses packets, and may be too slow for its leads.")

    @property
    def late_s(self) -> float:
        return median(self._late_s)

    async def run(self) -> None:
        process, restored_at = self._process, -math.inf
        while process.quarantine_s:
            timeline = process.view.run.timeline
            await self._time_a_second()
            if 0 < timeline < process.view.run.timeline:
                restored_at = now()
            if self._rests_until < now() < restored_at + _SECONDS:
                await self._rest_if_slow()
            resting = now() < self._rests_until
            if resting:
                late = min(self._late_s) > _STILL_STARVED_S
            else:
                late = min(self._late_s) > timing.HALTING and self.late_s > _STARVED_S
            starved = late and median(self._working) < _WORKING
            if starved or resting or process.starved_for:
                shards = list(self._replicas)
                left = await every(self._leaves(shard, starved=starved) for shard in shards)
                process.starved_for = set(compress(shards, left))

    async def _rest_if_slow(self) -> None:
        led = [each for each in self._replicas.values() if each.leading]
        if sum(len(each.log.book.present.unended) for each in led) < _MANY_ROLLOUTS:
            return
        voters, speed = await every(self._others(each.shard) for each in led), self._process.speed()
        if any(sum(speed < _SLOW * each.speed for each in others) == COPIES - 1 for others in voters):
            self._rest(f"This keeper gets {speed:.0%} of the CPU that it wants, and the run was restored.")

    async def _leaves(self, shard: int, *, starved: bool) -> bool:
        """Whether another should lead it. While it lacks a copy, the lead stays wherever it is."""
        others = [each.late_s for each in await self._others(shard)]
        process, placement = self._process, self._process.view.placements[shard]
        sound = len(others) == COPIES - 1 and not placement.learner
        if starved and sound and self.late_s > _TIMES_OTHERS * max(others):
            self._rest(f"This keeper is starved of CPU, and {self.late_s:.2f} s late.")
            return True
        if sound and now() < self._rests_until:  # It may have taken the lead so that a copy could move.
            return True
        # A leader whose copy is leaving waits for the shard's home to take over.
        has_left = shard in process.starved_for and placement.leader not in (process.host, placement.leaving)
        return has_left and bool(others) and (now() < self._rests_until or not sound)

    async def _time_a_second(self) -> None:
        began, ran_s, delays = now(), self._process.all_cpu_s(), []
        while now() < began + 1:
            due = now() + until_tick(timing.HEARTBEAT)
            await asyncio.sleep(due - now())
            delays.append(now() - due)
        self._late_s.append(median(delays))
        self._working.append((self._process.all_cpu_s() - ran_s) / (now() - began))

    async def _others(self, shard: int) -> list[Standing]:
        """The voters that could lead it."""
        process = self._process
        keepers = [
            keeper_name(host) for host in process.view.placements[shard].voters if host != process.host
        ]
        replies = await every(ask(process.network, each, Survey(shard), timing.PEER) for each in keepers)
        return [each for each in replies if isinstance(each, Standing) and each.willing and each.current]

    def _rest(self, why: str) -> None:
        """With no leads it may be prompt, and starve as soon as it has them back. So each rest is doubled."""
        usual_s = self._process.quarantine_s
        if now() > self._rests_until:
            again = now() < self._rests_until + _LONGEST * usual_s
            self._rest_s = min(2 * self._rest_s, _LONGEST * usual_s) if again else _FIRST * usual_s
            logger.warning("%s Others will lead.", why)
        self._rests_until = now() + self._rest_s
