"""Notes what a machine's processes use, so that a report can say which of them was the limit."""

import asyncio
import os
import time
from collections import defaultdict
from pathlib import Path
from typing import NoReturn

from rollbook.drill import processes
from rollbook.drill.record import Usage, Writer

EVERY_S = 2.0


async def note_usage(machine: str, writer: Writer, ancestor: int | None) -> NoReturn:
    """Of the processes that descend from `ancestor`, or of all."""

    def look() -> tuple[float, dict[int, processes.Process], float]:
        found = processes.family(ancestor) if ancestor else processes.running()
        return time.time(), {process.pid: process for process in found}, _idle_s()

    cores = os.cpu_count() or 1
    then, before, idle_before_s = await asyncio.to_thread(look)
    while True:
        await asyncio.sleep(EVERY_S)
        now, present, idle_s = await asyncio.to_thread(look)
        kinds: dict[str, list[tuple[float, float]]] = defaultdict(list)
        for pid in present.keys() & before.keys():
            share = (present[pid].cpu_s - before[pid].cpu_s) / (now - then)
            kinds[present[pid].kind].append((share, present[pid].resident_mb))
        for kind, found in kinds.items():
            shares, sizes_mb = zip(*found, strict=True)
            writer.write(Usage(machine, kind, now, sum(shares), max(shares), max(sizes_mb)))
        busy = cores - (idle_s - idle_before_s) / (now - then)
        writer.write(Usage(machine, "machine", now, busy, busy / cores))
        then, before, idle_before_s = now, present, idle_s


def _idle_s() -> float:
    idle, waiting_for_disk = Path("/proc/stat").read_text().split()[4:6]
    return (int(idle) + int(waiting_for_disk)) / os.sysconf("SC_CLK_TCK")
