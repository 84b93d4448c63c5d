"""Many seeds of one kind of story, shared out among the test runners, and what they reach between them.

Any change to the protocol's timing deals every seed afresh. An event that one seed in forty reaches is then
missed by one deal in twenty of 120 seeds. So a test of coverage adds up all the seeds that the other tests
ran, and runs more only while an event is lacking.
"""

import fcntl
import os
import pickle
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

from tests.support.cpu_limit import renewed

BATCH = 10


class Sweep(NamedTuple):
    name: str
    story: Callable
    """Takes a seed, and gives an `Outcome`."""
    seeds: range
    most: int
    """How many seeds, these among them, may be needed to reach every event."""

    @property
    def batches(self):
        """The first seed of each."""
        return self.seeds[::BATCH]


class Sweeps:
    """Runs each batch once, in whichever runner first asks for it."""

    def __init__(self, tmp_path_factory):
        own = tmp_path_factory.getbasetemp()
        self._shared = own.parent if "PYTEST_XDIST_WORKER" in os.environ else own

    def outcomes(self, sweep, first):
        """Of one batch."""
        with open(self._shared / f"{sweep.name}-{first}.pickle", "a+b") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            if not file.seek(0, os.SEEK_END):
                file.write(pickle.dumps([sweep.story(seed) for seed in renewed(range(first, first + BATCH))]))
            file.seek(0)
            return pickle.load(file)

    def failures(self, sweep, first):
        return {each.seed: each.failure for each in self.outcomes(sweep, first) if each.failure}

    def unreached(self, sweep, events, *, times=1):
        """The events that fewer than so many seeds reach, each with how many do."""
        seeds = Counter()
        for first in range(sweep.seeds.start, sweep.seeds.start + sweep.most, BATCH):
            if first not in sweep.seeds:  # No other test judges these.
                assert self.failures(sweep, first) == {}
            seeds.update(name for each in self.outcomes(sweep, first) for name in each.counts)
            if not (lacking := {name: seeds[name] for name in events if seeds[name] < times}):
                break
        return lacking
