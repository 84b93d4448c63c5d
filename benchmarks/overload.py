"""One worker under more calls than it can take: a burst, then a standing overload, then an easy load.

Calls come at set rates whatever the answers, and a 503 is retried twice after a second, as the SDKs do. The
machine's speed may vary during a run, so goodput is also given for each second of the worker's CPU. At the
end every reply must be a delivered row and every delivered row a reply, and no worker may have been evicted.
"""

import argparse
import asyncio
import json
import os
import random
import tempfile
import time
from collections import Counter
from itertools import count
from operator import truediv
from pathlib import Path
from typing import NamedTuple

import uvloop

from rollbook import AsyncRollbook
from rollbook.drill import processes
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.settings import Settings
from rollbook.drill.spread import Spread
from rollbook.drill.traffic.connection import Pool, post

ROLLOUTS = 200
CALLERS = 128
"""While capacity is measured."""
EASY = 0.45
"""Of capacity, after the overload."""
NORMAL_S = 0.5
"""A call is normal if its first try is served within this long."""


class Try(NamedTuple):
    sent: float
    ended: float
    error: str | None

    @property
    def took_s(self) -> float:
        return self.ended - self.sent


class Load:
    def __init__(self, url: str, token: str, pid: int, retries: int) -> None:
        self._retries = retries
        self._url, self._token, self._pid, self._pool = url, token, pid, Pool([url])
        self._numbers, self._histories = count(), [b""] * ROLLOUTS
        self.tries: list[Try] = []
        self.replies: set[str] = set()

    async def begin(self, kb: int) -> None:
        """Every later call goes on from its rollout's first, so its row is small, as most are."""
        words = [random.randbytes(3).hex() for _ in range(500)]
        for rollout in range(ROLLOUTS):
            first = {"role": "user", "content": " ".join(random.choices(words, k=kb * 1000 // 7))}
            reply = await self._send(rollout, [json.dumps(first).encode()], 0)
            self._histories[rollout] = json.dumps([first, reply["choices"][0]["message"]]).encode()[1:-1]

    async def call(self) -> None:
        number = next(self._numbers)
        messages = [self._histories[number % ROLLOUTS], b',{"role":"user","content":"%d"}' % number]
        for retry in range(1 + self._retries):
            await asyncio.sleep(bool(retry))
            if await self._send(number % ROLLOUTS, messages, retry):
                return

    async def _send(self, rollout: int, messages: list[bytes], retry: int) -> dict | None:
        rest = b'],"stub":{"latency_s":0,"tokens":64,"tool_calls":0,"reasoning":false}}'
        body, path = [b'{"model":"stub","messages":[', *messages, rest], f"/r/r{rollout}/v1/chat/completions"
        connection, done, sent = self._pool.take(self._url, reuse=True), asyncio.Event(), time.time()
        connection.send(
            post(self._url, path, self._token, body, f"x-stainless-retry-count: {retry}\r\n"), done.set
        )
        await done.wait()
        response = connection.response
        self._pool.give_back(self._url, connection)
        if connection.error or response.status not in (200, 503):
            raise DrillError(f"A call failed: {connection.error or response.body}")
        answer = json.loads(response.body)
        self.tries.append(Try(sent, response.arrived, answer.get("error", {}).get("code")))
        if response.status != 200:
            return None
        self.replies.add(answer["id"])
        return answer

    async def keep_calling(self, until: float) -> None:
        while time.time() < until:
            await self.call()

    async def offer(self, group: asyncio.TaskGroup, calls_per_s: float, seconds: float) -> None:
        began, made = time.time(), 0
        while (spent_s := time.time() - began) < seconds:
            for _ in range(due := int(spent_s * calls_per_s) - made):
                group.create_task(self.call())
            made += due
            await asyncio.sleep(0.005)

    def reading(self) -> tuple[float, float, int]:
        cpu_s = next(each.cpu_s for each in processes.running() if each.pid == self._pid)
        return time.time(), cpu_s, len(self.replies)

    def stub_share(self, since: tuple[float, float] = (0, 0)) -> tuple[float, float]:
        """The stub's CPU and the worker's. Their ratio follows goodput at any speed of the machine."""
        family = processes.family(os.getpid())
        stub_s = sum(each.cpu_s for each in family if each.kind == "stub")
        return stub_s - since[0], next(each.cpu_s for each in family if each.pid == self._pid) - since[1]

    def goodput(self, since: tuple[float, float, int]) -> tuple[float, float]:
        """For each second, and for each of the worker's CPU."""
        seconds, cpu_s, replies = (late - early for early, late in zip(since, self.reading(), strict=True))
        return replies / seconds, replies / cpu_s

    def describe(self, start: float, end: float) -> str:
        tries = [each for each in self.tries if start <= each.sent < end]
        parts = []
        for error, number in Counter(each.error for each in tries).items():
            took = Spread.of([each.took_s for each in tries if each.error == error])
            parts.append(f"{number} {error or 'served'} in {took.p50:.2f}, {took.p99:.2f}, {took.max:.2f} s")
        return "; ".join(parts) + " (p50, p99, max)"


async def checkpoint(book: AsyncRollbook, hold_s: float) -> None:
    await asyncio.sleep(2)
    async with book.checkpoint("overloaded"):
        await asyncio.sleep(hold_s)
    print("A checkpoint was committed.", flush=True)


async def measure(load: Load, book: AsyncRollbook, options: argparse.Namespace) -> None:
    await load.begin(options.kb)
    before, spent = load.reading(), load.stub_share()
    await asyncio.gather(*(load.keep_calling(before[0] + 6) for _ in range(CALLERS)))
    usual = truediv(*load.stub_share(spent))
    served, capacity = load.goodput(before)  # By its CPU, since these callers may not keep it busy.
    print(f"Capacity  {capacity:.0f} calls/s on a whole core, from {served:.0f} calls/s", flush=True)

    began = time.time()
    async with asyncio.TaskGroup() as group:
        await load.offer(group, capacity * options.burst / 2, 2)
    print(f"Burst     {load.describe(began, time.time())}", flush=True)

    async with asyncio.TaskGroup() as group:
        before, spent = load.reading(), load.stub_share()
        if options.hold:
            group.create_task(checkpoint(book, options.hold))
        await load.offer(group, capacity * options.times, options.seconds)
        (kept, kept_per_cpu_s), eased = load.goodput(before), time.time()
        by_stub = truediv(*load.stub_share(spent)) / usual
        await load.offer(group, capacity * EASY, options.after)
    print(f"Overload  {load.describe(before[0], eased)}")
    by_cpu = kept_per_cpu_s / capacity
    print(
        f"Goodput   {kept / capacity:.0%}, {by_cpu:.0%} for a second of CPU, {by_stub:.0%} by the stub's CPU"
    )
    refusals = sum(bool(each.error) and before[0] <= each.ended < eased for each in load.tries)
    if refusals > len(load.replies):
        spare_s = (kept / kept_per_cpu_s - kept / capacity) * (eased - before[0])
        print(f"Refusals  {1000 * spare_s / refusals:.2f} ms of CPU each, and a call {1000 / capacity:.2f}")
    last = max((each.sent for each in load.tries if each.error or each.took_s > NORMAL_S), default=0)
    for start in range(0, round(options.seconds + options.after), 5) if options.timeline else ():
        print(f"{start:5} s   {load.describe(before[0] + start, before[0] + start + 5)}")
    print(f"Recovery  {max(0, last - eased):.1f} s, of {options.after:g} watched")


async def main(options: argparse.Namespace, directory: Path) -> None:
    cluster = LocalCluster(directory, Settings(hosts=3, workers=1, processes=options.stubs, https=False))
    try:
        await cluster.start()
        url, token = cluster.workers[0], json.loads((directory / "cluster.json").read_text())["token"]
        load = Load(url, token, await cluster.worker_pid(url), options.retries)
        book = AsyncRollbook(cluster.workers[1:], token)
        await measure(load, book, options)
        await asyncio.sleep(1)
        if {call.id async for call in book.calls() if call.fate == "delivered"} != load.replies:
            raise DrillError("The ledger's delivered calls are not the replies that came.")
        # A call's id has the incarnation of its worker.
        if len({id.split("-")[2] for id in load.replies}) > 1:
            raise DrillError("The worker was evicted.")
        print(f"The ledger has all {len(load.replies)} replies, and the worker was not evicted.")
    finally:
        await cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--times", type=float, default=3, help="The overload, as a multiple of capacity.")
    parser.add_argument("--seconds", type=float, default=60, help="How long it lasts.")
    parser.add_argument("--after", type=float, default=20, help="How long the easy load lasts.")
    parser.add_argument("--burst", type=float, default=10, help="The seconds of work that come within two.")
    parser.add_argument("--retries", type=int, default=2, help="Of a call that gets a 503.")
    parser.add_argument("--hold", type=float, default=0, help="Pause for this long, early in the overload.")
    parser.add_argument("--timeline", action="store_true", help="Describe the tries sent in each 5 s.")
    parser.add_argument("--kb", type=int, default=128, help="The size of a request.")
    parser.add_argument("--stubs", type=int, default=4, help="The stub's processes.")
    with tempfile.TemporaryDirectory(prefix="rollbook-overload-") as folder:
        uvloop.run(main(parser.parse_args(), Path(folder) / "run"))
