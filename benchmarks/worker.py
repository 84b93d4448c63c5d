"""One saturated worker's CPU per call, for each dialect and size, and how long a huge call holds up the rest.

To compare two checkouts on a noisy machine, run both at once with the same `--cpu`.
"""

import argparse
import asyncio
import json
import os
import tempfile
import time
from itertools import count
from pathlib import Path
from typing import NamedTuple

import uvloop

from rollbook.drill import processes
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.connection import Pool, post
from rollbook.drill.traffic.dialects import dialect_of
from rollbook.drill.traffic.episode import Script
from rollbook.drill.traffic.profile import Profile

WARM_UP_S = 1.5
DIALECTS = {each.path: each for each in (dialect_of(str(n), 0.7) for n in range(100))}
USUAL = Profile(first_kb=96, last_kb=160, group=1, latency_s=0, resample=0, fork=0)
SMALL = Profile(first_kb=1.5, last_kb=5, turns=6, reply_tokens=64, latency_s=0, resample=0, fork=0)


class Case(NamedTuple):
    profile: Profile = USUAL
    path: str = "chat/completions"
    stream: bool = False
    familiar: bool = True
    """Otherwise each request's spacing differs from the last one's, so that all of it must be read."""
    reuse: bool = True
    """Otherwise each call has a new connection."""


CASES = {
    "chat": Case(),
    "chat-unseen": Case(familiar=False),
    "chat-stream": Case(stream=True),
    "responses": Case(path="responses"),
    "responses-stream": Case(path="responses", stream=True),
    "messages": Case(path="messages"),
    "messages-stream": Case(path="messages", stream=True),
    "4kb": Case(SMALL),
    "4kb-connecting": Case(SMALL, reuse=False),
}


class Load:
    def __init__(self, url: str, token: str) -> None:
        self.url, self.token, self.pool, self.calls = url, token, Pool([url]), 0

    async def exchange(self, request: bytes, *, reuse: bool = True):
        connection, done = self.pool.take(self.url, reuse=reuse), asyncio.Event()
        connection.send(request, done.set)
        await done.wait()
        if reuse:
            self.pool.give_back(self.url, connection)
        else:
            connection.close()
        return connection.response

    async def agent(self, case: Case, script: Script, agent: int) -> None:
        dialect = DIALECTS[case.path]
        for number in count():
            episode = script.begin(agent, number)
            while not episode.ending:
                head, *rest = script.request(episode, 1).parts(stream=case.stream)
                body = dialect.spell([head + b" " * (0 if case.familiar else episode.turn), *rest])
                request = post(self.url, f"/r/{episode.rollout}/v1/{case.path}", self.token, body)
                if isinstance(reply := dialect.read(await self.exchange(request, reuse=case.reuse)), str):
                    raise DrillError(f"A call failed: {reply}")
                self.calls += 1
                episode = script.advance(episode, reply)


async def cost(load: Load, name: str, pid: int, seconds: float) -> None:
    def cpu_s() -> float:
        return next(each.cpu_s for each in processes.running() if each.pid == pid)

    script = Script(name, 0, CASES[name].profile)
    async with asyncio.TaskGroup() as group:
        agents = [group.create_task(load.agent(CASES[name], script, n)) for n in range(48)]
        await asyncio.sleep(WARM_UP_S)
        began, calls = cpu_s(), load.calls
        await asyncio.sleep(seconds)
        spent_s, calls = cpu_s() - began, load.calls - calls
        for agent in agents:
            agent.cancel()
    print(f"{name:17} {1000 * spent_s / calls:5.2f} ms a call, {spent_s / seconds:4.0%} busy", flush=True)


async def hold_up(load: Load) -> None:
    """The slowest answer to a request that needs only the event loop, during each of five calls."""
    script, worst_ms = Script("huge", 0, Profile(first_kb=4000, last_kb=4000, latency_s=0)), []
    for number in range(1, 6):
        episode = script.begin(0, number)
        body = script.request(episode, 1).parts(stream=False)
        path = f"/r/{episode.rollout}/v1/chat/completions"
        call, worst_s = asyncio.create_task(load.exchange(post(load.url, path, load.token, body))), 0.0
        while not call.done():
            began = time.monotonic()
            await load.exchange(post(load.url, "/nothing", load.token, []))
            worst_s = max(worst_s, time.monotonic() - began)
            await asyncio.sleep(0.001)
        if call.result().status != 200:
            raise DrillError(f"A huge call got {call.result().status}")
        worst_ms.append(round(1000 * worst_s))
    print(f"A first call of 4 MB held others up for at most {sorted(worst_ms)} ms")


async def main(options: argparse.Namespace, directory: Path) -> None:
    cluster = LocalCluster(directory, Settings(hosts=3, workers=1, processes=options.stubs, https=False))
    try:
        await cluster.start()
        load = Load(cluster.workers[0], json.loads((directory / "cluster.json").read_text())["token"])
        pid = await cluster.worker_pid(load.url)
        if options.cpu is not None:
            os.sched_setaffinity(pid, [options.cpu])
        for name in options.cases:
            await (hold_up(load) if name == "4mb" else cost(load, name, pid, options.seconds))
        status = Path(f"/proc/{pid}/status").read_text()
        print(f"Peak memory {int(status.partition('VmHWM:')[2].split()[0]) / 1000:.0f} MB")
    finally:
        await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=[*CASES, "4mb"], default=[*CASES, "4mb"])
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--stubs", type=int, default=4, help="The stub's processes.")
    parser.add_argument("--cpu", type=int, help="Pin the worker to this CPU.")
    with tempfile.TemporaryDirectory(prefix="rollbook-worker-") as folder:
        uvloop.run(main(parser.parse_args(), Path(folder) / "run"))
