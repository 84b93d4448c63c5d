"""Does shedding lengthen the wave of a reopening? On the modelled fleet of tests/sim/slow_hosts.py.

python -m journal.experiments.shedding_in_waves
"""

import asyncio
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from statistics import fmean, median

from rollbook.protocol.waiting import now
from rollbook.protocol.workers.shedding import Shedding
from tests.sim.lookouts import in_virtual_time
from tests.sim.slow_hosts import Fleet, Never


class NotAroundPauses(Shedding):
    def keeps(self, rollout):
        return self._paused or now() < self._calm_from or super().keeps(rollout)


class NotInWaves(Shedding):
    def keeps(self, rollout):
        return (not self._paused and now() < self._calm_from) or super().keeps(rollout)


RULES = {"none": Never, "today": Shedding, "not in waves": NotInWaves, "nor in pauses": NotAroundPauses}
CASES = {
    "calm": {},
    "slow in turn": {"spells": (0.5, 0.8)},
    "very slow in turn": {"spells": (0.3, 0.6)},
    "one at 0.6, in turn": {"spells": (0.5, 0.8), "slowest": 0.6},
    "one at 0.4": {"slowest": 0.4},
}


def run(named):
    found = []

    @in_virtual_time
    async def play(rule, seed, spells=None, slowest=1):
        fleet = Fleet(12, 0.6, seed=seed, rule=rule, wave=0.2)
        fleet.workers[0].speed = slowest
        beside = spells and asyncio.create_task(fleet.slow_in_turn(*spells))
        await asyncio.sleep(20)
        found.extend([await fleet.stall(10, 11) for _ in range(6)])
        assert not (beside and beside.done())

    for seed in range(2):
        play(rule=RULES[named[1]], seed=seed, **CASES[named[0]])
    stalls, seen = zip(*found, strict=True)
    waits = f"p99 {median(it.p99 for it in seen):.2f}, moved {fmean(it.moved for it in seen):.1%}"
    return f"{named[0]:20} {named[1]:14} stall {median(stalls):.2f}, {max(stalls):.2f}  {waits}"


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        print(*pool.map(run, product(CASES, RULES)), sep="\n")
