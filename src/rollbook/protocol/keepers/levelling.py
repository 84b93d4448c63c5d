"""A keeper with too much to do hands leads, one at a time, to voters whose keepers would have less.

Equal numbers of leads are not equal loads: hosts differ in speed, shards in traffic, and a lost rack's leads
go to whoever notices first. A follower does less for a call than a leader, so this also helps a shard that
has only two copies. The shard keeps its home, which takes the lead back once it has room again.
See journal/load-goes-where-there-is-room.md.
"""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Mapping
from statistics import fmean
from typing import NamedTuple

from rollbook.core.cluster.placement import keeper_name
from rollbook.core.commands import Done
from rollbook.core.shard.storage.takeover import Standing
from rollbook.protocol import timing
from rollbook.protocol.keepers.election import is_burdened
from rollbook.protocol.keepers.quorum import LAG_BYTES
from rollbook.protocol.keepers.replica import Replica
from rollbook.protocol.messages import Declined, Reply, Survey, TakeLead
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask, every, now, until_tick

logger = logging.getLogger(__name__)

SAMPLE_S = 1.0
LEAST_CALLS_PER_S = 20
"""A keeper whose shards have fewer is loaded by something else."""
LATE_S, _SAMPLES = 0.01, 3
"""A keeper gives nothing away unless its timers were so late on average, in so many samples in a row.
A hand-over stops its shard for a moment and takes it from its rollouts' home, so load is not enough."""
_HIGH, _MARGIN, _TIMES_LATER = 0.8, 0.15, 4
"""Its load must be above the first too. The taker must end up so much lower, and be so much prompter."""
_JAMMED_S, _LOAD_BESIDE_A_JAM = 0.05, 1.2
"""A keeper that is so late gives to a prompter one up to this load. On busy hosts, none has much less."""
_HALF_LIFE_SAMPLES = 7
"""A keeper that was late offers no room for about so long."""
_FOLLOWING = 0.4
"""What a follower spends on a call, as a share of what its leader does."""
_BLOCKED_S = 0.006
"""A timer that runs this late has found the loop unable to take up work. A virtual machine's stolen time
counts neither as running nor as waiting for a core, and shows only so."""
_AFTER_PAUSE_S, _AFTER_RESTORE_S = 2.0, 10.0
"""The waves of calls that follow these say little of a keeper's usual load."""
_LONGEST_RESTS = 32


class _Rest(NamedTuple):
    """A keeper does not take back a lead that it gave until then, and for twice as long each time.

    Unasked, it does so only once it has had room for that lead for as long, without a break.
    """

    until: float = -math.inf
    lasts_s: float = 0.0
    room_from: float = -math.inf


