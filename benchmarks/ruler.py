"""Counts what one call costs, whatever the machine's speed or load. See docs/contributing/rigs.md.

python benchmarks/ruler.py --top 30          bytecodes, Python calls, tasks, futures and timers
python benchmarks/ruler.py --instructions    by valgrind. Only these see native code and passes over bytes
python benchmarks/ruler.py --check           fails if the instructions are over the budget
python benchmarks/ruler.py --write           makes them the budget
"""

import argparse
import json
import os
import platform
import re
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from rig import checkouts
from rig.agents import KINDS, Crowd, Traffic
from rig.events import Events
from rig.measured import BEGIN, END, MOMENT, START
from rig.model import Model

from rollbook.drill.cluster import free_ports

BUDGET = checkouts.BENCHMARKS / "ruler-budget.json"
TOLERANCE, ON_ANOTHER_BUILD = 1.05, 1.15
"""A build of Python speeds up a call and the yardstick by different amounts. See journal/ruler.md."""
ROLLOUTS, CYCLE_S, BOOT_S, WARM_TURNS, TURNS = 16, 0.2, 4, 3, 5
CALLS = ROLLOUTS * TURNS
LIMIT_S = 1200
SHARDS = 6
"""Two a host, as in a large cluster. journal/many-shards.md has what a small one's 24 cost."""
FIXED = {
    "PYTHONHASHSEED": "0",
    "OPENBLAS_NUM_THREADS": "1",
    # Valgrind would count each byte of a `rep movsb` as an instruction.
    "GLIBC_TUNABLES": ":".join(f"glibc.cpu.x86_rep_{each}_threshold={2**30}" for each in ("movsb", "stosb")),
}


class Clock:
    """It moves only while the measured process, the agents and the model all have nothing to do."""

    def __init__(self, channel, pid):
        self._channel, self._pid, self.now = channel, pid, START
        self.events, self._deadline = Events(lambda: self.now), time.monotonic() + LIMIT_S

    def _is_asleep(self):
        """A thread may wake one that was looked at before it, but not without using the CPU."""
        tasks, cpu = f"/proc/{self._pid}/task", ~self._pid << 3 | 2  # As `clock_getcpuclockid` gives.
        before = time.clock_gettime_ns(cpu)
        with suppress(FileNotFoundError, ProcessLookupError):  # A thread has just ended.
            states = (_read(f"{tasks}/{each}/stat").rpartition(b") ")[2][:1] for each in os.listdir(tasks))
            return not any(state in b"RD" for state in states) and time.clock_gettime_ns(cpu) == before
        return False

    def _has_time(self):
        return time.monotonic() < self._deadline or sys.exit("The measured process never comes to rest.")

    def run(self, until):
        while self.now < until:
            if not (asked := self._channel.recv(MOMENT.size)):
                sys.exit("The measured process has ended.")
            [wanted] = MOMENT.unpack(asked)
            while self._has_time() and wanted == self.now and not self._is_asleep():
                os.sched_yield()
            if not self.events.turn():
                self.now = max(self.now, min(wanted, self.events.next_due, until))
            while self.events.turn():
                pass
            self.tell(self.now)
        self._channel.recv(1, socket.MSG_PEEK)

    def tell(self, moment):
        self._channel.send(MOMENT.pack(moment))


def _read(path):
    descriptor = os.open(path, os.O_RDONLY)
    try:
        return os.read(descriptor, 1024)
    finally:
        os.close(descriptor)


def _callgrind(out):
    return ["valgrind", "-q", "--tool=callgrind", f"--callgrind-out-file={out}"]


def _total(profile):
    return int(re.search(rb"^totals: (\d+)", profile.read_bytes(), re.MULTILINE)[1])


def measure(kind, port, options):
    """The figures of one call, and its bytecodes by function."""
    with tempfile.TemporaryDirectory(prefix="ruler-", dir="/dev/shm") as name:
        folder, (ours, theirs) = Path(name), socket.socketpair()
        config = checkouts.on_loopback(folder, kind, port, shards=SHARDS)
        command = [checkouts.python_of(options.checkout), "-m", "rig.measured", folder, "bytecodes"]
        if options.instructions:
            command = [*_callgrind(folder / "profile"), "--instr-atstart=no", *command[:-1], "instructions"]
        env = checkouts.environment(options.checkout, checkouts.BENCHMARKS) | FIXED
        with checkouts.running(command, env=env, stdin=theirs) as process:
            theirs.close()

            def control(option):
                if options.instructions:
                    subprocess.run(
                        ["callgrind_control", option, str(process.pid)], capture_output=True, check=True
                    )

            play(Clock(ours, process.pid), kind, config, folder, options.kb, control)
        if not options.instructions:
            found = json.loads((folder / "counts.json").read_text())
            return [Counter({name: total / CALLS for name, total in each.items()}) for each in found]
        if options.profile:
            shutil.copy(folder / "profile.1", f"{options.profile}.{kind}")
        return Counter(instructions=_total(folder / "profile.1") / CALLS), Counter()


