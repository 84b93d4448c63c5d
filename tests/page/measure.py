"""What the status page costs a cluster: `python -m tests.page.measure DIR ROLLOUT`, after `rollbook up`."""

import json
import statistics
import sys
import time
from pathlib import Path
from timeit import timeit

from rollbook.core.worker.pulse import Pulse
from rollbook.server.page_api import FRESH_S, SLOW_FRESH_S
from tests.support.http import bearer, fetch

POLLS = 20


def cpu_s(groups):
    """Of every thread of the hosts' process groups."""
    total = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if int((process / "stat").read_text().rpartition(")")[2].split()[2]) in groups:
                total += sum(int(file.read_text().split()[0]) for file in process.glob("task/*/schedstat"))
        except (FileNotFoundError, ProcessLookupError):
            continue
    return total / 1e9


def main(directory, rollout):
    cluster = json.loads(Path(directory, "cluster.json").read_text())
    groups, worker = {host["pid"] for host in cluster["hosts"]}, cluster["hosts"][0]["workers"][0]

    def get(path):
        return fetch("GET", worker + path, None, bearer(cluster["token"])).ok()

    def median_ms(path, gap_s=0.0, polls=POLLS):
        times = []
        for _ in range(polls):
            times.append(timeit(lambda: get(path), number=1))
            time.sleep(gap_s)
        return 1000 * statistics.median(times)

    def cores(work):
        cpu, began = cpu_s(groups), time.monotonic()
        result = work()
        return (cpu_s(groups) - cpu) / (time.monotonic() - began), result

    for _ in range(2):
        idle, _ = cores(lambda: time.sleep(POLLS))
        watched, poll_ms = cores(lambda: median_ms("/page/status.json", FRESH_S + 0.08))
        print(f"idle {idle:.3f} cores, watched {watched:.3f} cores, a poll {poll_ms:.1f} ms")
    calls = get(f"/v1/rollouts/{rollout}/tree")["calls"]
    print(f"{len(get('/page/checkpoints.json'))} checkpoints, {len(calls)} calls")
    paths = ["/page/checkpoints.json?afresh", "/page/checkpoints.json", f"/v1/rollouts/{rollout}/tree"]
    for path in [*paths, f"/v1/calls/{calls[0]['id']}?include=messages"]:
        print(f"{median_ms(path):6.1f} ms  {path}")
    for path in "/page/rewards.json", "/page/history.json?span_s=18000":
        print(f"{median_ms(path, SLOW_FRESH_S + 0.08, 3):6.1f} ms  {path}")
    pulse = Pulse(0)
    print(f"counting a call: {timeit(lambda: pulse.ended(0.5, 5.0, delivered=True)):.2f} us")


if __name__ == "__main__":
    main(*sys.argv[1:])
