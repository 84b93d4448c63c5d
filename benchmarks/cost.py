"""CPU per call at saturation: rollbook, Agent Lightning, NeMo Gym and a pass-through, in turn, in one run.

All get the drill's traffic and the same stub. Rollbook's figure counts every process and all three copies,
and is printed only if the drill's checks pass. It needs `uv`, which installs each peer apart.
Every gateway runs on the Python that runs this script, and the peers need 3.13.14 or later.
"""

import argparse
import asyncio
import json
import os
import shutil
import sys
import tempfile
from collections import Counter
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from statistics import median

import aiohttp
from gateways import RUN, AgentLightning, NemoGym, PassThrough, Peer
from msgspec.structs import replace

from rollbook.drill import bench, processes
from rollbook.drill.cluster import free_ports
from rollbook.drill.errors import DrillError
from rollbook.drill.record import Attempt, read
from rollbook.drill.session import perform
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.fleet import open_fleet
from rollbook.drill.traffic.generator import Setup
from rollbook.drill.traffic.profile import Profile
from rollbook.host.process import child

LOADS = {
    "128kb": bench.SATURATING,
    "4kb": replace(bench.SATURATING, first_kb=1.5, last_kb=5, turns=6, reply_tokens=64),
}
LOAD_PROCESSES = 12
"""Of the stub, which takes more CPU a call than rollbook does."""
SATURATED = 0.85


def rollbook_cost(load: Profile, options: argparse.Namespace) -> bench.Cost:
    cost = bench.Cost()
    base = Settings(hosts=3, workers=options.workers, processes=LOAD_PROCESSES * options.workers)
    report = perform(bench.saturation(base, options.seconds, cost, replace(load, rollouts=options.callers)))
    if not report.passed:
        raise DrillError("\n".join(report.verdict_lines()))
    return cost


async def gateway_cost(gateway: PassThrough, load: Profile, callers: int, seconds: float) -> bench.Cost:
    directory, port, cost = Path(tempfile.mkdtemp(prefix="rollbook-cost-")), free_ports(3), bench.Cost()
    url, stub = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 2}"
    launch = gateway.launch(port, f"{stub}/v1", directory)

    steering = ("--latency=0", f"--tokens={load.reply_tokens}", f"--tokens-p99={load.reply_tokens}")
    serve = (sys.executable, "-m", "rollbook", "stub", f"--port={port + 2}", f"--processes={LOAD_PROCESSES}")
    profile = replace(load, rollouts=callers, route=gateway.route, token_sample=0, steered=False)
    setup = Setup(
        RUN, 0, 0, profile, [url], "none", 1, str(directory), 0, min(callers, max(2, callers // 16))
    )
    async with AsyncExitStack() as stack:
        log = stack.enter_context((directory / "log").open("wb"))
        output = {"grace_s": 2, "own_group": True, "stdout": log, "stderr": log, "cwd": directory}
        await stack.enter_async_context(child([*serve, *steering, "--tool-rate=0.7"], **output))
        server = await stack.enter_async_context(
            child(launch.command, env=os.environ | launch.environment, **output)
        )
        for address in (port + 2, port):
            await until_listening(address, server, directory)
        session = await stack.enter_async_context(aiohttp.ClientSession(url, raise_for_status=True))
        await gateway.prepare(session, f"{stub}/v1", callers)
        async with open_fleet(setup) as fleet:
            await fleet.start()
            await asyncio.sleep(bench.WARM_UP_S)
            await cost.measure(fleet, lambda: group_cpu_s(server.pid), seconds)
        await check_served(gateway, session, directory)
    shutil.rmtree(directory)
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


def describe(load: str, round: int, name: str, cost: bench.Cost) -> dict:
    by_kind = {kind: 1000 * spent_s / cost.calls for kind, spent_s in cost.cpu_s.items()}
    total_ms, rate = sum(by_kind.values()), cost.calls / cost.seconds
    parts = ", ".join(f"{kind} {ms:.2f}" for kind, ms in sorted(by_kind.items())) * (len(by_kind) > 1)
    print(
        f"{load:6} round {round}  {name:16} {total_ms:6.2f} ms a call  {rate:6,.0f} calls/s  busiest process "
        f"{cost.busiest:4.0%}{' (not saturated)' * (cost.busiest < SATURATED)}  {parts}",
        flush=True,
    )
    figures = {"cpu_ms": total_ms, "by_kind": by_kind, "calls_per_s": rate, "busiest": cost.busiest}
    return {"load": load, "round": round, "gateway": name, **figures}


def summarise(load: str, results: list[dict], peers: list[str]) -> None:
    times: dict[str, list[float]] = {}
    for result in results:
        if result["load"] == load:
            times.setdefault(result["gateway"], []).append(result["cpu_ms"])
    ours = times["rollbook"]
    if peers:
        times["the faster peer"] = [min(each) for each in zip(*map(times.get, peers), strict=True)]
    print(f"\n{load}: ms of CPU a call, and the ratio to rollbook's in the same round; median (range)")
    for name, theirs in times.items():
        ratios = [other / own for other, own in zip(theirs, ours, strict=True)]
        print(f"  {name:16} {spread(theirs):24} x {spread(ratios)}")


def spread(values: list[float]) -> str:
    return f"{median(values):.2f} ({min(values):.2f} to {max(values):.2f})"


def main() -> None:
    kinds = {kind.name: kind for kind in (AgentLightning, NemoGym, PassThrough)}
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    add("--against", nargs="*", choices=kinds, default=list(kinds))
    add("--rounds", type=int, default=3)
    add("--seconds", type=float, default=10, help="how long each is timed")
    add("--workers", type=int, default=1, help="on each of rollbook's three hosts")
    add("--callers", type=int, default=64, help="for each of rollbook's workers")
    add("--peer-callers", type=int, help="for each other gateway; the default is where it does best")
    add("--environments", type=Path, default=Path(".tools/peers"), help="where the peers are installed")
    add("--out", type=Path, help="write every measurement to this JSON file")
    options = parser.parse_args()

    gateways = [
        kind(options.environments) if issubclass(kind, Peer) else kind()
        for kind in map(kinds.get, options.against)
    ]
    results = []
    for round in range(1, options.rounds + 1):
        for name in options.loads:
            results.append(describe(name, round, "rollbook", rollbook_cost(LOADS[name], options)))
            for gateway in gateways:
                callers = options.peer_callers or gateway.callers
                cost = asyncio.run(gateway_cost(gateway, LOADS[name], callers, options.seconds))
                results.append(describe(name, round, gateway.name, cost))
    for name in options.loads:
        summarise(name, results, [gateway.name for gateway in gateways if isinstance(gateway, Peer)])
    if options.out:
        options.out.write_text(json.dumps(results, indent=1))


if __name__ == "__main__":
    try:
        main()
    except DrillError as error:
        sys.exit(str(error))