def play(clock, kind, config, folder, kb, control):
    """80 calls a second, from the middle of their episodes."""
    traffic = Traffic(kind, kb / 5, kb * 9 / 5, generation_s=0.094, think_s=CYCLE_S - 0.094, even=True)
    worker, token = checkouts.workers_of(config)[0], config["token"]
    Model(clock.events, worker[1] + 30, traffic, checkouts.tokenizer_of(config, folder))
    crowd = Crowd(clock.events, traffic, range(ROLLOUTS), lambda _: worker, token)
    crowd.start(START + BOOT_S, CYCLE_S, (traffic.turns - TURNS) // 2 - WARM_TURNS + 1)

    def until(done):
        while not done():
            clock.run(clock.now + CYCLE_S / ROLLOUTS / 2)
            if errors := [call.error for call in crowd.calls if call.error] or clock.now > START + 60:
                sys.exit(f"Only {len(crowd.calls)} calls were answered: {errors}")

    clock.run(START + BOOT_S)
    until(lambda: len(crowd.calls) >= ROLLOUTS * WARM_TURNS)
    control("--instr=on")
    clock.tell(BEGIN)
    until(lambda: len(crowd.calls) >= ROLLOUTS * WARM_TURNS + CALLS)
    control("--dump")
    control("--instr=off")
    clock.tell(END)
    checked = ThreadPoolExecutor().submit(checkouts.require_one_line, worker, token, crowd.agents[0].name)
    until(checked.done)
    checked.result()


def yardstick(checkout):
    def instructions(times):
        with tempfile.NamedTemporaryFile() as out:
            work = [
                checkouts.python_of(checkout),
                "-SP",
                checkouts.BENCHMARKS / "rig/yardstick.py",
                str(times),
            ]
            subprocess.run([*_callgrind(out.name), *work], check=True, env=os.environ | FIXED)
            return _total(Path(out.name))

    return (instructions(60) - instructions(10)) / 50


def judge(costs, options):
    """Costs are in yardsticks, so that one budget serves every build of Python and every CPU."""
    budget = json.loads(BUDGET.read_text())
    build = f"Python {platform.python_version()}, {platform.python_compiler()}, {platform.machine()}"
    if options.write:
        budget |= {kind: round(cost, 3) for kind, cost in costs.items()} | {"build": build}
        BUDGET.write_text(json.dumps(budget, indent=2) + "\n")
    for kind, cost in costs.items():
        print(f"{kind}: {cost:.3f} yardsticks, {cost / budget[kind] - 1:+.1%} against its budget")
    tolerance = TOLERANCE if build == budget["build"] else ON_ANOTHER_BUILD
    if options.check and any(cost > tolerance * budget[kind] for kind, cost in costs.items()):
        sys.exit("A call is over its budget. Find the cost with --profile, or use --write and say why.")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("checkout", nargs="?", default=checkouts.BENCHMARKS.parent)
    add(
        "--kinds",
        nargs="+",
        choices=KINDS,
        help="token-in is slow to trace, so only valgrind has it by default",
    )
    add("--kb", type=float, default=250, help="the mean size of a request")
    add("--top", type=int, default=0, help="list this many functions with the most bytecodes")
    add("--profile", metavar="FILE", help="keep FILE.KIND, for callgrind_annotate")
    for flag in "--instructions", "--check", "--write":
        add(flag, action="store_true")
    options = parser.parse_args()
    judged = options.check or options.write
    options.instructions |= bool(judged or options.profile)
    kinds = options.kinds or (KINDS if options.instructions else KINDS[:2])
    port = free_ports(31 * len(kinds))
    with ProcessPoolExecutor(len(kinds) + 1) as pool:
        unit = judged and pool.submit(yardstick, options.checkout)
        runs = [pool.submit(measure, kind, port + 31 * at, options) for at, kind in enumerate(kinds)]
        figures, functions = zip(*(run.result() for run in runs), strict=True)
    print(f"{'For one call':24}", *(f"{kind:>14}" for kind in kinds))
    for name in sorted({name for each in figures for name in each}):
        print(f"{name:24}", *(f"{each[name]:14,.1f}" for each in figures))
    for kind, each in zip(kinds, functions, strict=True):
        for name, bytecodes in each.most_common(options.top):
            print(f"{kind:9}{bytecodes:7.0f} {name}")
    if judged:
        judge(
            {k: each["instructions"] / unit.result() for k, each in zip(kinds, figures, strict=True)}, options
        )


if __name__ == "__main__":
    main()
