"""How long a step of rollouts takes on stubs that have ranks, few slots and a prefix cache.

`burst` starts a whole step at once. `uneven` starts it while long generations fill most of one server.
`steps` runs four beside such generations, each as soon as the last has ended.
`steady` starts a rollout whenever one ends. Every call goes to a random worker.
To compare with hashing, give `--python` an environment that has journal/patches/placement-by-hash.patch.
"""

import argparse
import asyncio
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import aiohttp

from rollbook import AsyncRollbook

FIRST_PORT = 18100
LOADS = ("burst", "uneven", "steps", "steady")


class Step:
    def __init__(self, book: AsyncRollbook, http: aiohttp.ClientSession, options: argparse.Namespace) -> None:
        self.book, self.http, self.options = book, http, options
        self.workers = sorted({book.base_url(f"r{n}").partition("/r/")[0] for n in range(200)})

    async def call(self, id: str, history: list[dict], seconds: float) -> dict:
        url = f"{random.choice(self.workers)}/r/{id}/v1/chat/completions"
        body = {"model": "stub", "messages": history, "stub": {"latency_s": seconds, "tokens": 20}}
        async with self.http.post(url, json=body, headers={"x-api-key": self.book.key(id)}) as response:
            return await response.json()

    async def rollout(self, id: str) -> float:
        """Its id decides its turns and their lengths."""
        draw, history, began = random.Random(id), [], time.monotonic()
        for _ in range(draw.randint(4, 10)):
            history.append({"role": "user", "content": draw.randbytes(300).hex()})
            reply = await self.call(id, history, 0.4 * draw.lognormvariate(0, 0.4))
            history.append(reply["choices"][0]["message"])
            await asyncio.sleep(draw.expovariate(1 / 0.1))
        return time.monotonic() - began

    async def lane(self, name: str, rollouts: int) -> list[float]:
        return [await self.rollout(f"{name}-{number}") for number in range(rollouts)]

    async def stats(self) -> list[dict]:
        return [await (await self.http.get(f"{url}/stats")).json() for url in stub_urls(self.options)]

    async def occupy_first_server(self, name: str) -> list[asyncio.Task]:
        """As the tail of an earlier step does. No other is listed meanwhile, since new rollouts avoid it."""
        tail, number, urls = [], 0, [f"{url}/v1" for url in stub_urls(self.options)]
        await self.book.set_engines(urls[:1])
        while len(tail) < 0.75 * self.options.ranks * self.options.slots:
            before, number = await self.stats(), number + 1
            history = [{"role": "user", "content": "Think."}]
            task = asyncio.create_task(self.call(f"{name}-tail-{number}", history, 600))
            while total(after := await self.stats(), "requests") == total(before, "requests"):
                await asyncio.sleep(0.002)
            await asyncio.sleep(0.01)
            if after[0]["requests"] > before[0]["requests"] and await self.has_room():
                tail.append(task)
            else:
                task.cancel()
        await self.book.set_engines(urls)
        return tail

    async def has_room(self) -> bool:
        """A rank that the tail filled would never answer."""
        return all(rank["running"] <= 0.75 * self.options.slots for rank in (await self.stats())[0]["ranks"])

    async def tokens(self) -> tuple[int, int]:
        ranks = [rank for server in await self.stats() for rank in server["ranks"]]
        return total(ranks, "cached_tokens"), total(ranks, "prompt_tokens")

    async def measure(self, load: str, name: str) -> tuple[float, float, float]:
        options = self.options
        tail = await self.occupy_first_server(name) if load in ("uneven", "steps") else []
        lanes, each = options.servers * options.ranks * options.slots, 4 if load == "steady" else 1
        before, began = await self.tokens(), time.monotonic()
        took, size = [], int(options.fill * lanes)
        for step in range(4 if load == "steps" else 1):
            took += await asyncio.gather(*(self.lane(f"{name}-{step * size + n}", each) for n in range(size)))
        seconds, after = time.monotonic() - began, await self.tokens()
        for task in tail:
            task.cancel()
        mean = statistics.mean(one for lane in took for one in lane)
        return seconds, mean, 100 * (after[0] - before[0]) / (after[1] - before[1])


def total(counts: list[dict], name: str) -> int:
    return sum(each[name] for each in counts)


def stub_urls(options: argparse.Namespace) -> list[str]:
    return [f"http://127.0.0.1:{FIRST_PORT + number}" for number in range(options.servers)]


async def run(directory: Path, options: argparse.Namespace) -> None:
    connector = aiohttp.TCPConnector(limit=0)
    async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as http:
        step = Step(AsyncRollbook.from_dir(directory), http, options)
        await asyncio.sleep(3)  # For the ranks to be counted.
        for load in options.load or LOADS:
            runs = [await step.measure(load, f"{load}{number}") for number in range(options.repeats)]
            seconds, mean, cached = (
                f"{statistics.median(each):.1f} ({min(each):.1f} to {max(each):.1f})"
                for each in zip(*runs, strict=True)
            )
            print(f"{load}: step {seconds} s, mean rollout {mean} s, cached {cached} %", flush=True)


@contextmanager
def running(python: str, *words: str) -> Iterator[subprocess.Popen]:
    with subprocess.Popen([python, "-m", "rollbook", *words], stdout=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--load", choices=LOADS, action="append")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--ranks", type=int, default=2)
    parser.add_argument("--slots", type=int, default=8)
    parser.add_argument("--fill", type=float, default=1.25, help="rollouts for each slot")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--python", default=sys.executable, help="runs the cluster")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        stub = f"stub --json --ranks={options.ranks} --slots={options.slots}"
        stub += " --cache-tokens=100000 --prefill-rate=4000"
        for number in range(options.servers):
            stack.enter_context(running(sys.executable, *stub.split(), f"--port={FIRST_PORT + number}"))
        directory, upstreams = Path(folder, "run"), [f"--upstream={url}/v1" for url in stub_urls(options)]
        up = running(options.python, "up", f"--dir={directory}", "--hosts=1", "--workers=4", *upstreams)
        cluster = stack.enter_context(up)
        while not (directory / "cluster.json").exists() and cluster.poll() is None:
            time.sleep(0.1)
        asyncio.run(run(directory, options))


if __name__ == "__main__":
    main()
