"""Times how long each partial cut takes to ride out: python -m tests.network.measure HOSTS VICTIM [FAULT...]

VICTIM is `leader` for the host with etcd's leader, `member` for one with another member, or `none`.
Every host gets calls without a break, and a healthy one gets checkpoints. Each figure is the time from the
fault until the end of the last call or checkpoint that failed or took over a second. It needs root.
"""

import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from tests.network.rig import FAULTS, running_rig
from tests.support.cluster import health

LEAD_IN_S, LASTS_S, SLOW_S = 1.5, 14, 1.0


def repeat(work, until, gap_s):
    tries = []
    while (began := time.monotonic()) < until:
        done = work()
        tries.append((began, time.monotonic(), done))
        time.sleep(gap_s)
    return tries


def last_trouble(tries, struck):
    """After a failure, the trouble lasts until the next success."""
    end, failed = 0, False
    for began, ended, done in tries:
        if failed or not done or ended - began > SLOW_S:
            end = max(end, ended - struck)
        failed = not done
    return end


def strike(rig, fault, victim):
    healthy = [host for host in rig.hosts if host is not victim]
    until = time.monotonic() + LEAD_IN_S + LASTS_S

    def served(host):
        return rig.call(host).status == 200

    with ThreadPoolExecutor(16) as pool:
        calls = [pool.submit(repeat, partial(served, host), until, 0.15) for host in 2 * healthy]
        own = pool.submit(repeat, partial(served, victim), until, 0.15)
        checkpoints = pool.submit(repeat, partial(rig.checkpoint, healthy[0]), until, 0.3)
        time.sleep(LEAD_IN_S)
        with rig.fault(fault, victim):
            struck = time.monotonic()
            calls, own, checkpoints = [each.result() for each in calls], own.result(), checkpoints.result()
            named, well = rig.status(healthy[0])["cut_off"], health(victim.worker)
    refused = next((ended - struck for _, ended, done in own if not done), None)
    print(
        f"{fault:21} calls {max(last_trouble(each, struck) for each in calls):4.1f} s"
        f" ({sum(not done for each in calls for *_, done in each)} of {sum(map(len, calls))} failed),"
        f" checkpoints {last_trouble(checkpoints, struck):4.1f} s,"
        f" its first 503 {'never' if refused is None else f'{refused:.1f} s'},"
        f" healthz {200 if well else 503}, named {' '.join(named) or 'none'}, load {os.getloadavg()[0]:.0f}",
        flush=True,
    )


def main(hosts, role, *faults):
    with tempfile.TemporaryDirectory() as directory, running_rig(directory, int(hosts), workers=2) as rig:
        for fault in faults or FAULTS:
            leader = rig.etcd_leader()
            member = next(host for host in rig.hosts if host is not leader)
            strike(rig, fault, {"leader": leader, "member": member, "none": rig.hosts[-1]}[role])
            rig.wait_until_whole()


if __name__ == "__main__":
    main(*sys.argv[1:])
