"""Running many seeds, on many cores."""

import math
import multiprocessing
import signal
import time
from collections import Counter
from collections.abc import Generator
from dataclasses import dataclass, field
from functools import partial

from rollbook.sim.run import simulate
from rollbook.sim.world import Failure

_SEEDS_AT_A_TIME = 10


@dataclass
class Summary:
    seeds: int = 0
    cpu_s: float = 0.0
    failures: dict[int, Failure] = field(default_factory=dict)
    counts: Counter[str] = field(default_factory=Counter)

    def add(self, other: "Summary") -> None:
        self.seeds += other.seeds
        self.cpu_s += other.cpu_s
        self.failures |= other.failures
        self.counts += other.counts


def run_seeds(seeds: range, plant: str | None = None) -> Summary:
    summary, started = Summary(len(seeds)), time.process_time()
    for seed in seeds:
        outcome = simulate(seed, plant=plant)
        summary.counts += outcome.counts
        if outcome.failure:
            summary.failures[seed] = outcome.failure
    summary.cpu_s = time.process_time() - started
    return summary


def sweep(seeds: range, jobs: int, plant: str | None = None) -> Generator[Summary, None, None]:
    """A summary of every few seeds, in order. Closing the iterator stops the rest."""
    parts = (seeds[at : at + _SEEDS_AT_A_TIME] for at in range(0, len(seeds), _SEEDS_AT_A_TIME))
    run = partial(run_seeds, plant=plant)
    jobs = min(jobs, math.ceil(len(seeds) / _SEEDS_AT_A_TIME))
    if jobs == 1:
        yield from map(run, parts)
        return
    quiet = (signal.SIGINT, signal.SIG_IGN)
    with multiprocessing.get_context("spawn").Pool(jobs, signal.signal, quiet) as pool:
        yield from pool.imap(run, parts)
