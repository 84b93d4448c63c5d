"""How long a rewind of many rollouts takes, and what other rollouts' calls notice of it.

Each rollout has `--turns` calls in the checkpoint, and makes one more before each rewind.
"""

import argparse
import asyncio
import itertools
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import aiohttp

from rollbook import AsyncRollbook


async def measure(book: AsyncRollbook, http: aiohttp.ClientSession, options: argparse.Namespace) -> None:
    ids = [f"task-{number}" for number in range(options.rollouts)]
    urls, keys = {id: book.base_url(id) for id in ids}, {id: book.key(id) for id in ids}
    histories = {id: [{"role": "user", "content": id}] for id in ids}
    numbers = itertools.count()

    async def call(url: str, key: str, history: list[dict]) -> dict:
        body = {"model": "stub", "messages": history, "max_tokens": 8}
        async with http.post(f"{url}/chat/completions", json=body, headers={"x-api-key": key}) as response:
            return await response.json()

    async def turn_of_each() -> list[dict]:
        return await asyncio.gather(*(call(urls[id], keys[id], histories[id]) for id in ids))

    async def stand_by(seconds: list[float]) -> None:
        while True:
            id = f"beside-{next(numbers)}"
            url, key, began = book.base_url(id), book.key(id), time.perf_counter()
            await call(url, key, [{"role": "user", "content": id}])
            seconds.append(time.perf_counter() - began)

    kept = set()
    for _ in range(options.turns):
        for id, reply in zip(ids, await turn_of_each(), strict=True):
            histories[id] += reply["choices"][0]["message"], {"role": "user", "content": "Go on."}
            kept.add(reply["id"])
    async with book.checkpoint("base"):
        pass
    for life in range(1, options.repeats + 1):
        await turn_of_each()
        others = asyncio.create_task(stand_by(seconds := []))
        await asyncio.sleep(1)
        usual, began = len(seconds), time.perf_counter()
        answers = await book.rewind(dict.fromkeys(ids, life), to="base")
        took = time.perf_counter() - began
        await asyncio.sleep(0.5)
        assert others.cancel(), others.exception()
        assert {(each.state, each.life) for each in answers} == {("rewound", life + 1)}
        assert {row.id async for row in book.calls() if row.rollout in keys} == kept
        keys |= {each.rollout: each.key for each in answers}
        print(
            f"{len(ids):,} rollouts of {options.turns} calls: {took:.3f} s. Another's slowest call: "
            f"{1e3 * max(seconds[usual:]):.0f} ms (before: median "
            f"{1e3 * statistics.median(seconds[:usual]):.0f}, slowest {1e3 * max(seconds[:usual]):.0f})",
            flush=True,
        )


async def run(directory: Path, options: argparse.Namespace) -> None:
    async with aiohttp.ClientSession(raise_for_status=True) as http:
        await measure(AsyncRollbook.from_dir(directory), http, options)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rollouts", type=int, default=2000)
    parser.add_argument("--turns", type=int, default=30)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        directory = Path(folder, "run")
        command = [sys.executable, "-m", "rollbook", "up", "--dir", directory, "--hosts=3", "--workers=1"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
            try:
                while not (directory / "cluster.json").exists() and cluster.poll() is None:
                    time.sleep(0.1)
                asyncio.run(run(directory, options))
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
