"""CPU per call at saturation: rollbook, Agent Lightning, NeMo Gym and a pass-through, in turn, in one run.

All get the drill's traffic and the same stub, with the same numbers of callers for each process that serves
them, and start afresh for each number. Rollbook's figure counts every process and all three copies, and is
printed only if the drill's checks pass. It needs `uv`, which installs each peer apart.
Every gateway runs on the Python that runs this script, and the peers need 3.13.14 or later.
"""

import argparse
import asyncio
import json
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import AsyncExitStack, suppress
from itertools import product
from pathlib import Path
from statistics import median
from typing import NamedTuple

import aiohttp
from gateways import RUN, AgentLightning, Launch, NemoGym, PassThrough, Peer
from msgspec.structs import replace

from rollbook.drill import bench, processes
from rollbook.drill.cluster import free_ports
from rollbook.drill.errors import DrillError
from rollbook.drill.record import Attempt, read
from rollbook.drill.scenarios import Scenario
from rollbook.drill.session import perform
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.fleet import open_fleet
from rollbook.drill.traffic.generator import Setup
from rollbook.drill.traffic.profile import Profile
from rollbook.drill.trainer import Trainer
from rollbook.host.process import child

LOADS = {
    "128kb": bench.SATURATING,
    "4kb": replace(bench.SATURATING, first_kb=1.5, last_kb=5, turns=6, reply_tokens=64),
}
LOAD_PROCESSES = 12
"""Of the stub, which takes more CPU a call than rollbook does."""
SATURATED = 0.85
HOSTS = 3
SAMPLES = 40
"""Rollouts whose samples are checked, which is slow. Every call's fate and reply is checked."""
FEW_CALLERS, MORE_CHECKPOINTS = 16, 5
"""With fewer, a checkpoint often holds no reply, which leaves the first promise untested."""
WARM_UP_S = 0.5
"""And then until each caller has had a reply. Rollbook gets the drill's."""


class Result(NamedTuple):
    load: str
    round: int
    gateway: str
    callers: int
    cpu_ms: float
    by_kind: dict[str, float]
    calls_per_s: float
    busiest: float


class Started(NamedTuple):
    gateway: PassThrough
    callers: int
    port: int
    directory: Path
    server: asyncio.subprocess.Process


def rollbook_cost(load: Profile, callers: int, options: argparse.Namespace) -> bench.Cost:
    cost = bench.Cost(lap=callers * HOSTS * options.workers)
    base = Settings(
        hosts=HOSTS, workers=options.workers, processes=LOAD_PROCESSES * options.workers, https=False
    )
    scenario = bench.saturation(base, options.seconds, cost, replace(load, rollouts=callers))
    settings = replace(scenario.settings, most_samples=SAMPLES)

    async def script(trainer: Trainer) -> None:
        await scenario.script(trainer)
        for _ in range(MORE_CHECKPOINTS * (callers < FEW_CALLERS)):
            await trainer.checkpoint()
            await trainer.play(0.2)

    report = perform(Scenario(scenario.name, script, settings))
    if not report.passed:
        raise DrillError("\n".join(report.verdict_lines()))
    return cost


async def others_costs(
    gateways: list[PassThrough], load: Profile, options: argparse.Namespace
) -> list[tuple[str, int, bench.Cost]]:
    """They are slow to start, so all start at once. Each is idle until its turn."""
    points = list(product(gateways, options.callers))
    root, stub_port = Path(tempfile.mkdtemp(prefix="rollbook-cost-")), free_ports(1 + 2 * len(points))
    upstream = f"http://127.0.0.1:{stub_port}/v1"
    async with AsyncExitStack() as stack:

        async def start(launch: Launch, directory: Path) -> asyncio.subprocess.Process:
            directory.mkdir(exist_ok=True)
            log = stack.enter_context((directory / "log").open("wb"))
            how = {"env": os.environ | launch.environment, "stdout": log, "stderr": log, "cwd": directory}
            return await stack.enter_async_context(child(launch.command, grace_s=0.1, own_group=True, **how))

        stub, started = await start(stub_for(load, stub_port), root), []
        for index, (gateway, callers) in enumerate(points):
            port, directory = stub_port + 1 + 2 * index, root / f"{gateway.name}-{callers}"
            server = await start(gateway.launch(port, upstream, directory), directory)
            started.append(Started(gateway, callers, port, directory, server))
        await until_listening(stub_port, stub, root)
        for each in started:
            await until_listening(each.port, each.server, each.directory)
        costs = [
            (each.gateway.name, each.callers, await gateway_cost(each, load, upstream, options.seconds))
            for each in started
        ]
    shutil.rmtree(root)
    return costs


def stub_for(load: Profile, port: int) -> Launch:
    """NeMo Gym refuses the field that steers the stub, so options set the same reply length."""
    serve = [sys.executable, "-m", "rollbook", "stub", f"--port={port}", f"--processes={LOAD_PROCESSES}"]
    tokens = [f"--tokens={load.reply_tokens}", f"--tokens-p99={load.reply_tokens}"]
    return Launch([*serve, *tokens, "--latency=0", "--tool-rate=0.7"], {})


