"""python run_queues.py CHECKOUT SECONDS: how long the workers and keepers of that checkout wait for a core.

It reads each one's /proc/PID/schedstat about once a second.
"""

import sys
import time
from contextlib import suppress
from pathlib import Path

checkout, end, last, spans = sys.argv[1], time.monotonic() + float(sys.argv[2]), {}, []
while time.monotonic() < end:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            command = (process / "cmdline").read_text(errors="replace")
            if command.startswith(checkout) and "rollbook.server." in command:
                ran, waited, turns = map(int, (process / "schedstat").read_text().split())
                now = time.monotonic(), waited / 1e9, turns
                if (before := last.get(process)) and turns > before[2]:
                    wait_s = now[1] - before[1]
                    spans.append((wait_s / (now[0] - before[0]), wait_s / (turns - before[2])))
                last[process] = now
    time.sleep(1)
for column, name in enumerate(("share of a span in line", "mean wait for a turn, s")):
    values = sorted(span[column] for span in spans)
    print(name, len(values), [values[int(at * (len(values) - 1))] for at in (0.5, 0.99, 0.999, 1)])
