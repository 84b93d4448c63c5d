"""Stories that lean toward restores and rewinds. Few ordinary seeds have both.

`python -m tests.sim.going_back FIRST_SEED STORIES JOBS` runs seeds until that many have had both.
"""

import sys
from collections import Counter
from multiprocessing import Pool
from random import Random

from rollbook.sim.run import simulate
from rollbook.sim.shape import Shape


def story(seed):
    habits = (shape := Shape.draw(Random(seed))).habits
    habits += tuple(each for each in ("restore", "relapses", "rewinds", "reports") if each not in habits)
    commits = {"pause_limit_s": max(shape.pause_limit_s, 1), "sync_s": min(shape.sync_s, 0.004)}
    return simulate(seed, habits=habits, duration_s=5, fault_gap_s=2.5, **commits)


def has_both(counts):
    return bool(counts["trainer.restore"] and counts["rewind.rewound"] + counts["rewind.restarted"])


def main(first, stories, jobs):
    total = Counter()
    with Pool(jobs) as pool:
        for seed, failure, counts, _ in pool.imap(story, range(first, first + 10 * stories)):
            total += counts + Counter(seeds=1, stories=has_both(counts), failed=bool(failure))
            if failure:
                print(f"seed {seed}: {failure.check}: {failure.message}", flush=True)
            if total["stories"] == stories:
                break
    print(*(f"{name} {count:d}" for name, count in sorted(total.items())), sep="\n")
    return bool(total["failed"])


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
