"""How many the fullest server ends with, in virtual time. `python -m tests.sim.measure_bursts`."""

from itertools import product
from statistics import median

from tests.sim.lookouts import Fleet, in_virtual_time

# Workers, each server's open calls, new rollouts, their seconds to start, and whether calls are brief.
CASES = {
    "900 at once": (128, [0, *[100] * 7], 900, 0, False),
    "900 in 2 s": (128, [0, *[100] * 7], 900, 2, False),
    "128 at once": (128, [9, *[10] * 7], 128, 0, False),
    "400 brief": (4, [6, 0], 400, 10, True),
    "400 brief in 40 s": (4, [6, 0], 400, 40, True),
    "60 brief": (4, [19, 0, 0, 0], 60, 1, True),
}


@in_virtual_time
async def main():
    for name, (workers, before, rollouts, over_s, brief) in CASES.items():
        fullest = []
        for seed in range(5):
            fleet = Fleet(workers, len(before), seed)
            await fleet.keep_busy(*before)
            placed = await fleet.start(rollouts, over_s, brief=brief)
            fullest.append(max(map(sum, zip(before, placed, strict=True))))
            fleet.run.first_worker = None
        print(f"{name}: {median(fullest)}, where even is {(sum(before) + rollouts) / len(before):.0f}")
    for run, turns in product((Fleet.steps, Fleet.flow), (1, 6)):
        got = []
        for seed in range(5):
            fleet = Fleet(4, 4, seed)
            await fleet.keep_busy(19)
            got.append((await run(fleet, 6, 60, turns))[0])
            fleet.run.first_worker = None
        print(f"{run.__name__} of {turns} turns: a server with 19 calls gets {median(got)} of 60")


if __name__ == "__main__":
    main()
