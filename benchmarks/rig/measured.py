"""The process that ruler.py counts: one real worker and three real keepers, on a clock that the ruler moves.

It knows only how those are started. Their threads, sockets and files are real.
"""

import asyncio
import contextvars
import gc
import json
import os
import random
import selectors
import socket
import struct
import sys
import threading
import time
from collections import Counter
from functools import cache
from itertools import count
from pathlib import Path

MOMENT = struct.Struct("d")
START = 1000.0
BEGIN, END = -1.0, -2.0
"""The ruler sends these in place of a time, around the calls that count."""
ROLE = contextvars.ContextVar("role", default="threads")
clock, counts, functions, begun = START, Counter(), Counter(), False


class Selector(selectors.DefaultSelector):
    def select(self, timeout=None):
        """The ruler answers once every thread here is asleep, so their work takes no time on this clock."""
        self._wait(clock)
        if not (ready := super().select(0)) and timeout != 0:
            self._wait(clock + (timeout or 1))
            ready = super().select(0)
        return sorted(ready, key=lambda each: each[0].fd)

    def _wait(self, until):
        global clock, begun
        os.write(0, MOMENT.pack(until))
        while (told := MOMENT.unpack(os.read(0, MOMENT.size))[0]) < 0:
            if told == BEGIN:
                counts.clear()
                gc.disable()  # Collections come at no fixed call.
                begun = True
            else:
                Path(sys.argv[1], "counts.json").write_text(json.dumps([counts.copy(), functions.copy()]))
        clock = told


class CountingLoop(asyncio.SelectorEventLoop):
    def create_task(self, *args, **options):
        counts[f"{ROLE.get()} tasks"] += 1
        return super().create_task(*args, **options)

    def create_future(self):
        counts[f"{ROLE.get()} futures"] += 1
        return super().create_future()

    def call_at(self, *args, **options):
        counts[f"{ROLE.get()} timers"] += 1
        return super().call_at(*args, **options)


@cache
def _stepper(role, code):
    """The event loop's own code is left out, since a real process has uvloop."""
    if code.co_filename == __file__ or code.co_filename.endswith(("events.py", "selectors.py")):
        return None
    key, name = f"{role} bytecodes", f"{role} {os.path.basename(code.co_filename)} {code.co_qualname}"

    def step(frame, event, argument):
        if event == "opcode":
            counts[key] += 1
            functions[name] += 1
        return step

    return step


def trace(frame, event, argument):
    """A resumption counts as a call."""
    if begun and (step := _stepper(role := ROLE.get(), frame.f_code)):
        counts[f"{role} Python calls"] += 1
        frame.f_trace, frame.f_trace_lines, frame.f_trace_opcodes = step, False, True
        return step
    return None


async def serve(folder):
    from rig.internals import home_of, named
    from rollbook.config import load

    home_of("put_off_death").put_off_death = lambda *_: asyncio.Event().wait()  # The kernel times it.
    from rollbook.server import keeper, worker

    def spawn(role, work):
        (context := contextvars.copy_context()).run(ROLE.set, role)
        return asyncio.create_task(work, context=context)

    config, store = load(folder / "rollbook.toml"), home_of("Broker")
    parts = [spawn("keepers", store.Broker(store.Table(Path(config.sqlite))).serve(f"{config.sqlite}.sock"))]
    await asyncio.sleep(0.01)
    for host in config.sites():
        config.host_dir(host).mkdir(parents=True)
        with named("SharedPort")(config, host).held() as descriptor:
            port = socket.socket(fileno=os.dup(descriptor))
        parts.append(spawn("keepers", keeper.serve(config, host, keeper.Share(0, 1, 3), port)))
    parts.append(spawn("worker", worker.serve(config, "h0", 0)))
    await asyncio.gather(*parts)


def main(folder, traced):
    seed, seeds = random.Random.seed, count()
    random.Random.seed = lambda self, given=None: seed(self, next(seeds) if given is None else given)
    random.seed(0)
    time.monotonic, time.time, time.thread_time = lambda: clock, lambda: 1.8e9 + clock, float
    sys.setswitchinterval(60)
    # Python 3.13's own spins if the last piece is empty, and this clock would then stand still.
    asyncio.selector_events._SelectorSocketTransport.writelines = asyncio.WriteTransport.writelines
    if traced:
        threading.settrace(trace)
        sys.settrace(trace)
    (CountingLoop if traced else asyncio.SelectorEventLoop)(Selector()).run_until_complete(serve(folder))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2] == "bytecodes")
