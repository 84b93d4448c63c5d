"""The latency that a proxy which records nothing adds under a timed run's load, to set beside rollbook's.

    python plain_proxy.py serve 8400 http://127.0.0.1:9000/v1      # in place of each worker
    python plain_proxy.py load tenfold --urls http://a:8400 ... --part 0 6  # for the agents
    python plain_proxy.py cost --rollouts 2500   # all of it here, for the stub's and agents' CPU

The proxy asks the model for token ids and logprobs, and leaves them out of its reply, as rollbook does. No
call streams, and no client gives up. Each machine prints its own agents' figures for the run's second half.
"""

import argparse
import asyncio
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import uvloop
from aiohttp import web
from msgspec.structs import replace
from pass_through import make_app

from rollbook.drill import processes
from rollbook.drill.cluster import free_ports
from rollbook.drill.figures import Spread
from rollbook.drill.record import Attempt, read
from rollbook.drill.scale.figures import added_s
from rollbook.drill.scale.plan import PLANS
from rollbook.drill.traffic.fleet import open_fleet
from rollbook.drill.traffic.generator import Setup


async def load(options: argparse.Namespace, directory: str) -> None:
    profile = replace(PLANS[options.plan].settings.profile, stream=0, leave=0)
    profile = replace(profile, rollouts=options.rollouts or profile.rollouts)
    (part, parts), each = options.part, options.processes
    setup = Setup("plain", 7, 0, profile, options.urls, "none", 1, directory, 0, parts * each)
    async with open_fleet(setup, range(part * each, (part + 1) * each)) as fleet:
        await fleet.start(within_s=profile.cycle_s)
        await asyncio.sleep(options.seconds / 2)
        before = cpu_s()
        await asyncio.sleep(options.seconds / 2)
        until, used = time.time(), cpu_s() - before
        await asyncio.sleep(profile.cycle_s)
    events = (event for path in Path(directory).glob("clients-*") for event in read(path))
    timed = [e for e in events if isinstance(e, Attempt) and until - options.seconds / 2 < e.sent < until]
    added = Spread.of([added_s(attempt) for attempt in timed if attempt.taken])
    errors = sum(bool(attempt.error and not attempt.left) for attempt in timed)
    print(
        f"{added.count} calls, {errors} errors, added {1000 * added.p50:.1f} ms, p99 {1000 * added.p99:.1f}"
    )
    costs = (f"{kind} {1000 * used[kind] / len(timed):.2f}" for kind in ("stub", "generator") if used[kind])
    print(f"{2 * len(timed) / options.seconds:.0f} calls/s, CPU ms a call: {', '.join(costs)}")


def cpu_s() -> Counter[str]:
    return sum((Counter({each.kind: each.cpu_s}) for each in processes.family(os.getpid())), Counter())


def cost(options: argparse.Namespace, directory: str) -> None:
    """One process of the stub and one of agents, with three proxies between them."""
    stub, *ports = range(first := free_ports(4), first + 4)
    commands = [[__file__, "serve", str(port), f"http://127.0.0.1:{stub}/v1"] for port in ports]
    with ExitStack() as stack:
        for words in ["-m", "rollbook", "stub", f"--port={stub}"], *commands:
            started = subprocess.Popen([sys.executable, *words], stdout=subprocess.DEVNULL)
            stack.callback(stack.enter_context(started).kill)
        time.sleep(2)
        options.urls = [f"http://127.0.0.1:{port}" for port in ports]
        asyncio.run(load(options, directory))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    add = commands.add_parser("serve").add_argument
    add("port", type=int)
    add("upstream")
    add("--listen", default="127.0.0.1")
    add = commands.add_parser("load").add_argument
    add("plan", choices=PLANS)
    add("--urls", nargs="+", required=True)
    add("--part", nargs=2, type=int, default=(0, 1), metavar=("THIS", "ALL"))
    add("--processes", type=int, default=6)
    add("--rollouts", type=int)
    add("--seconds", type=float, default=40)
    alone = commands.add_parser("cost")
    alone.add_argument("--rollouts", type=int, default=2500)
    alone.add_argument("--seconds", type=float, default=30)
    alone.set_defaults(plan="tenfold", part=(0, 1), processes=1)
    given = parser.parse_args()
    if given.command == "serve":
        app, loop = make_app(given.upstream, cuts_ids=True), uvloop.new_event_loop()
        web.run_app(app, host=given.listen, port=given.port, access_log=None, backlog=8192, loop=loop)
    else:
        with tempfile.TemporaryDirectory(prefix="rollbook-plain-") as folder:
            cost(given, folder) if given.command == "cost" else asyncio.run(load(given, folder))
