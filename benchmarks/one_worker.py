"""One worker with its share of 100,000 rollouts, for several checkouts at once.

    python benchmarks/one_worker.py ../old .

Unlike beside.py's, it has hundreds of calls open, each for seconds, and asks many keepers over TLS.
Each measured worker gets a core to itself, and all else shares the rest. Give it two more than checkouts.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import product
from pathlib import Path

from rig import checkouts
from rig.agents import HEAVY_KINDS, KINDS, SENDINGS, Call, Crowd, Traffic
from rig.checkouts import quantile_ms
from rig.events import Events

from rollbook.config import load
from rollbook.drill import processes
from rollbook.drill.cluster import free_ports
from rollbook.host import certificates

RAMP_S, TURN_S = 5, 0.5
MEASURED = -1
"""The first worker also watches the model servers for all."""
SETTINGS = {"workers": 1, "keepers": 1, "listen": "127.0.0.1", "control": "sqlite", "sqlite": "control.db"}


class Run:
    def __init__(self, checkout, sending, options, stack):
        self.name, self._options, self._stack = f"{checkout.name}-{sending}", options, stack
        scratch = tempfile.TemporaryDirectory(prefix="one-worker-", dir="/dev/shm")
        self._folder = folder = Path(stack.enter_context(scratch))
        port = free_ports(10 * options.hosts + options.servers)
        sites = {
            f"h{number}": ("127.0.0.1", port + options.servers + 10 * number)
            for number in range(options.hosts)
        }
        servers = [f"http://127.0.0.1:{port + number}/v1" for number in range(options.servers)]
        settings = SETTINGS | {"certificates": "tls", "upstreams": servers}
        self.config = checkouts.configure(folder, options.kind, sites, port, **settings)
        certificates.issue(load(folder / "rollbook.toml"))
        first = [*checkouts.with_shards(2 * options.hosts), *options.first]
        self._nodes = [
            stack.enter_context(checkouts.node(checkout, folder, host, folder / host, first))
            for host in sites
        ]
        self._traffic = Traffic(options.kind, sending=sending).of_size(options.kb)
        stack.enter_context(checkouts.model(self.config, folder, self._traffic))
        self._commit = None

    def move_to(self, core):
        os.sched_setaffinity(self._pid, {core})

    def start(self, since, until):
        family = [each for node in self._nodes for each in processes.family(node.pid)]
        workers = [each.pid for each in family if each.kind == "worker"]
        self._pid, self._watcher = workers[MEASURED], workers[0]
        self._keepers = [each.pid for each in family if each.kind == "keeper"]
        self._agents = checkouts.apart(self._play, since, until)
        self._stack.callback(self._agents.kill)

    def _play(self, since, until):
        events, worker = Events(), checkouts.workers_of(self.config)[MEASURED]
        crowd = Crowd(
            events, self._traffic, range(self._options.rollouts), lambda _: worker, self.config["token"]
        )
        crowd.start(since, RAMP_S)
        events.run(until)
        (self._folder / "calls.json").write_text(json.dumps(crowd.calls))

    def usage(self):
        faults, _, _, _, _, kernel = map(int, _read(self._pid, "stat").rpartition(")")[2].split()[7:13])
        loop_ns, _, switches = map(int, _read(self._pid, "schedstat").split())
        return {
            "worker ms": _cpu_ms(self._pid),
            "its loop": loop_ns / 1e6,
            "kernel": 1000 * kernel / os.sysconf("SC_CLK_TCK"),
            "faults": faults,
            "switches": switches,
            "keepers": sum(map(_cpu_ms, self._keepers)),
            "watcher": _cpu_ms(self._watcher),
            "at": time.time(),
        }

    def pause(self):
        post = partial(checkouts.ask, checkouts.workers_of(self.config)[1], self.config["token"], "POST")
        began, (_, prepared) = time.time(), post("/v1/checkpoints/step/prepare", {})
        checkouts.sleep_until(began + self._options.hold)
        self._commit = time.time()
        status, said = post("/v1/checkpoints/step/commit", {"epoch": json.loads(prepared)["epoch"]})
        assert status == 200, said

    def watch(self, command):
        return subprocess.Popen(
            command, shell=True, env=os.environ | {"WORKER": str(self._pid), "NAME": self.name}
        )

    def figures(self, before, after):
        self._agents.join()
        calls = [Call(*each) for each in json.loads((self._folder / "calls.json").read_text())]
        timed = [call for call in calls if before["at"] < call.came < after["at"]]
        steady = [call.added_s for call in timed if not call.error and call.sent > before["at"]]
        checkouts.require_no_traceback(self._folder)
        if not (added := [call.added_s for call in timed if not call.error]):
            sys.exit(f"{self.name} answered no call.")
        checkouts.require_one_line(checkouts.workers_of(self.config)[0], self.config["token"], "r1-0")
        each = {name: (after[name] - before[name]) / len(added) for name in after}
        return Counter(call.error for call in timed if call.error), {
            "calls": len(added),
            "calls/s": 1 / each.pop("at"),
            **each,
            "p50 ms": quantile_ms(steady, 0.5),
            "p99 ms": quantile_ms(steady, 0.99),
            "worst": quantile_ms(steady, 1),
            **({"wave ms": _wave_ms(calls, self._commit)} if self._commit else {}),
        }


def _wave_ms(calls, commit):
    """Until the last held reply has come, and the last queued call has reached the model."""
    ends = (
        each.asked if each.asked > commit else each.came
        for each in calls
        if each.sent < commit and not each.asked < commit < each.made
    )
    return 1000 * (max(ends) - commit)


def _read(pid, name):
    return Path(f"/proc/{pid}/{name}").read_text()


def _cpu_ms(pid):
    return 1000 * time.clock_gettime(~pid << 3 | 2)  # As `clock_getcpuclockid` gives.


def take_turns(runs, cores, until):
    """The cores of a virtual machine differ in speed, so the workers go round them."""
    while (now := time.time()) < until:
        for place, run in enumerate(runs):
            run.move_to(cores[(place + int(now / TURN_S)) % len(runs)])
        checkouts.sleep_until(min(until, now + TURN_S - now % TURN_S))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("checkouts", nargs="+", type=Path)
    add("--kind", choices=KINDS + HEAVY_KINDS, default="chat")
    add("--sending", choices=SENDINGS, nargs="+", default=["whole"], help="each checkout runs with each")
    add("--kb", type=float, default=250, help="the mean size of a request")
    add("--rollouts", type=int, default=780)
    add("--hosts", type=int, default=4, help="each leads two shards")
    add("--servers", type=int, default=1, help="of the model")
    add("--warm", type=float, default=18, help="a rollout's first call here has a whole history to store")
    add("--seconds", type=float, default=20)
    add("--hold", type=float, default=0, help="the timed part begins with a pause of so many seconds")
    add("--first", nargs="+", default=[], metavar="LINE", help="of Python, for each process to start with")
    add("--during", metavar="COMMAND", help="such as a profiler. It gets $NAME and $WORKER")
    options = parser.parse_args()
    choices, cores = list(product(options.checkouts, options.sending)), sorted(os.sched_getaffinity(0))
    if len(cores) <= len(choices):
        parser.error("It needs more cores than runs.")
    os.sched_setaffinity(0, cores[len(choices) :])
    with ExitStack() as stack:
        runs = [Run(checkout.resolve(), sending, options, stack) for checkout, sending in choices]
        for run in runs:
            checkouts.until_healthy(run.config)
        timed = time.time() + 1 + options.warm
        for run in runs:
            run.start(timed - options.warm, timed + options.seconds + 1)
        take_turns(runs, cores, timed)
        watchers = [run.watch(options.during) for run in runs if options.during]
        before = [run.usage() for run in runs]
        with ThreadPoolExecutor(len(runs)) as pool:
            pauses = [pool.submit(run.pause) for run in runs if options.hold]
            take_turns(runs, cores, timed + options.seconds)
        for pause in pauses:
            pause.result()
        after = [run.usage() for run in runs]
        for watcher in watchers:
            watcher.wait()
        results = list(map(Run.figures, runs, before, after))
    print(f"{options.kind:24}", *(f"{name:>9}" for name in results[0][1]))
    for run, (errors, figures) in zip(runs, results, strict=True):
        print(f"{run.name:24}", *(f"{value:9.2f}" for value in figures.values()), dict(errors) or "")


if __name__ == "__main__":
    main()
