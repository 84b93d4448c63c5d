"""What `start` takes, and what a budget adds to the arrival of a rollout's call, by the rollout's length."""

import argparse
import asyncio
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from rollbook import AsyncRollbook

BUDGETS = {"plain": None, "max_calls": {"max_calls": 10**6}, "max_tokens": {"max_tokens": 10**9}}


async def measure(book: AsyncRollbook, http: aiohttp.ClientSession, options: argparse.Namespace) -> None:
    began = time.perf_counter()
    await asyncio.gather(*(book.start(f"task-{n}", max_calls=50) for n in range(options.rollouts)))
    print(f"{options.rollouts:,} starts at once: {time.perf_counter() - began:.2f} s")
    began = time.perf_counter()
    for number in range(100):
        await book.start(f"alone-{number}", max_calls=50)
    print(f"one start: {10 * (time.perf_counter() - began):.1f} ms")

    async def call(rollout: str, number: int, status: int = 200) -> float:
        body = {"model": "stub", "messages": [{"role": "user", "content": str(number)}], "max_tokens": 8}
        url, headers = f"{book.base_url(rollout)}/chat/completions", {"x-api-key": keys[rollout]}
        began = time.perf_counter()
        async with http.post(url, json=body, headers=headers) as response:
            assert response.status == status, await response.text()
            await response.read()
        return 1000 * (time.perf_counter() - began)

    budgets = BUDGETS | {"spent": {"max_calls": options.calls}}
    keys = {name: book.key(name) for name in budgets}
    for rollout, budget in zip(keys, budgets.values(), strict=True):
        if budget:
            await book.start(rollout, **budget)
    times = [[await call(rollout, number) for rollout in keys] for number in range(options.calls)]
    for name, own in zip(BUDGETS, zip(*times, strict=True), strict=False):
        first, last = statistics.median(own[:60]), statistics.median(own[-60:])
        print(f"{name}: {first:.2f} ms a call at first, {last:.2f} ms after {options.calls:,}")
    print(f"a refusal then: {statistics.median([await call('spent', -1, 400) for _ in range(60)]):.2f} ms")


async def main(directory: str, options: argparse.Namespace) -> None:
    async with aiohttp.ClientSession() as http:
        await measure(AsyncRollbook.from_dir(directory), http, options)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rollouts", type=int, default=4000)
    parser.add_argument("--calls", type=int, default=1000)
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", "rollbook", "up", "--dir", folder, "--stub-args", "--latency 0"]
        options = parser.parse_args()
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as up:
            try:
                while not Path(folder, "cluster.json").exists():
                    assert up.poll() is None, "The cluster did not start."
                    time.sleep(0.1)
                asyncio.run(main(folder, options))
            finally:
                up.terminate()
