"""Stories in which long generations meet checkpoints, restores, rewinds and archives.

`python -m tests.sim.test_saved_tokens FIRST_SEED STORIES JOBS` runs more of them.
"""

import sys
from collections import Counter
from multiprocessing import Pool
from random import Random

from rollbook.sim.run import simulate
from rollbook.sim.shape import Shape


def story(seed):
    shape = Shape.draw(Random(seed))
    if seed % 2 and shape.weather != "disaster":
        shape = shape.archiving(0.002)
    more = "saves_tokens", "restore", "relapses", "rewinds", "reports"
    fixed = {"habits": tuple(dict.fromkeys(shape.habits + more)), "archive_s": shape.archive_s}
    fixed |= {"pause_limit_s": max(shape.pause_limit_s, 1), "sync_s": min(shape.sync_s, 0.004)}
    fixed |= {"churns": shape.churns or bool(shape.archive_s), "think_s": 0.1, "generate_s": 0.5}
    return simulate(seed, duration_s=8, fault_gap_s=2.5, **fixed)


def test_tokens_are_taken_over_in_every_way_and_every_promise_holds():
    """Few stories carry tokens to a second cluster, and any change of timing deals them afresh."""
    unseen = {"over", "from_a_checkpoint", "from_a_roll", "from_an_archive"}
    for seed in (*range(1, 61), *range(61, 1000, 2)):
        outcome = story(seed)
        assert not outcome.failure, seed
        unseen = {way for way in unseen if not outcome.counts[f"saving.taken_{way}"]}
        if seed >= 60 and not unseen:
            break
    assert not unseen


if __name__ == "__main__":
    (first, stories, jobs), total = map(int, sys.argv[1:]), Counter()
    with Pool(jobs) as pool:
        for seed, failure, counts, _ in pool.imap(story, range(first, first + stories)):
            total += counts + Counter(failed=bool(failure))
            if failure:
                print(f"seed {seed}: {failure.check}: {failure.message}", flush=True)
    print({name: count for name, count in total.items() if name.startswith(("saving", "failed"))})
    sys.exit(bool(total["failed"]))
