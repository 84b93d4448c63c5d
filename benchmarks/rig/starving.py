"""Starving some of a host's processes of CPU, as a VM's neighbours do."""

import os
import random
import time
from contextlib import suppress

from rig.checkouts import sleep_until
from rollbook.drill import processes

KINDS = "host", "worker", "keeper"


def starve(host, kind, core, share, since):
    """Moves them to that core, and steals from it."""
    sleep_until(since)
    for process in processes.family(host):
        for thread in os.listdir(f"/proc/{process.pid}/task") if kind in ("host", process.kind) else ():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), [core])
    steal(core, share, since)


def steal(core, share, since, in_step=False):
    """Takes that share of the core, some milliseconds at a time.

    With `in_step`, the cores of a host are all taken at once. Else its processes would move to a free one.
    """
    os.sched_setaffinity(0, [core])
    os.setpriority(os.PRIO_PROCESS, 0, -20)
    rng, began = random.Random(0 if in_step else core), since
    while share:
        sleep_until(began)
        until = began + share * (period_s := rng.uniform(0.005, 0.035))
        while time.time() < until:
            pass
        began += period_s
