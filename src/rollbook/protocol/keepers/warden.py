"""Putting slow workers in quarantine, seeing quarantined ones out of the roster, and letting them back.

Two neighbours' keepers do this for each host, and either is enough. See journal/quarantine.md.
"""

import asyncio
import logging
from collections.abc import Callable
from functools import partial
from statistics import fmean, median

from rollbook.core.call import Incarnation
from rollbook.core.cluster import quarantine
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import Change, Quarantine, Run
from rollbook.protocol import timing
from rollbook.protocol.keepers.examination import examine
from rollbook.protocol.messages import Look, Observe, Vitals
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import ask, now

logger = logging.getLogger(__name__)

_WARDENS = 2
_WEIGHT = 1 / 8
"""Of the latest ping, in a worker's smoothed delay."""
_ROUNDS = 3
"""How many examinations in a row must agree, so that one stall or one burst decides nothing."""
_HEARD_ROUNDS = 2
"""Rounds with no answer count too, but so many must follow them. A freeze that ends shows in only one."""
_LEAST_TOTAL, _MOST_ROUNDS = 6, 8
"""Their delays must add up to the first times `timing.LATE`, so a worker near that bar is watched for longer.
One below it costs a checkpoint a few tenths of a second, which is less than its agents' retries would."""
_AFFORDABLE, _OVERLOADED = 0.8, 0.95
"""Of a core: nobody is taken out if the rest would want more, and all come back if they want the second."""


