"""python -m tests.independent.everything [SEED]: the whole check, two parts to each core. It needs etcd."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from tests.network.rig import why_not

CHURN = ["--only", "churn", "--duration", "150", "--workers", "1"]
ROLLS = ["--only", "rolls", "--duration", "150", "--agents", "32"]
PROBES = [
    ("etcd", 1, "seen|idle|stale"),
    ("sqlite", 1, "engines"),
    ("etcd", 1, "rolling|adoption|receipts|failover"),
    ("etcd", 2, "draining"),
    ("etcd", 2, "retention|hosts|verify|archives"),
    ("sqlite", 2, "retention|hosts|disks"),
    ("etcd", 2, "overtaking|batches|barrier"),
]
NAMED = "|".join(["crowds", *(names for _, _, names in PROBES)])
PARTS = [
    ["--only", "api", "--control", "etcd", "--probes", f"^(?!({NAMED}):)"],
    [*CHURN, "--control", "sqlite"],
    [*CHURN, "--control", "etcd"],
    ["--only", "faults", "--duration", "150", "--control", "etcd", "--tls"],
    [*ROLLS, "--control", "etcd", "--workers", "4", *["--cuts"] * (not why_not())],
    [*ROLLS, "--control", "sqlite", "--workers", "1", "--hurried"],
    ["--only", "stories", "--stories", "120", "--workers", "1", "--control", "etcd"],
    ["--only", "stories", "--stories", "120", "--workers", "1", "--hurried"],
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


def main(seed=1):
    parts = [["tests.independent", "--seed", str(int(seed) + n), *part] for n, part in enumerate(PARTS)]
    parts.append(["pytest", "-q", "tests/independent", "-k", "older"])
    with ThreadPoolExecutor(2 * len(os.sched_getaffinity(0))) as pool:
        failed = sum(map(bool, pool.map(run, parts)))
    failed += bool(run(["tests.independent", *CROWDS]))
    print(f"{failed} of {len(parts) + 1} parts failed")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