async def gateway_cost(started: Started, load: Profile, upstream: str, seconds: float) -> bench.Cost:
    gateway, callers, port, directory, server = started
    url, cost = f"http://127.0.0.1:{port}", bench.Cost(lap=callers)
    profile = replace(load, rollouts=callers, route=gateway.route, token_sample=0, steered=False)
    generators = min(callers, max(2, callers // 16), LOAD_PROCESSES)
    async with aiohttp.ClientSession(url, raise_for_status=True) as session:
        await gateway.prepare(session, upstream, callers)
        async with open_fleet(
            Setup(RUN, 0, 0, profile, [url], "none", 1, str(directory), 0, generators)
        ) as fleet:
            await fleet.start()
            await asyncio.sleep(WARM_UP_S)
            await cost.measure(fleet, lambda: group_cpu_s(server.pid), seconds)
        await check_served(gateway, session, directory)
    os.killpg(server.pid, signal.SIGKILL)  # It would go on with its open calls during the next one's turn.
    return cost


def group_cpu_s(leader: int) -> bench.CpuTimes:
    return {(each.pid, "gateway"): each.cpu_s for each in processes.running() if each.group == leader}


async def until_listening(port: int, server: asyncio.subprocess.Process, directory: Path) -> None:
    while server.returncode is None:
        with suppress(OSError):
            _, writer = await asyncio.open_connection("127.0.0.1", port)
            return writer.close()
        await asyncio.sleep(0.1)
    raise DrillError(f"A gateway did not start. See {directory / 'log'}")


async def check_served(gateway: PassThrough, session: aiohttp.ClientSession, directory: Path) -> None:
    """A gateway that fails calls, or stores nothing, is doing other work than rollbook."""
    events = (event for path in directory.glob("clients-*") for event in read(path))
    attempts = [event for event in events if isinstance(event, Attempt)]
    if errors := Counter(each.error for each in attempts if each.error and not each.left):
        raise DrillError(f"{gateway.name} failed calls: {dict(errors)}. See {directory / 'log'}")
    [(rollout, replies)] = Counter(each.rollout for each in attempts if each.taken).most_common(1)
    stored = await gateway.recorded(session, directory, rollout)
    if stored is not None and stored < replies:
        raise DrillError(f"{gateway.name} stored {stored} of {replies} calls. See {directory}")


def describe(load: str, round: int, name: str, callers: int, cost: bench.Cost) -> Result:
    by_kind = {kind: 1000 * spent_s / cost.calls for kind, spent_s in cost.cpu_s.items()}
    total_ms, rate = sum(by_kind.values()), cost.calls / cost.seconds
    parts = ", ".join(f"{kind} {ms:.2f}" for kind, ms in sorted(by_kind.items())) * (len(by_kind) > 1)
    print(
        f"{load:6} round {round}  {name:16} {callers:3} callers {total_ms:6.2f} ms a call  "
        f"{rate:6,.0f} calls/s  busiest process {cost.busiest:4.0%}"
        f"{' (not saturated)' * (cost.busiest < SATURATED)}  {parts}",
        flush=True,
    )
    return Result(load, round, name, callers, total_ms, by_kind, rate, cost.busiest)


def measurements(gateways: list[PassThrough], options: argparse.Namespace) -> Iterator[Result]:
    for round, load in product(range(1, options.rounds + 1), options.loads):
        for callers in options.callers:
            yield describe(load, round, "rollbook", callers, rollbook_cost(LOADS[load], callers, options))
        for name, callers, cost in (
            asyncio.run(others_costs(gateways, LOADS[load], options)) if gateways else ()
        ):
            yield describe(load, round, name, callers, cost)


def summarise(load: str, results: list[Result], peers: list[str]) -> None:
    """A gateway's best is its lowest time in each round, at any number of callers."""
    times: dict[str, dict[str, list[float]]] = {}
    for result in results:
        if result.load == load:
            column = f"{result.callers} callers"
            times.setdefault(result.gateway, {}).setdefault(column, []).append(result.cpu_ms)
    for row in times.values():
        row["its best"] = [min(each) for each in zip(*row.values(), strict=True)]
    ours = times["rollbook"]
    if peers:
        for label, against in ("peer / rollbook", None), ("peer's best / rollbook", "its best"):
            times[label] = {
                column: [
                    min(times[peer][against or column][n] for peer in peers) / ms for n, ms in enumerate(own)
                ]
                for column, own in ours.items()
            }
    print(
        f"\n{load}: ms of CPU a call, and the faster peer's over rollbook's in the same round; median (range)"
    )
    for label, cells in [
        ("", list(ours)),
        *((name, map(spread, row.values())) for name, row in times.items()),
    ]:
        print(f"  {label:23}", *(f"{cell:23}" for cell in cells))


def spread(values: list[float]) -> str:
    return f"{median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def main() -> None:
    kinds = {kind.name: kind for kind in (AgentLightning, NemoGym, PassThrough)}
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    add("--against", nargs="*", choices=kinds, default=list(kinds))
    add("--rounds", type=int, default=3)
    add("--seconds", type=float, default=2, help="the least for which each is timed")
    add("--workers", type=int, default=1, help="on each of rollbook's three hosts")
    add("--callers", nargs="+", type=int, default=[4, 64, 256], help="for each process that serves calls")
    add("--environments", type=Path, default=Path(".tools/peers"), help="where the peers are installed")
    add("--out", type=Path, help="write every measurement to this JSON file")
    options = parser.parse_args()

    gateways = [
        kind(options.environments) if issubclass(kind, Peer) else kind()
        for kind in map(kinds.get, options.against)
    ]
    results = list(measurements(gateways, options))
    for name in options.loads:
        summarise(name, results, [gateway.name for gateway in gateways if isinstance(gateway, Peer)])
    if options.out:
        options.out.write_text(json.dumps([each._asdict() for each in results], indent=1))


if __name__ == "__main__":
    try:
        main()
    except DrillError as error:
        sys.exit(str(error))
