"""Notes, many times a second, what one machine's kernel has counted, for rig/phases.py."""

import json
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from rollbook.drill import processes

EVERY_S = 0.02
_TICK_S = 1 / os.sysconf("SC_CLK_TCK")
_CPU = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"


def record(path, ancestor, since, restore, until):
    """Writes a column of running totals for each counter. A loop is the main thread of a process."""
    time.sleep(max(0, since - time.time()))
    rows = []
    for end in min(restore, until), until:  # The hosts may have been started again for the restore.
        family = processes.family(ancestor)
        loops = [(each.kind, each.pid) for each in family if each.pid not in (ancestor, os.getpid())]
        while (now := time.time()) < end:
            rows.append({"at": now, **_machine(), **_loops(loops)})
            time.sleep(EVERY_S - now % EVERY_S)
    path.write_text(json.dumps({name: [round(row.get(name, 0), 4) for row in rows] for name in rows[0]}))


def _read(path):
    with open(path) as file:
        return file.read()


def _machine():
    ticks = _read("/proc/stat").split(None, len(_CPU) + 1)[1:]
    found = Counter({f"cpu.{name}": int(each) * _TICK_S for name, each in zip(_CPU, ticks, strict=False)})
    for line in _read("/proc/net/dev").splitlines()[2:]:
        name, *counts = line.replace(":", " ").split()
        found.update({f"net.{name}.in": int(counts[0]), f"net.{name}.out": int(counts[8])})
    for line in _read("/proc/diskstats").splitlines():
        _, _, name, *counts = line.split()
        if int(counts[4]) and Path("/sys/block", name).exists():
            found.update(
                {f"disk.{name}.busy": int(counts[9]) / 1000, f"disk.{name}.out": 512 * int(counts[6])}
            )
    return found


def _loops(loops):
    found = Counter()
    for kind, pid in loops:
        with suppress(OSError):
            running, ready, _ = _read(f"/proc/{pid}/task/{pid}/schedstat").split()
            user, system = _read(f"/proc/{pid}/task/{pid}/stat").rpartition(")")[2].split()[11:13]
            found[f"{kind}.running"] += int(running) / 1e9
            found[f"{kind}.ready"] += int(ready) / 1e9
            found[f"{kind}.user"] += int(user) * _TICK_S
            found[f"{kind}.system"] += int(system) * _TICK_S
            found[f"{kind}.count"] += 1
    return found
