"""The drill with agents that often retry or cancel, and workers that share part of one core.

    python journal/experiments/calling_off.py FOLDER [--routing random] [--plain]

It needs three cores.
"""

import argparse
import os
import sys
import threading
import time
from contextlib import suppress
from multiprocessing import Process
from pathlib import Path

from msgspec.structs import replace

from rollbook.drill import processes
from rollbook.drill.report import verdict_lines
from rollbook.drill.scale.plan import PLANS
from rollbook.drill.scale.session import perform
from rollbook.drill.session import claim_directory

sys.path.append("benchmarks")
from rig.starving import steal

FROM_S = 36
"""Just inside the pause."""


def starve(core, others):
    time.sleep(FROM_S)
    for process in processes.family(os.getpid()):
        with suppress(OSError):
            for thread in os.listdir(f"/proc/{process.pid}/task") if process.pid != thief.pid else ():
                os.sched_setaffinity(int(thread), [core] if process.kind == "worker" else others)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("folder", type=Path)
    parser.add_argument("--routing", default="base-url")
    parser.add_argument("--plain", action="store_true")
    parser.add_argument("--stolen", type=float, default=0.88)
    given, plan = parser.parse_args(), PLANS["today"]
    profile = replace(
        plan.settings.profile,
        rollouts=2400,
        leave=0.1,
        ways=("retry", "cancel"),
        at_home=given.routing == "base-url",
    )
    early = {} if given.plain else {"early": "calls", "early_batches": 40}
    size = {"hosts": 3, "workers": 1, "processes": 1, "checkpoints": 1, "restores": 0, "quarantine_s": 0}
    settings = replace(plan.settings, profile=profile, hold_s=24, play_s=8, **size, **early)
    core, *others = sorted(os.sched_getaffinity(0))
    (thief := Process(target=steal, args=(core, given.stolen, time.time() + FROM_S), daemon=True)).start()
    threading.Thread(target=starve, args=(core, others), daemon=True).start()
    plan = replace(plan, settings=settings, warm_s=20, ramp_s=12, readers=0)
    result = perform(plan, None, None, claim_directory(given.folder))
    print({name: value for name, value in result["figures"].items() if "err" in name or "stall" in name})
    print(*verdict_lines(result["verdicts"], result["failure"], passed=result["passed"]), sep="\n")