class Warden:
    def __init__(self, process: Process) -> None:
        self._process = process
        self._delays: dict[str, float] = {}
        self._noted_at: dict[str, float] = {}
        self._trying: set[str] = set()
        self._minding: set[str] = set()
        self._ushering: set[Incarnation] = set()
        self._trouble = Trouble(logger, "Changing a quarantine")

    def _is_ours(self, host: str) -> bool:
        """A host is judged from outside, unless no other has a worker that serves."""
        run, own = self._process.view.run, self._process.host
        if host not in run.hosts:
            return False
        at, sound = run.hosts.index(host), set(map(host_of, quarantine.serving(run)))
        before = [each for each in reversed(run.hosts[at + 1 :] + run.hosts[:at]) if each in sound]
        return own in (before[:_WARDENS] or [host])

    def observe(self) -> None:
        run, crew = self._process.view.run, self._process.crew
        for host in dict.fromkeys(map(host_of, run.quarantined)):
            if self._is_ours(host):
                if host not in self._minding and self._cases(host):
                    self._minding.add(host)
                    crew.spawn(self._mind(host))
                for worker, number in run.roster.items():
                    member = Incarnation(worker, number)
                    if host_of(worker) == host and run.keeps_out(worker) and member not in self._ushering:
                        self._ushering.add(member)
                        crew.spawn(self._see_out(member))

    async def _change(self, decide: Callable[[Run], Change | None]) -> bool:
        """Returns whether it was due, and is made."""
        view = self._process.view
        if decide(view.run) and not view.problem and not view.doubt:
            with self._trouble.catching(ControlUnavailable):
                await view.update(lambda run, _: decide(run))
                return True
        return False

    # Going in

    def note(self, worker: str, delay_s: float) -> None:
        """The watchdog's pings raise the suspicion, so a sound cluster sends nothing more."""
        before = self._delays.get(worker, 0)
        self._delays[worker] = smoothed_s = before + _WEIGHT * (delay_s - before)
        self._noted_at[worker] = now()
        if smoothed_s < timing.HALTING or not self._process.quarantine_s:
            return
        host = host_of(worker)
        due = host not in self._trying and self._stands_out(worker) and before > 2 * self._quickest_s()
        if due and (host != self._process.host or self._is_ours(host)):
            self._trying.add(host)
            self._process.crew.spawn(self._try(host))

    def _stands_out(self, worker: str) -> bool:
        """On busy hosts every ping is a little late, and examining them all would only add to that."""
        others = [delay_s for each, delay_s in self._delays.items() if host_of(each) != host_of(worker)]
        return self._delays[worker] > min(timing.LATE / 2, 2 * median(others or [0]))

    def _quickest_s(self) -> float:
        """The delay that all its pings share, which is this keeper's own if it is overloaded.

        Examinations would then find nothing, and take the time that its calls need. A worker is compared as
        of its last ping but one, since the others' latest may not be noted yet.
        """
        since = now() - timing.WORKER_SILENCE
        return min(self._delays[each] for each, at in self._noted_at.items() if at > since)

    async def _try(self, host: str) -> None:
        process, heard = self._process, 0
        suspects = [worker for worker in quarantine.serving(process.view.run) if host_of(worker) == host]
        delays: dict[str, list[float]] = {worker: [] for worker in suspects}

        def is_costly(worker: str) -> bool:
            """Each delay is a sample, so their sum must clear the bar by one more `timing.LATE`."""
            rounds = len(delays[worker])
            enough = rounds >= _ROUNDS and heard >= _HEARD_ROUNDS
            return enough and sum(delays[worker]) > max(_LEAST_TOTAL, rounds + 1) * timing.LATE

        for _ in range(_MOST_ROUNDS):
            if not all(map(is_costly, suspects)):
                found = await examine(process, suspects)
                # A very slow host falls silent for a while, and may be evicted. That does not acquit it.
                heard = heard + 1 if any(found.charts[each].efforts for each in suspects) else 0
                suspects = list(filter(found.is_slow, suspects)) if heard else suspects
                for worker in suspects:
                    delays[worker].append(found.charts[worker].delay_s)
        suspects = list(filter(is_costly, suspects))
        count = len({*quarantine.serving(process.view.run), *suspects})
        if suspects and found.load * count <= _AFFORDABLE * (count - len(suspects)):
            usual = f"where the others took {found.usual_s:.3f} s"
            roster = process.view.run.roster
            slow = {
                Incarnation(
                    each, roster.get(each, 0)
                ): f"it took {fmean(delays[each]):.2f} s to answer, {usual}"
                for each in suspects
            }
            at, base_s = process.unix_time(), process.quarantine_s
            gone = {} if quarantine.confine_slow(process.view.run, slow, at, base_s) else await self._gone()

            def confine(run: Run) -> Change | None:
                freed = quarantine.let_back(run, gone, at)
                return quarantine.confine_slow((freed and freed.run) or run, slow, at, base_s)

            if await self._change(confine):
                for each, why in slow.items():
                    logger.warning("Worker %s is quarantined: %s.", each.worker, why)
        await asyncio.sleep(timing.EXAMINATION)
        self._trying.remove(host)

    async def _gone(self) -> dict[str, Quarantine]:
        """The quarantines of workers that answer nothing. Each takes the place of one that would help."""
        run = self._process.view.run
        cases = {name: case for name, case in run.quarantined.items() if case.steady_s is not None}
        charts = (await examine(self._process, list(cases))).charts if cases else {}
        return {name: case for name, case in cases.items() if not charts[name].efforts}

    async def _see_out(self, member: Incarnation) -> None:
        """It turns its calls away once it hears. It gets any pause, and then a moment to settle its sends."""
        view, network, worker = self._process.view, self._process.network, member.worker
        spent_s = 0.0
        while view.run.enrols(member) and view.run.keeps_out(worker):
            if view.run.pause:
                await view.changed.wait()
                continue
            began = now()
            told = await ask(network, worker, Observe(view.run), timing.PEER)
            vitals = told and await ask(network, worker, Look(0), timing.PEER)
            if (isinstance(vitals, Vitals) and not any(vitals.calls.values())) or spent_s > timing.SEE_OUT:
                await self._change(
                    lambda run: barrier.leave(run, member, patient=True) if run.keeps_out(worker) else None
                )
            await asyncio.sleep(timing.HEARTBEAT)
            spent_s += now() - began
        self._ushering.remove(member)

    # Coming out

    def _cases(self, host: str) -> dict[str, Quarantine]:
        cases = self._process.view.run.quarantined.items()
        return {name: case for name, case in cases if host_of(name) == host and case.steady_s is not None}

    async def _mind(self, host: str) -> None:
        """Time counts only while a worker is steady, so one that is still bad never gets another try."""
        process, overloaded = self._process, 0
        steady_s: dict[tuple[str, Quarantine], float] = {}
        while self._is_ours(host) and (cases := self._cases(host)):
            began, found = now(), await examine(process, list(cases))
            steady_s = {
                each: steady_s.get(each, 0) + now() - began
                for each in cases.items()
                if found.is_steady(each[0])
            }
            overloaded = overloaded + 1 if found.load > _OVERLOADED else 0
            due = {name: case for (name, case), s in steady_s.items() if s >= (case.steady_s or 0)}
            if needed := overloaded >= _ROUNDS or quarantine.short_handed(process.view.run):
                due = {name: case for name, case in cases.items() if found.charts[name].answered_all}
            if await self._change(partial(quarantine.let_back, cases=due, at=process.unix_time())):
                why = "the others need help" if needed else "it has been steady"
                logger.info("The quarantine of %s is over: %s.", ", ".join(due), why)
        self._minding.remove(host)
