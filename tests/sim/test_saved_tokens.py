"""Stories in which long generations meet checkpoints, restores, rewinds and archives.

`python -m tests.sim.test_saved_tokens FIRST_SEED STORIES JOBS` runs more of them.
"""

import sys
from collections import Counter
from multiprocessing import Pool
from random import Random

import pytest

from rollbook.sim.run import simulate
from rollbook.sim.shape import Shape
from tests.sim.sweeps import Sweep


def story(seed):
    shape = Shape.draw(Random(seed))
    if seed % 2 and shape.weather != "disaster":
        shape = shape.archiving(0.002)
    more = "saves_tokens", "restore", "relapses", "rewinds", "reports"
    fixed = {"habits": tuple(dict.fromkeys(shape.habits + more)), "archive_s": shape.archive_s}
    fixed |= {"pause_limit_s": max(shape.pause_limit_s, 1), "sync_s": min(shape.sync_s, 0.004)}
    fixed |= {"churns": shape.churns or bool(shape.archive_s), "think_s": 0.1, "generate_s": 0.5}
    return simulate(seed, duration_s=8, fault_gap_s=2.5, **fixed)


STORIES = Sweep("saved-tokens", story, range(1, 61), most=300)
# Only odd seeds have a second cluster, and one of those in 45 carries tokens to it. None runs until needed.
ARCHIVED = Sweep("saved-tokens-archived", lambda half: story(2 * half + 1), range(30, 30), most=600)


@pytest.mark.parametrize("first", STORIES.batches)
def test_every_promise_holds(first, sweeps):
    assert sweeps.failures(STORIES, first) == {}


def test_tokens_are_taken_over_in_every_way(sweeps):
    ways = "over", "from_a_checkpoint", "from_a_roll"
    assert sweeps.unreached(STORIES, [f"saving.taken_{way}" for way in ways]) == {}


def test_tokens_are_taken_over_from_an_archive(sweeps):
    assert sweeps.unreached(ARCHIVED, ["saving.taken_from_an_archive"]) == {}


if __name__ == "__main__":
    (first, stories, jobs), total = map(int, sys.argv[1:]), Counter()
    with Pool(jobs) as pool:
        for seed, failure, counts, _ in pool.imap(story, range(first, first + stories)):
            total += counts + Counter(failed=bool(failure))
            if failure:
                print(f"seed {seed}: {failure.check}: {failure.message}", flush=True)
    print({name: count for name, count in total.items() if name.startswith(("saving", "failed"))})
    sys.exit(bool(total["failed"]))
