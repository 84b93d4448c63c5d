"""Runs variants of `reopening.py here` at the same moment, each on cores of its own, and prints one table.

    python benchmarks/variants.py --cores 6 --all "--steal 0.3" old="../old" new="." early=". --early 10"

With more variants than fit, they go in turns. Each round shuffles who gets which cores.
"""

import argparse
import os
import random
import re
import shlex
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue

from rig import figures

_COMMIT = re.compile(r'/commit: committed.*"seconds": ([\d.]+), "rounds": \["coordinator;dur=(\d+)')
_AFTER = "from the decision to its answer"
SHOWN = {
    "stall": "Stall",
    "prep": "  prepare",
    "commit": "  commit",
    "durable": "  until it is durable",
    "after": _AFTER,
    "held": "  held replies: last",
    "queued": "  queued calls: last",
    "p99": "Waits in the next 3 s: p99",
    "own99": "  from a rollout's own reopening: p99",
    "later50": "  added to its later calls in the pause: p50",
    "later99": "  added to its later calls in the pause: p99",
    "quiet": "  until the rest are quiet",
    "named": "  number not quiet",
    "cpu": "  CPU a call",
    "steady99": "  added: p99",
    "r50": "  first calls admitted: p50",
    "r99": "  first calls admitted: p99",
    "rlast": "  first calls admitted: last",
    "never": "  number never answered",
}


def main(options):
    cores, free = sorted(os.sched_getaffinity(0)), Queue()
    for at in range(0, len(cores) - options.cores + 1, options.cores):
        free.put(",".join(map(str, cores[at : at + options.cores])))
    variants = dict(each.split("=", 1) for each in options.variants)
    values, errors = defaultdict(lambda: defaultdict(list)), defaultdict(Counter)

    def run(name):
        own, rig = free.get(), Path(__file__).with_name("reopening.py")
        with tempfile.TemporaryDirectory(prefix="variant-") as folder:
            words = "here", *shlex.split(options.all), *shlex.split(variants[name]), "--keep", folder
            done = subprocess.run(["taskset", "-c", own, sys.executable, rig, *words], capture_output=True)
            free.put(own)
            if done.returncode:
                errors[name][done.stderr.partition(b'{"ts"')[0][-400:].decode()] += 1
                return
            found, failed = figures.of_run(out := Path(folder, "0", "out"))
            for log in out.glob("*/node.log"):
                for whole_s, rounds_ms in _COMMIT.findall(log.read_text()):
                    found.append((_AFTER, 1000 * float(whole_s) - int(rounds_ms)))
        errors[name] += Counter({why: count for why, count in failed.items() if "no error" not in why})
        for figure, value in found:
            values[name][figure].append(value)

    turns = [name for _ in range(options.rounds) for name in random.sample(list(variants), len(variants))]
    with ThreadPoolExecutor(free.qsize()) as pool:
        list(pool.map(run, turns))
    for name in variants:
        rows = {short: values[name][SHOWN[short]] for short in options.show.split()}
        cells = (
            f"{short} " + ",".join(f"{each:.{int(short == 'cpu')}f}" for each in row)
            for short, row in rows.items()
            if row
        )
        print(name, *cells, *(f"[{why} {count}]" for why, count in errors[name].items()))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("variants", nargs="+", metavar="NAME=WORDS")
    parser.add_argument("--all", default="", help="words for every variant")
    parser.add_argument("--cores", type=int, default=5, help="for each")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--show", default=" ".join(SHOWN), help="which figures, each with all its values")
    main(parser.parse_args())
