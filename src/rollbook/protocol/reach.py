"""Finding out that the other hosts cannot use this process, although it runs and they may still hear it.

Heartbeats are small, and travel on old connections that one side opened. Calls need more: each side must be
able to dial the other, and packets of the full size must get through. So twice a second a process knocks at
the port of another host's keeper, its *witness*, and has the witness knock back.

Kernels answer knocks, and only one that fails or loses a packet counts against a process. So a busy or frozen
witness, or a change of leader, proves nothing. A process that is *cut off* stands aside, which turns each of
these faults into one that the cluster already rides out. Safety rests on none of this.
"""

import asyncio
import itertools
import logging
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

from rollbook.common.racks import ENOUGH, Racks
from rollbook.core.cluster import hosts
from rollbook.core.cluster.losses import Losses
from rollbook.core.cluster.placement import host_of, keeper_name
from rollbook.core.cluster.split import Split
from rollbook.protocol import timing
from rollbook.protocol.messages import CallBack, CalledBack
from rollbook.protocol.ports import PASSED, Network, Obstacle, Unreachable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import Crew, ask, now, until_tick

logger = logging.getLogger(__name__)

_WITNESSES = 2
"""One may be the host that is at fault."""
_FAILURES = 5
"""Enough that a link which only loses some packets is not taken for a cut one. `Losses` judges that."""
_STEADY = 3
"""How many rounds in a row must succeed, with one witness, before a process that was cut off returns."""

# These count ticks of `timing.PING` since a knock last got through, so that a late process blames nobody.
_USUAL_TICKS = 2
_STRUGGLING_TICKS = 5
_CUT_OFF_TICKS = 7
_JAMMED_TICKS = 80
"""In place of that while every host loses packets. A full queue can drop all knocks for several seconds."""

_OUTWARD: dict[Obstacle, str] = {
    "refused": "the other hosts' keepers refuse its connections",
    "silent": "it cannot connect to the other hosts",
    "large": "large packets from it to the other hosts are dropped",
}
_INWARD: dict[Obstacle, str] = {
    "refused": "connections to its peer port from the other hosts are refused",
    "silent": "the other hosts cannot connect to its peer port",
    "large": "large packets to it from the other hosts are dropped",
}
_LOSSY = "many packets between it and the other hosts are lost"


@dataclass
class _Direction:
    words: dict[Obstacle, str]
    ticks: int = _USUAL_TICKS
    failures: list[str] = field(default_factory=list)
    """The witness of each knock that has failed since. A new list starts with each success."""

    def clear(self) -> None:
        self.ticks, self.failures = 0, []


