"""Times adding and draining a host, and what calls feel of it: python -m tests.host.measure_moves [MIB]."""

import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path

from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import bearer, fetch

RATES = (16, 64, 100_000)
numbers = count()


def call(cluster, text):
    body = {"model": "m", "max_tokens": 8, "messages": [{"role": "user", "content": text}]}
    began = time.monotonic()
    url = f"{cluster.hosts[0].workers[0]}/r/r{next(numbers)}/v1/chat/completions"
    return fetch("POST", url, body, bearer(cluster.token)).status, time.monotonic() - began


def mib(host_dir):
    return sum(file.stat().st_size for file in host_dir.rglob("*.log") if "ledger" in file.parts) / 2**20


def timed(cluster, what, work):
    stop, calls = threading.Event(), []

    def agent():
        while not stop.wait(0.05):
            calls.append(call(cluster, "hello"))

    with ThreadPoolExecutor(5) as pool:
        agents, began = [pool.submit(agent) for _ in range(5)], time.monotonic()
        try:
            work()
        finally:
            stop.set()
        took = time.monotonic() - began
        for each in agents:
            each.result()
    waits = sorted(1000 * seconds for _, seconds in calls)
    p50, p99 = (waits[len(waits) * percent // 100] for percent in (50, 99))
    print(
        f"{what:24} {took:5.1f} s, {len(calls)} calls, {sum(status != 200 for status, _ in calls)} failed, "
        f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, max {waits[-1]:.0f} ms",
        flush=True,
    )


def operate(cluster, *words):
    subprocess.run([ROLLBOOK, "host", *words, "--dir", cluster.dir], check=True, capture_output=True)


def main(size_mib):
    with tempfile.TemporaryDirectory() as folder:
        for turn, rate in enumerate(RATES):
            options = ["--move-mib-s", rate, "--stub-args", "--latency 0"]
            with running_cluster(Path(folder, "c"), workers=1, options=options) as cluster:
                with ThreadPoolExecutor(2) as pool:
                    while mib(cluster.hosts[0].dir) < size_mib:
                        list(pool.map(lambda _: call(cluster, os.urandom(100_000).hex()), range(20)))
                print(f"{rate} MiB/s, with {mib(cluster.hosts[0].dir):.0f} MiB in 6 shards")
                old, new = cluster.hosts[1].name, f"new{turn}"
                timed(cluster, "nothing", lambda: time.sleep(8))
                timed(cluster, "add (4 copies)", lambda: operate(cluster, "add", new))  # noqa: B023
                timed(cluster, "drain (4 or 5 copies)", lambda: operate(cluster, "drain", old))  # noqa: B023
                operate(cluster, "remove", old)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 600)
