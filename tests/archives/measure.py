"""Times saves, and a load into a new cluster: python -m tests.archives.measure [ROLLOUTS] [TURNS]"""

import asyncio
import random
import statistics
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import aiohttp

from rollbook import AsyncRollbook
from tests.support.cluster import running_cluster
from tests.support.http import bearer

STUB = ["--stub-args=--processes 2"]
WORDS = [f"w{number}" for number in range(5000)]


@contextmanager
def timed(what):
    began = time.monotonic()
    yield
    print(f"{what}: {time.monotonic() - began:.2f} s", flush=True)


async def turn(session, cluster, rollout, history):
    text = " ".join(random.Random(f"{rollout} {len(history)}").choices(WORDS, k=100))
    history.append({"role": "user", "content": text})
    body = {"model": "stub", "messages": history, "stub": {"latency_s": 0, "tokens": 300}}
    url = f"{cluster.next_worker()}/r/{rollout}/v1/chat/completions"
    async with session.post(url, json=body, headers=bearer(cluster.token)) as response:
        history.append((await response.json())["choices"][0]["message"])


async def play(cluster, histories):
    connector = aiohttp.TCPConnector(limit=8)
    async with aiohttp.ClientSession(connector=connector, raise_for_status=True) as session:
        await asyncio.gather(*(turn(session, cluster, *each) for each in histories.items()))


async def probe(cluster, what, work):
    """Makes one call after another while `work` runs."""
    working, waits = asyncio.ensure_future(work), []
    while not working.done():
        began = time.monotonic()
        await play(cluster, {f"probe-{began}": []})
        waits.append(1000 * (time.monotonic() - began))
    await working
    print(f"  {len(waits)} calls {what}: median {statistics.median(waits):.0f} ms, most {max(waits):.0f} ms")


async def save(cluster, name, archive):
    book = AsyncRollbook.from_dir(cluster.dir)
    async with book.checkpoint(name):
        pass
    with timed(f"save {name}"):
        saved = await book.save(name, archive)
    print(
        f"  {saved.counts.delivered:,} calls, {saved.bytes / 1e6:.1f} MB, {saved.new_bytes / 1e6:.1f} MB new"
    )


async def main(directory, rollouts=4000, turns=16):
    histories, archive = {f"task-{number}": [] for number in range(rollouts)}, directory / "archive"
    with running_cluster(directory / "old", hosts=3, workers=1, options=STUB) as old:
        for _ in range(turns - 1):
            await play(old, histories)
        await save(old, "first", archive)
        await save(old, "unchanged", archive)
        await play(old, histories)
        await save(old, "one-more-turn", archive)
        await probe(old, "when idle", asyncio.sleep(2))
        book = AsyncRollbook.from_dir(old.dir)
        await probe(old, "during a full save", book.save("one-more-turn", directory / "second"))
    with running_cluster(directory / "new", hosts=4, workers=1, options=STUB) as new:
        book = AsyncRollbook.from_dir(new.dir)
        with timed("load, restore and one call"):
            await book.load("one-more-turn", archive)
            await book.restore("one-more-turn")
            await play(new, {"task-0": histories["task-0"]})
        assert [call.parent.link async for call in book.calls("task-0")] == ["root", *["verified"] * turns]
        await save(new, "successor", archive)
        await probe(new, "during a load", book.load("first", archive))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch), *map(int, sys.argv[1:])))
