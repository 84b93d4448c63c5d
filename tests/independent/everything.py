"""python -m tests.independent.everything [SEED] [--records|--probes]: all, two parts to each core.

It needs etcd. `--records` runs only the parts that record clients under faults, one to each core.
`--probes` runs only the probes of the manual's statements.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.network.rig import why_not

CHURN = ["--only", "churn", "--duration", "150", "--workers", "1"]
ROLLS = ["--only", "rolls", "--duration", "150", "--agents", "32"]
LIVES = ["--only", "lives", "--duration", "150", "--agents", "48"]
LONG = ["--only", "long", "--duration", "300", "--agents", "32"]
MIXED = ["--only", "mixed", "--duration", "240", "--agents", "32", "--hosts", "6", "--workers", "1"]
FORKS = ["--only", "forks", "--duration", "150", "--agents", "48"]
PROBES = [
    ("etcd", 1, "seen|idle|stale"),
    ("sqlite", 1, "engines|saved"),
    ("etcd", 1, "rolling|adoption|receipts|failover|redirects"),
    ("etcd", 2, "draining"),
    ("etcd", 2, "retention|hosts|verify|archives"),
    ("sqlite", 2, "retention|hosts|disks"),
    ("etcd", 2, "overtaking|batches|barrier"),
    ("etcd", 2, "going on|histories|jobs"),
    ("etcd", 1, "retiring"),
]
NAMED = "|".join(["crowds", *(names for _, _, names in PROBES)])
PARTS = [
    ["--only", "api", "--control", "etcd", "--probes", f"^(?!({NAMED}):)"],
    [*CHURN, "--control", "sqlite"],
    [*CHURN, "--control", "etcd"],
    ["--only", "faults", "--duration", "150", "--control", "etcd", "--tls"],
    [*ROLLS, "--control", "etcd", "--workers", "4", *["--cuts"] * (not why_not())],
    [*ROLLS, "--control", "sqlite", "--workers", "1", "--hurried"],
    [*LIVES, "--control", "etcd", *["--cuts"] * (not why_not())],
    [*LIVES, "--control", "sqlite", "--workers", "1", "--hurried"],
    ["--only", "stories", "--stories", "120", "--workers", "1", "--control", "etcd"],
    ["--only", "stories", "--stories", "120", "--workers", "1", "--hurried"],
    [*LONG, "--control", "etcd", *["--cuts"] * (not why_not())],
    [*LONG, "--control", "sqlite", "--workers", "1", "--hurried"],
    [*MIXED, "--control", "etcd", *["--cuts"] * (not why_not())],
    [*MIXED, "--control", "sqlite", "--hurried"],
    [*FORKS, "--control", "etcd", *["--cuts"] * (not why_not())],
    [*FORKS, "--control", "sqlite", "--workers", "1", "--hurried"],
    ["--only", "early", "--duration", "150", "--control", "etcd"],
    ["--only", "starved", "--duration", "150", "--control", "etcd", "--agents", "48"],
    ["--only", "growth", "--duration", "150", "--control", "etcd", "--hosts", "1", "--workers", "1"],
    *(
        ["--only", "api", "--control", control, "--workers", str(workers), "--probes", f"^({names}):"]
        for control, workers, names in PROBES
    ),
]
# These take all the machine that they can get, so they run after the rest.
CROWDS = ["--only", "api", "--control", "etcd", "--probes", "^crowds:"]


def run(arguments):
    began = time.monotonic()
    done = subprocess.run([sys.executable, "-m", *arguments], capture_output=True, text=True, check=False)
    took = f"exit {done.returncode} after {time.monotonic() - began:.0f} s"
    print(f"\n== {' '.join(arguments)}: {took}\n{done.stdout}{done.stderr}", flush=True)
    return done.returncode


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int, nargs="?", default=1)
    parser.add_argument("--records", action="store_true")
    parser.add_argument("--probes", action="store_true")
    options, cores = parser.parse_args(), len(os.sched_getaffinity(0))
    parts = [["tests.independent", "--seed", str(options.seed + n), *part] for n, part in enumerate(PARTS)]
    if options.records:
        waves = [[part for part in parts if "api" not in part]]
    elif options.probes:
        waves = [[part for part in parts if "api" in part], [["tests.independent", *CROWDS]]]
    else:
        older = ["pytest", "-q", "tests/independent", "-k", "older or release"]
        waves = [[*parts, older], [["tests.independent", *CROWDS]]]
    with ThreadPoolExecutor(cores if options.records else 2 * cores) as pool:
        failed = [bool(status) for wave in waves for status in pool.map(run, wave)]
    print(f"{sum(failed)} of {len(failed)} parts failed")
    return any(failed)


if __name__ == "__main__":
    sys.exit(main())