class Reach:
    def __init__(self, name: str, network: Network, view: View, random: Random, crew: Crew) -> None:
        self._name = name
        self._network = network
        self._view = view
        self._random = random
        self._crew = crew
        self.problem: str | None = None
        """Why it is cut off, if it is."""
        self.obstacle: Obstacle | None = None
        self.proven = False
        """A round has succeeded since it started, and it is not cut off."""
        self.listeners: list[Callable[[], None]] = []
        self._outward, self._inward = _Direction(_OUTWARD), _Direction(_INWARD)
        self._witnesses: list[str] = []
        self._chosen_among: object = None
        self._refused_since = 0
        """The run's serial when the other racks began to refuse its knocks, if they do."""
        self._split = Split(name)
        self._losses = Losses()
        self._streaks: Counter[str] = Counter()
        self._reports: dict[str, tuple[float, str]] = {}

    @property
    def lonely(self) -> bool:
        """Its own knocks are failing, as they also would if every other host were down."""
        return self._outward.ticks >= _STRUGGLING_TICKS

    @property
    def hopeless(self) -> bool:
        """It is cut off, and not on its way back."""
        return bool(self.problem) and not self._streaks.total()

    @property
    def _lossy(self) -> bool:
        return self._losses.with_all(self._witnesses[:_WITNESSES])

    @property
    def may_be_overloaded(self) -> bool:
        """It stands aside amid lost packets. If its own traffic caused that, it will seem sound once idle."""
        return bool(self.problem) and self._lossy

    def is_witness(self, keeper: str) -> bool:
        """Whether it can tell that a fault is not this process's. One in its rack may be cut off with it."""
        return keeper in self._witnesses

    async def run(self) -> None:
        for turn in itertools.count():
            await self._view.changed.until(self._choose_witnesses)
            self._outward.ticks += 1
            self._inward.ticks += 1
            usual, others = self._witnesses[:_WITNESSES], self._witnesses[_WITNESSES:]
            ticks = max(self._outward.ticks, self._inward.ticks)
            if ticks > _USUAL_TICKS or not self.proven or self._losses.with_any(usual):
                for witness in usual:
                    self._crew.spawn(self._round(witness))
            elif ticks == _USUAL_TICKS:
                self._crew.spawn(self._round(usual[turn // _USUAL_TICKS % len(usual)]))
            # Both may be down, with many other hosts running. And in a split, each side has to be counted.
            if self._outward.ticks > _USUAL_TICKS + 1 or self._split.is_suspected(self._view.run):
                for witness in self._random.sample(others, min(_WITNESSES, len(others))):
                    self._crew.spawn(self._knock(witness))
            await asyncio.sleep(until_tick(timing.PING))

    def _choose_witnesses(self) -> list[str]:
        """At first, the hosts before this one, whose keepers would evict its workers.

        A rack that can serve no shard by itself may be cut off as one. So its hosts are witnesses for it only
        while the other racks seem to be down: they refuse connections, and no worker of theirs joins.
        Nor are the hosts on its own side of a split witnesses, if that side is the smaller.
        """
        run, here = self._view.run, host_of(self._name)
        if hosts.stands_alone(run, self._view.placements, here):
            self._chosen_among, self._witnesses = None, [keeper_name(here)]
            return self._witnesses
        since = self._refused_since
        alone = since and not any(n > since and self._is_abroad(each) for each, n in run.roster.items())
        alone = alone or bool(run.racks and self._serves_a_shard())
        larger = self._split.larger_side(run)
        if (among := (run.hosts, run.racks, run.draining, bool(alone), larger)) != self._chosen_among:
            self._chosen_among = among
            racks = Racks(run.hosts, run.racks)
            ring = racks.mixed(reversed(racks.after(here) or run.hosts))
            if larger:
                ring = [host for host in ring if host in larger]
            elif len(hosts.racks(run).groups) >= ENOUGH and not alone:
                ring = list(filter(self._is_abroad, ring))
                self._split.keep_only(ring)
            # Many hosts may have been added that do not run yet, or be about to stop.
            holders = {host for each in self._view.placements for host in each.voters}
            ring.sort(key=lambda host: host in run.draining or host not in holders)
            self._witnesses = [keeper_name(host) for host in ring if here in run.hosts]
        return self._witnesses

    def _serves_a_shard(self) -> bool:
        """Whether this rack could by itself."""
        run = self._view.run
        own = run.racks.get(host_of(self._name))
        mates = {host for host, rack in run.racks.items() if rack == own}
        return any(len(mates.intersection(placement.voters)) > 1 for placement in self._view.placements)

    def _is_abroad(self, process: str) -> bool:
        racks = self._view.run.racks
        return not (own := racks.get(host_of(self._name))) or racks.get(host_of(process)) != own

    async def _round(self, witness: str) -> None:
        failures, knock = self._inward.failures, self._crew.spawn(self._knock(witness))
        request = CallBack(self._name, self.problem)
        answer = await ask(self._network, witness, request, timing.KNOCK + timing.PEER)
        if not isinstance(answer, CalledBack):
            del self._streaks[witness]
            self._witnesses.sort(key=lambda each: each == witness)
            return
        if answer.lonely:
            # The fault is not this host's alone. If every host stood aside, nothing would be served.
            self._outward.failures, self._inward.failures = [], []
        else:
            self._note(self._inward, failures, witness, answer.obstacle)
        if answer.lonely or self._is_sound(witness, await knock, answer):
            self._streaks[witness] += 1
            if not self.proven and (not self.problem or self._streaks[witness] >= _STEADY):
                self._decide(None, None)
        else:
            del self._streaks[witness]

    def _is_sound(self, witness: str, outward: Obstacle | None, answer: CalledBack) -> bool:
        """Whether both knocks of a round got through, and this host is not losing many packets."""
        both = outward, answer.obstacle
        if not all(obstacle in PASSED for obstacle in both):
            self._losses.note_failure(witness)
            return False
        self._losses.note(
            witness, self._witnesses[:_WITNESSES], lost="resent" in both, witness_is_lossy=answer.lossy
        )
        if not self.problem and self._losses.are_own:
            self._streaks.clear()
            self._decide(_LOSSY, "large")
        return self.problem != _LOSSY or self._losses.is_cleared_by(witness)

    async def _knock(self, witness: str) -> Obstacle | None:
        failures = self._outward.failures
        try:
            obstacle = await self._network.knock(witness)
        except Unreachable:
            return "silent"
        self._split.note_knock(host_of(witness), self._view.run, silent=obstacle == "silent")
        if self._view.run.racks and self._is_abroad(witness):
            if obstacle in PASSED:
                self._refused_since = 0
            elif obstacle == "refused" and self._outward.ticks > _USUAL_TICKS + 1:
                self._refused_since = self._refused_since or self._view.run.serial
        # With no second keeper to try, a refusal is most likely a restart, and calls should wait for it.
        if obstacle != "refused" or len(self._witnesses) >= _WITNESSES:
            self._note(self._outward, failures, witness, obstacle)
        return obstacle

    def _note(self, way: _Direction, failures: list[str], witness: str, obstacle: Obstacle | None) -> None:
        """`failures` is the list that `way` had when the knock began."""
        if not obstacle or obstacle in PASSED:
            way.clear()
        elif failures is way.failures and not self.problem:
            failures.append(witness)
            agreed = len(set(failures)) >= min(_WITNESSES, len(self._witnesses))
            patience = _JAMMED_TICKS if self._losses.are_shared else _CUT_OFF_TICKS
            if agreed and len(failures) >= _FAILURES and way.ticks >= patience:
                self._streaks.clear()
                self._decide(way.words[obstacle], obstacle)

    def _decide(self, problem: str | None, obstacle: Obstacle | None) -> None:
        if problem:
            logger.warning("This process is cut off, and stands aside: %s.", problem)
        elif self.problem:
            logger.info("This process is no longer cut off.")
        self.problem, self.obstacle, self.proven = problem, obstacle, not problem
        for listener in self.listeners:
            listener()
        self._view.changed.fire()

    # As a witness

    async def call_back(self, request: CallBack) -> CalledBack | None:
        """None if this host could not knock at all."""
        if request.problem:
            self._reports[request.process] = now(), request.problem
        try:
            obstacle = await self._network.knock(request.process)
        except Unreachable:
            return None
        return CalledBack(obstacle, self.lonely, self._lossy)

    def cut_off(self) -> dict[str, str]:
        """This process if it is cut off, and those that have just told it that they are, with the reasons."""
        known = {name: why for name, (at, why) in self._reports.items() if now() - at < timing.PEER}
        return known | ({self._name: self.problem} if self.problem else {})
