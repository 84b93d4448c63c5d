"""What does a share that fits a worker's speed gain? On the modelled fleet of tests/sim/slow_hosts.py.

python -m journal.experiments.slow_host_waves
"""

import asyncio
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from statistics import median

from tests.sim.lookouts import in_virtual_time
from tests.sim.slow_hosts import Fleet, Never

RULES = {"none": {"rule": Never}, "by waits": {}, "and by speed": {"kernel_knows": True}}
CASES = {  # Hosts, their load, the first ones' speeds, and the range of every host's slow spells.
    "calm": (12, 0.45, [], None),
    "one at a third": (12, 0.45, [1 / 3], None),
    "one at half": (12, 0.45, [0.5], None),
    "one at a third, busy": (12, 0.75, [1 / 3], None),
    "one of three at a third": (3, 0.45, [1 / 3], None),
    "one of three, busy": (3, 0.7, [1 / 3], None),
    "half at half": (12, 0.55, [0.5] * 6, None),
    "slow in turn": (12, 0.6, [], (0.3, 0.6)),
    "in turn, and one at a third": (12, 0.5, [1 / 3], (0.5, 0.8)),
}


def measure(names):
    (hosts, load, speeds, spells), rule, found = CASES[names[0]], RULES[names[1]], []

    @in_virtual_time
    async def play():
        fleet = Fleet(hosts, load, wave=0.1, **rule)
        for worker, speed in zip(fleet.workers, speeds, strict=False):
            worker.speed = speed
        suffering = spells and asyncio.create_task(fleet.slow_in_turn(*spells))
        await asyncio.sleep(35)
        found.extend([await fleet.stall(10, 11) for _ in range(5)])
        assert not (suffering and suffering.done())

    play()
    stalls_s, moved = [each[0] for each in found], median(each[1].moved for each in found)
    return f"{names[0]:30}{names[1]:14}{median(stalls_s):.2f}, {max(stalls_s):.2f}; {moved:.1%}"


if __name__ == "__main__":
    with ProcessPoolExecutor() as pool:
        print(*pool.map(measure, product(CASES, RULES)), sep="\n")
