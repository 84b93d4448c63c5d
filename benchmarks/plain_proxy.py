"""The latency that a proxy which records nothing adds under a timed run's load, to set beside rollbook's.

    python benchmarks/plain_proxy.py serve 8400 http://127.0.0.1:9000/v1      # in place of each worker
    python benchmarks/plain_proxy.py load tenfold --urls http://a:8400 ... --part 0 6  # for the agents

The proxy asks the model for token ids and leaves them out of its reply, as rollbook does. No call streams,
and no client gives up. Each machine prints the figures of its own agents, for the second half of the run.
"""

import argparse
import asyncio
import tempfile
import time
from pathlib import Path

import uvloop
from aiohttp import web
from msgspec.structs import replace
from pass_through import make_app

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
        await asyncio.sleep(options.seconds)
        until = time.time()
        await asyncio.sleep(profile.cycle_s)
    events = (event for path in Path(directory).glob("clients-*") for event in read(path))
    timed = [e for e in events if isinstance(e, Attempt) and until - options.seconds / 2 < e.sent < until]
    added = Spread.of([added_s(attempt) for attempt in timed if attempt.taken])
    errors = sum(bool(attempt.error and not attempt.left) for attempt in timed)
    print(
        f"{added.count} calls, {errors} errors, added {1000 * added.p50:.1f} ms, p99 {1000 * added.p99:.1f}"
    )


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
    given = parser.parse_args()
    if given.command == "serve":
        app, loop = make_app(given.upstream, cuts_ids=True), uvloop.new_event_loop()
        web.run_app(app, host=given.listen, port=given.port, access_log=None, backlog=8192, loop=loop)
    else:
        with tempfile.TemporaryDirectory(prefix="rollbook-plain-") as folder:
            asyncio.run(load(given, folder))
