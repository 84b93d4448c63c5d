"""How long lists of rollouts take: `python -m tests.page.measure_list DIR ROLLOUTS`, after `rollbook up`.

It first makes so many rollouts of one call each, and finishes nine in ten.
"""

import asyncio
import statistics
import sys
import time
from pathlib import Path

import aiohttp
from msgspec import json

from rollbook import Rollbook
from tests.support.http import bearer

SEARCHES = {"limit": 50}, {"prefix": "r-1234"}, {"state": "live"}, {"failed": True}, {}


async def fill(cluster, rollouts):
    numbers, worker = iter(range(rollouts)), cluster["hosts"][0]["workers"][0]
    call = {
        "model": "m",
        "messages": [{"role": "user", "content": "Hi"}],
        "stub": {"latency_s": 0, "tokens": 2},
    }

    async def agent(session):
        for number in numbers:
            steps = [(f"/r/r-{number}/v1/chat/completions", call), (f"/v1/rollouts/r-{number}/finish", {})]
            for path, body in steps if number % 10 else steps[:1]:
                async with session.post(worker + path, json=body) as response:
                    await response.read()

    async with aiohttp.ClientSession(headers=bearer(cluster["token"]), raise_for_status=True) as session:
        await asyncio.gather(*(agent(session) for _ in range(100)))


def main(directory, rollouts):
    asyncio.run(fill(json.decode(Path(directory, "cluster.json").read_bytes()), int(rollouts)))
    book = Rollbook.from_dir(directory)
    for search in SEARCHES:
        times = []
        for _ in range(3):
            began = time.perf_counter()
            found = sum(1 for _ in book.rollouts(**search))
            times.append(time.perf_counter() - began)
        print(f"{search}: {found:,} in {statistics.median(times):.3f} s", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
