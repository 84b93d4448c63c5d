"""Runs checkers in forks, which share the record that is in memory and send back their verdicts as JSON."""

import os
import traceback
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import msgspec

from rollbook.drill.checks import Verdict
from rollbook.drill.errors import DrillError


def room_for_forks() -> int:
    """How many fit in memory. Counting references makes each copy nearly every page that it reads."""
    return _kib("/proc/meminfo", "MemAvailable:") // _kib("/proc/self/status", "VmRSS:")


def _kib(path: str, field: str) -> int:
    return int(Path(path).read_text().partition(field)[2].split()[0])


def in_a_fork(check: Callable[[], list[Verdict]]) -> Callable[[], list[Verdict]]:
    """Starts at once. Call what it returns to wait for the verdicts."""
    reading, writing = os.pipe()
    if not (pid := os.fork()):
        try:
            os.close(reading)
            with open(writing, "wb") as pipe:
                pipe.write(msgspec.json.encode(check()))
            os._exit(0)
        except Exception:
            traceback.print_exc()
        finally:
            os._exit(1)
    os.close(writing)

    def wait() -> list[Verdict]:
        with open(reading, "rb") as pipe:
            sent = pipe.read()
        if os.waitpid(pid, 0)[1]:
            raise DrillError(
                "A checker failed or ran out of memory. `rollbook drill check` uses only one process."
            )
        return [
            Verdict(**each | {name: Counter(it) for name, it in each.items() if isinstance(it, dict)})
            for each in msgspec.json.decode(sent)
        ]

    return wait
