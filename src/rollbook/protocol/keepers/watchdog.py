"""Noticing lost workers. A wrong suspicion costs a checkpoint and some retries, never a right answer."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress
from itertools import compress, takewhile
from typing import Literal

from rollbook.common.racks import Racks
from rollbook.core.call import Incarnation
from rollbook.core.cluster import quarantine
from rollbook.core.cluster.hosts import stands_alone
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import Change, Run
from rollbook.protocol import timing
from rollbook.protocol.keepers.warden import Warden
from rollbook.protocol.messages import Alive, Ping, Relay
from rollbook.protocol.ports import ControlUnavailable, Unreachable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import ask, every, now, until_tick, within

logger = logging.getLogger(__name__)

_Sign = Literal["alive", "refused", "cut off"] | None

_NEIGHBOURS = 2
_AT_FULL_RATE = 48
"""With more workers than this to watch, those of other hosts are asked less often while they answer."""


class _Contact:
    """Whether this keeper can reach the control store. If not, it may be on the smaller side of a split."""

    def __init__(self, process: Process) -> None:
        self._process = process
        self._asked_at, self._regained_at = math.inf, -math.inf

    def has_lasted(self, since: float) -> bool:
        """Whether no read has been late since that time. It begins another read, unless one is under way."""
        if self._asked_at == math.inf:
            self._asked_at = now()
            self._process.crew.spawn(self._read())
        return self._regained_at < since and now() - self._asked_at < timing.PEER

    async def _read(self) -> None:
        while True:
            with suppress(ControlUnavailable):
                await self._process.view.read()
                break
        if now() - self._asked_at >= timing.PEER:
            self._regained_at = now()
        self._asked_at = math.inf


class Watchdog:
    """A keeper watches the workers of its own host and of the next two hosts that have any.

    It watches those after them too while they are all in one other rack, whose own keepers may die with it.
    """

    def __init__(self, process: Process) -> None:
        self._process = process
        self._watched: set[Incarnation] = set()
        self._warden = Warden(process)
        self._watching: set[Incarnation] = set()
        """Those that have a task. It may outlast a short absence from `_watched`."""
        self._answered: set[Incarnation] = set()
        """Those that have answered a ping since they were last judged. That voids an unwritten verdict."""
        self._contact = _Contact(process)
        self._serial = self._first_serial = 0
        """The latest and the first version of the run's record that this keeper has seen."""
        self._members: object = None
        self._lost: dict[Incarnation, Callable[[Run], Change | None]] = {}
        self._writing = asyncio.Lock()
        self._trouble = Trouble(logger, "Evicting a lost worker")

    def observe(self) -> None:
        run = self._process.view.run
        if run.serial == self._serial:
            return
        self._serial, self._first_serial = run.serial, self._first_serial or run.serial
        self._warden.observe()
        if (members := (run.hosts, run.racks, run.roster)) == self._members:
            return
        self._members = members
        hosts = [self._process.host, *self._neighbours()]
        due = [Incarnation(*entry) for entry in run.roster.items() if host_of(entry[0]) in hosts]
        self._watched = set(due)
        for incarnation in due:
            if incarnation not in self._watching:
                self._watching.add(incarnation)
                self._process.crew.spawn(self._watch(incarnation))

    def _neighbours(self) -> list[str]:
        run, here = self._process.view.run, self._process.host
        racks, running = Racks(run.hosts, run.racks), {host_of(worker) for worker in run.roster}
        ring = [host for host in racks.after(here) if host in running]
        alike = takewhile(lambda host: racks.of(host) == racks.of(ring[0]) != racks.of(here), ring)
        return ring[: max(_NEIGHBOURS, len(list(alike)))]

    async def _watch(self, target: Incarnation) -> None:
        # One that has joined in this keeper's time has run since any power cut, if only to ask for its place.
        misses, since, known = 0, 0.0, target.number > self._first_serial
        pings: list[asyncio.Task[_Sign]] = []
        while target in self._watched:
            asked = now()
            pings.append(self._process.crew.spawn(self._ping(target)))
            await asyncio.wait(pings[-1:], timeout=timing.PING_REPLY)
            # A busy worker answers late, and an answer to any ping shows that it lives.
            signs = [ping.result() for ping in pings if ping.done()]
            pings, refused = [ping for ping in pings if not ping.done()], "refused" in signs
            self._answered.discard(target)
            misses = 0 if "alive" in signs else misses + 1
            known |= not misses
            own = host_of(target.worker) == self._process.host
            since = asked if misses == 1 else since
            # A worker that has just joined misses a ping too, which is worth no read of the store.
            unheard = misses and not any(signs) and now() - since > timing.PING_REPLY / 2
            in_contact = own or not unheard or self._contact.has_lasted(since)
            if (self._process.reach.problem or not in_contact) and not own and not refused:
                # The silence may be this keeper's, so it counts from its return.
                misses = min(misses, 1)
            if not refused:
                self._warden.note(target.worker, now() - asked)
            since = asked if misses == 1 else since
            # Counting misses as well as time keeps a freeze of this process from being blamed on the worker.
            silent = misses >= 3 and now() - since >= timing.WORKER_SILENCE
            if "cut off" in signs:
                # It gets a moment to settle its sends. If all other keepers are down, it is not to blame.
                if misses >= 3 and not self._process.reach.lonely:
                    await self._evict(target, "was cut off", known=known)
            elif (silent or (refused and misses >= 2)) and await self._others_agree(target):
                await self._evict(target, "died" if refused else "went silent", known=known)
            period_s = timing.PING * (1 if own else max(1, len(self._watched) / _AT_FULL_RATE))
            await asyncio.sleep(timing.PING if misses else until_tick(period_s))
        self._watching.remove(target)
        self._answered.discard(target)

    async def _ping(self, target: Incarnation) -> _Sign:
        try:
            reply = await within(2 * timing.WORKER_SILENCE, self._process.network.call(target.worker, Ping()))
        except Unreachable as error:
            return "refused" if error.refused else None
        if reply == Alive(target.number, cut_off=True):
            return "cut off"
        if reply != Alive(target.number):
            return None
        if target in self._watching:
            self._answered.add(target)
        return "alive"

    async def _others_agree(self, target: Incarnation) -> bool:
        """Keeps a keeper that is itself cut off from evicting workers that the others can reach."""
        process = self._process
        if host_of(target.worker) == process.host:
            return True
        if stands_alone(process.view.run, process.view.placements, process.host):
            return True
        if process.reach.problem and process.reach.lonely:  # Only its own rack would answer.
            return False
        witnesses = process.routes.third_keepers(target.worker)
        ping = Relay(target.worker, Ping(), timing.PING_REPLY / 2)
        replies = await every(ask(process.network, witness, ping, timing.PING_REPLY) for witness in witnesses)
        answered = compress(witnesses, replies)
        return any(map(process.reach.is_witness, answered)) and Alive(target.number) not in replies

    async def _evict(self, target: Incarnation, how: str, *, known: bool) -> None:
        """One that this keeper has not `known` alive may have been lost with everybody, and is not blamed."""
        view, at, base_s = self._process.view, self._process.unix_time(), self._process.quarantine_s * known
        self._lost[target] = lambda run: quarantine.evict(run, target, how, at, base_s)
        async with self._writing:
            if view.run.enrols(target) and not view.problem and not view.doubt:
                with self._trouble.catching(ControlUnavailable):
                    await view.update(self._evict_all)
            del self._lost[target]
        if not view.run.enrols(target):
            logger.warning("Worker %s %s, and no longer counts.", target.worker, how)
            if case := view.run.keeps_out(target.worker):
                logger.warning("Worker %s is quarantined: %s.", target.worker, case.detail)

    def _evict_all(self, run: Run, _: object) -> Change | None:
        """In one write, since a rack's workers go together and all contend for one record."""
        changed, decided = None, None
        for target, evict in self._lost.items():
            if target not in self._answered and (change := evict(changed or run)):
                changed, decided = change.run, decided or change.decided
        return Change(changed, decided) if changed else None
