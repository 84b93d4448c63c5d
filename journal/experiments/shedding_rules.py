"""No shedding, the rule of 21e999ba and today's, on the modelled fleet of tests/sim/slow_hosts.py.

python -m journal.experiments.shedding_rules
"""

import asyncio
import subprocess
from concurrent.futures import ProcessPoolExecutor
from itertools import product

from rollbook.protocol.workers.shedding import Shedding
from tests.sim.lookouts import in_virtual_time
from tests.sim.slow_hosts import Fleet, Never

earlier = {}
exec(subprocess.check_output(["git", "show", "21e999ba:src/rollbook/protocol/workers/shedding.py"]), earlier)
earlier["SHEDS_UNASKED"] = True
earlier["Shedding"].run = lambda _: asyncio.sleep(0)


RULES = {"none": Never, "earlier": lambda *given: earlier["Shedding"](*given[:2]), "today": Shedding}
CASES = {
    "calm, 75%": {"load": 0.75},
    "one host at a third, 75%": {"load": 0.75, "speeds": [1 / 3]},
    "the same, with pauses": {"load": 0.75, "speeds": [1 / 3], "pauses": True},
    "half at half speed, 70%": {"load": 0.525, "speeds": [0.5] * 8},
    "uneven traffic, 70%": {"load": 0.7, "uneven": 0.6},
    "slow in turn, 70%": {"load": 0.7, "in_turn": True},
    "slow in turn, 85%": {"load": 0.85, "in_turn": True},
    "slow in turn, 70%, pauses": {"load": 0.7, "in_turn": True, "pauses": True},
    "slow in turn, 85%, pauses": {"load": 0.85, "in_turn": True, "pauses": True},
    "pauses alone, 75%": {"load": 0.75, "pauses": True},
}


def run(named):
    found = []

    @in_virtual_time
    async def play(rule, load, speeds=(), uneven=0, in_turn=False, pauses=False):
        fleet, beside = Fleet(16, load, uneven=uneven, rule=rule), []
        await asyncio.sleep(15)
        for worker, speed in zip(fleet.workers, speeds, strict=False):
            worker.speed = speed

        async def pause_often():
            while True:
                await asyncio.sleep(12)
                await fleet.pause(10)

        beside += [asyncio.create_task(fleet.slow_in_turn(0.4, 0.8))] if in_turn else []
        beside += [asyncio.create_task(pause_often())] if pauses else []
        found.extend([await fleet.watch(44), await fleet.watch(88)])

    play(rule=RULES[named[1]], **CASES[named[0]])
    spans = (f"{it.per_s:5.0f}/s p50 {it.p50:5.2f} p99 {it.p99:5.2f} moved {it.moved:4.0%}" for it in found)
    return f"{named[0]:27} {named[1]:8}" + "   then".join(spans)


if __name__ == "__main__":
    with ProcessPoolExecutor(6) as pool:
        print(*pool.map(run, product(CASES, RULES)), sep="\n")
