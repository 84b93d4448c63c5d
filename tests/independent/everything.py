"""python -m tests.independent.everything [SEED]: the whole check, one part to each core. It needs etcd."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

CHURN = ["--only", "churn", "--duration", "150", "--workers", "1"]
PARTS = [
    [*CHURN, "--control", "sqlite"],
    [*CHURN, "--control", "etcd"],
    ["--only", "faults", "--duration", "150", "--control", "etcd", "--tls"],
    ["--only", "stories", "--stories", "120", "--workers", "1", "--control", "etcd"],
    ["--only", "stories", "--stories", "120", "--workers", "1", "--hurried"],
    ["--only", "api", "--control", "etcd", "--workers", "1", "--probes", "^(seen|idle|stale):"],
    ["--only", "api", "--control", "sqlite", "--workers", "1", "--probes", "^engines:"],
    [
        "--only",
        "api",
        "--control",
        "etcd",
        "--probes",
        "^(?!(retention|disks|hosts|verify|archives|overtaking|batches|barrier|crowds|seen|stale|engines|idle):)",
    ],
    ["--only", "api", "--control", "etcd", "--probes", "^(retention|hosts|verify|archives):"],
    ["--only", "api", "--control", "sqlite", "--probes", "^(retention|hosts|disks):"],
    ["--only", "api", "--control", "etcd", "--probes", "^(overtaking|batches|barrier):"],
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
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        failed = sum(map(bool, pool.map(run, parts)))
    failed += bool(run(["tests.independent", *CROWDS]))
    print(f"{failed} of {len(parts) + 1} parts failed")
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