class Levelling:
    def __init__(self, process: Process, replicas: Mapping[int, Replica]) -> None:
        self._process, self._replicas = process, replicas
        self._load = 0.0
        """The share of the time for which its loop can take up no work, with the latest hand-overs."""
        self._taken = 0.0
        """The part of that which grows with its calls."""
        self._rising = 0.0
        """How far the last sample was above its load. Load that comes to all is not one keeper's."""
        self._delays_s = deque([0.0] * _SAMPLES, maxlen=_SAMPLES)
        self.late_s = 0.0
        """The mean delay of its timers in each of the last samples, and over a longer time."""
        self._calls_per_s: dict[int, float] = {}
        self._rests: dict[int, _Rest] = {}
        self._kept_until: dict[int, float] = {}
        """A lead that it was given is not passed on at once."""

    async def run(self) -> None:
        process, calm_from = self._process, -math.inf
        while process.quarantine_s:
            began, taken_s, arrivals = now(), self._taken_s(), self._arrivals()
            timeline = process.view.run.timeline
            delays_s = await self._time_ticks(until_tick(SAMPLE_S))
            if process.view.run.timeline != timeline:
                calm_from = now() + _AFTER_RESTORE_S
            elif process.view.run.pause:
                calm_from = max(calm_from, now() + _AFTER_PAUSE_S)
            if began < calm_from:
                continue
            took_s = now() - began
            room = max(0, 1 - (self._taken_s() - taken_s) / took_s)
            load = 1 - room * (1 - fmean(min(1, each / _BLOCKED_S) for each in delays_s))
            self._delays_s.append(delay_s := fmean(min(each, 10 * LATE_S) for each in delays_s))
            self.late_s = max(self.late_s * math.exp2(-1 / _HALF_LIFE_SAMPLES), (self.late_s + delay_s) / 2)
            self._load += (load - self._load) / 2
            self._taken += (1 - room - self._taken) / 2
            self._rising = max(0, load - self._load)
            self._calls_per_s = {
                shard: (self._calls_per_s.get(shard, 0) + (count - arrivals.get(shard, count)) / took_s) / 2
                for shard, count in self._arrivals().items()
                if count >= arrivals.get(shard, 0)
            }
            self._note_room()
            if min(load, self._load) > _HIGH and min(self._delays_s) >= LATE_S:
                await self._give_one()
            else:
                self._take_one_back()

    @property
    def jammed(self) -> bool:
        return min(self._delays_s) >= _JAMMED_S

    async def _time_ticks(self, seconds: float) -> list[float]:
        """Returns how late each was."""
        until, delays = now() + seconds - timing.HEARTBEAT / 2, list[float]()
        while not delays or now() < until:
            due = now() + until_tick(timing.HEARTBEAT)
            await asyncio.sleep(due - now())
            delays.append(max(0, now() - due - 0.001))  # Loops round timers to the millisecond.
        return delays

    def _taken_s(self) -> float:
        return self._process.cpu_s() + self._process.queued_s()

    def _arrivals(self) -> dict[int, int]:
        """A copy that is catching up folds old calls, so it has no count."""
        replicas = self._replicas.items()
        return {shard: each.log.book.summary.arrivals for shard, each in replicas if not each.unreadiness}

    def _leads(self, shard: int) -> bool:
        replica = self._replicas.get(shard)
        return bool(replica and (replica.leading or replica.is_invited))

    def _cost(self, shard: int) -> float:
        """The load that leading this shard adds to following it."""
        rates = self._calls_per_s
        work = sum(rate * (1 if self._leads(each) else _FOLLOWING) for each, rate in rates.items())
        return work and min(self._load, self._taken) * (1 - _FOLLOWING) * rates.get(shard, 0) / work

    def load_with(self, shard: int) -> float:
        """What its load would be if it took this lead too, or infinite if it would not."""
        resting = now() < self._rests.get(shard, _Rest()).until
        return math.inf if resting else self._load + self._rising + self._cost(shard)

    def _has_room_for(self, shard: int) -> bool:
        return self._load + self._rising + self._cost(shard) < _HIGH and self.late_s <= LATE_S / 2

    def _note_room(self) -> None:
        """A host's speed varies, so a moment with room does not show that the lead could stay."""
        for shard in self._process.handed_over:
            if (rest := self._rests.get(shard)) and not self._has_room_for(shard):
                self._rests[shard] = rest._replace(room_from=now())

    async def _give_one(self) -> None:
        process, led = self._process, [shard for shard in self._calls_per_s if self._leads(shard)]
        if sum(self._calls_per_s.values()) < LEAST_CALLS_PER_S:
            return
        asked = [(shard, host) for shard in led for host in self._successors(shard)]
        replies = await every(
            ask(process.network, keeper_name(host), Survey(shard), timing.SURVEY) for shard, host in asked
        )
        claimed = _LOAD_BESIDE_A_JAM + _MARGIN if self.jammed else self._load
        options = [
            (max(reply.load, self._load - self._cost(shard)), reply.load, shard, host, reply.term)
            for (shard, host), reply in zip(asked, replies, strict=True)
            if isinstance(reply, Standing)
            and reply.willing
            and reply.load < claimed - _MARGIN
            and reply.lately_late_s * _TIMES_LATER <= fmean(self._delays_s)
        ]
        if not options:
            return
        *_, shard, host, term = min(options)
        load, cost = self._load, self._cost(shard)
        was_handed_over = shard in process.handed_over
        process.handed_over.add(shard)
        reply = await ask(process.network, keeper_name(host), TakeLead(shard, term, claimed), timing.SURVEY)
        if isinstance(reply, Declined) and not was_handed_over:
            process.handed_over.discard(shard)
            return
        logger.info("This keeper is %.0f%% loaded, so %s will lead shard %d.", 100 * load, host, shard)
        self._load -= cost
        last, usual_s = self._rests.get(shard, _Rest()), process.quarantine_s
        again = now() < last.until + _LONGEST_RESTS * usual_s
        rest_s = min(2 * last.lasts_s, _LONGEST_RESTS * usual_s) if again else usual_s
        self._rests[shard] = _Rest(now() + rest_s, rest_s)

    def _successors(self, shard: int) -> list[str]:
        """Also while a copy is being filled, since a leader that is too slow to feed a copy drops it."""
        leader = self._replicas[shard].leading
        if not leader or not self._calls_per_s[shard] or now() < self._kept_until.get(shard, -math.inf):
            return []
        others = (host for host in leader.placement.voters if host != self._process.host)
        near = (host for host in others if leader.confirmed - leader.durable(host) <= LAG_BYTES)
        return [host for host in near if leader.silence(host) < timing.SURVEY]

    def take_lead(self, request: TakeLead, replica: Replica) -> Reply:
        """Several keepers may ask at once. Each lead that it accepts counts toward its load from then on."""
        process, load = self._process, self.load_with(request.shard)
        able = request.term == replica.term and not self._leads(request.shard) and not replica.unreadiness
        if not able or is_burdened(process, replica) or load >= request.load - _MARGIN:
            return Declined(replica.term)
        self._load += self._cost(request.shard)
        process.handed_over.discard(request.shard)
        self._kept_until[request.shard] = now() + process.quarantine_s
        replica.invite()
        return Done()

    def _take_one_back(self) -> None:
        """It only stops standing aside. A shard's home then takes over as it always does."""
        for shard in sorted(self._process.handed_over):
            rest = self._rests.get(shard, _Rest())
            if now() >= max(rest.until, rest.room_from + rest.lasts_s) and self._has_room_for(shard):
                self._process.handed_over.remove(shard)
                self._load += self._cost(shard)
                return
