"""What checkpoints and calls cost when every agent has rollbook's HTTP client, and so gives receipts.

Run it in two checkouts to compare them. It fails unless every reply that an agent read is `delivered`.
"""

import argparse
import asyncio
import multiprocessing
import random
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from rollbook import Rollbook
from rollbook.agent import AsyncHttpClient
from rollbook.drill.processes import running

PAUSE_S, GAP_S, WARM_S = 2.0, 4.0, 12.0
Call = tuple[str, float, float]
"""Its id, when it was asked for, and when its reply was read."""


def play(callers: list[tuple[str, str]], until: float, tool_s: float) -> list[Call]:
    calls = []

    async def agent(http: AsyncHttpClient, url: str, key: str) -> None:
        history, tools = [{"role": "user", "content": url}], random.Random(url)
        await asyncio.sleep(tools.uniform(0, WARM_S / 2))
        while (asked := time.time()) < until:
            body = {"model": "stub", "messages": history}
            answer = await http.post(
                f"{url}/chat/completions", json=body, headers={"x-api-key": key}, timeout=None
            )
            reply = answer.raise_for_status().json()
            calls.append((reply["id"], asked, time.time()))
            history += reply["choices"][0]["message"], {"role": "user", "content": "Go on."}
            await asyncio.sleep(tools.expovariate(1 / tool_s))

    async def fleet() -> None:
        async with AsyncHttpClient() as http:
            await asyncio.gather(*(agent(http, *each) for each in callers))

    asyncio.run(fleet())
    return calls


def cluster_cpu_s(folder: Path) -> float:
    commands = ((each.pid, " ".join(each.command)) for each in running())
    pids = [pid for pid, words in commands if "rollbook.server" in words and str(folder) in words]
    return sum(int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) for pid in pids) / 1e9


def measure(folder: Path, options: argparse.Namespace) -> None:
    book = Rollbook.from_dir(folder)
    callers = [(book.base_url(f"task-{n}"), book.key(f"task-{n}")) for n in range(options.rollouts)]
    until, players = time.time() + WARM_S + options.checkpoints * (PAUSE_S + GAP_S + 0.5), options.players
    prepares, commits, reopenings = [], [], []
    with ProcessPoolExecutor(players, multiprocessing.get_context("spawn")) as pool:
        playing = [pool.submit(play, callers[n::players], until, options.tool_s) for n in range(players)]
        time.sleep(WARM_S)
        cpu_s, began = cluster_cpu_s(folder), time.time()
        for number in range(options.checkpoints):
            asked = time.time()
            with book.checkpoint(f"step-{number}"):
                prepares.append(time.time() - asked)
                time.sleep(PAUSE_S)
                reopenings.append(time.time())
            commits.append(time.time() - reopenings[-1])
            time.sleep(GAP_S)
        cpu_s, ended = cluster_cpu_s(folder) - cpu_s, time.time()
        calls = [call for each in playing for call in each.result()]
    read_at, waves, held, unsure = {id: at for id, _, at in calls}, [], [], 0
    for number, reopened in enumerate(reopenings):
        rows = [row.id for row in book.checkpoint_calls(f"step-{number}") if row.kind == "held"]
        waves.append(max(read_at[id] for id in rows) - reopened)
        held.append(len(rows))
        unsure += len(list(book.checkpoint_unconfirmed(f"step-{number}")))
    assert {row.id for row in book.calls() if row.fate == "delivered"} == read_at.keys()
    count = sum(began < at < ended for at in read_at.values())
    print(f"{count / (ended - began):.0f} calls/s, {statistics.median(held):.0f} held, {unsure} unconfirmed")
    print(f"the cluster's CPU: {1000 * cpu_s / count:.2f} ms a call")
    stalls = [prepare + wave for prepare, wave in zip(prepares, waves, strict=True)]
    for name, seconds in {
        "prepare": prepares,
        "last held reply": waves,
        "commit": commits,
        "stall": stalls,
    }.items():
        print(f"{name}: median {statistics.median(seconds):.3f} s, worst {max(seconds):.3f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    numbers = {"rollouts": 4000, "players": 12, "hosts": 3, "workers": 4, "checkpoints": 8}
    for name, default in (numbers | {"latency": 5.0, "tool_s": 2.0}).items():
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder, stub = Path(scratch, "run"), f"--stub-args=--latency {options.latency}"
        size = [f"--{name}={getattr(options, name)}" for name in ("hosts", "workers")]
        command = [sys.executable, "-m", "rollbook", "up", "--dir", folder, stub, *size]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
            try:
                while not (folder / "cluster.json").exists() and cluster.poll() is None:
                    time.sleep(0.1)
                measure(folder, options)
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
