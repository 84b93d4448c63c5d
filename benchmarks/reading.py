"""Times loading, listing and saving a large checkpoint, with the cluster's CPU for each row.

    python benchmarks/reading.py [ROWS ...]

A few real rollouts are saved and then copied under new ids, so a million rows take a minute to make.
"""

import asyncio
import os
import random
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import aiohttp
from msgspec.structs import replace
from rig.checkouts import usage

sys.path.append(str(Path(__file__).parent.parent))
from rollbook import AsyncRollbook
from rollbook.archive import files
from rollbook.core.commands import ShardSeal
from rollbook.core.tally import Tally
from tests.support.cluster import running_cluster
from tests.support.http import bearer

TEMPLATES, MOST_TURNS, PART_ROLLOUTS = 16, 40, 256
WORDS = [f"w{number}" for number in range(5000)]


async def play(session, cluster, number):
    history, rng = [], random.Random(number)
    for _ in range(rng.randint(1, MOST_TURNS)):
        history.append({"role": "user", "content": " ".join(rng.choices(WORDS, k=rng.randint(20, 600)))})
        body = {"model": "stub", "messages": history, "stub": {"latency_s": 0, "tokens": 300}}
        url = f"{cluster.next_worker()}/r/t{number}/v1/chat/completions"
        async with session.post(url, json=body) as response:
            history.append((await response.json())["choices"][0]["message"])


def copy_of(rollout, number):
    def renamed(id):
        return id and f"{id[:-8]}{number:08x}"

    calls = [
        replace(call, id=renamed(call.id), parent=replace(call.parent, id=renamed(call.parent.id)))
        for call in rollout.calls
    ]
    return replace(rollout, id=f"task-{number}", calls=calls)


async def multiply(location, rows):
    archive, rng = files.Archive(location), random.Random(0)
    first = await archive.manifest("few")
    templates = [each for part in first.parts for each in await archive.rollouts(part)]
    packs = {file: size for file, size in first.files.items() if file.endswith(".pack")}
    parts = []
    while files.total(parts).rows < rows:
        numbers = range(start := len(parts) * PART_ROLLOUTS, start + min(PART_ROLLOUTS, rows // 20))
        rollouts = [copy_of(rng.choice(templates), number) for number in numbers]
        index = files.encode_index(rollouts, ())
        await archive.store.write(name := files.index_file(index), index)
        tally = Tally.of_all([call for each in rollouts for call in each.calls], held=False)
        parts.append(files.Part(0, len(parts), name, packs | {name: len(index)}, tally))
    name = f"rows-{rows}"
    checkpoint = replace(first.checkpoint, name=name, id=name, seals=(ShardSeal(0, files.total(parts)),))
    manifest = replace(first, checkpoint=checkpoint, parts=parts)
    await archive.store.write(files.manifest_file(name), files.encode(manifest))
    return name, files.total(parts).rows


def cpu_s():
    used = usage(os.getpid())
    return {"worker": used["worker.cpu_s"], "keeper": used["keeper.cpu_s"], "reader": time.process_time()}


@contextmanager
def timed(what, rows):
    before, began = cpu_s(), time.monotonic()
    yield
    took = time.monotonic() - began
    each = ", ".join(f"{role}s {1e6 * (s - before[role]) / rows:.0f}" for role, s in cpu_s().items())
    print(f"  {what}: {took:.2f} s, {rows / took:,.0f} rows/s. CPU a row, µs: {each}", flush=True)


async def drain(cluster, path):
    async with aiohttp.request(
        "GET", cluster.next_worker() + path, headers=bearer(cluster.token)
    ) as response:
        return sum([chunk.count(b"\n") async for chunk in response.content.iter_any()]) - 1


async def measure(cluster, location, name, rows, to):
    book = AsyncRollbook.from_dir(cluster.dir)
    print(f"{rows:,} rows:")
    with timed("Load", rows):
        await book.load(name, location)
    await book.restore(name)
    for path in "/v1/calls", f"/v1/checkpoints/{name}/calls", "/v1/calls?include=reply":
        with timed(f"GET {path}", rows):
            assert await drain(cluster, path) == rows
    with timed("book.calls", rows):
        assert sum([1 async for _ in book.calls()]) == rows
    with timed("book.all_samples", rows):
        assert sum([len(sample.spans) async for sample in book.all_samples(unproven="train")])
    with timed("Save", rows):
        saved = await book.save(name, to)
    print(f"  That was {saved.bytes / 1e6:.0f} MB.")


async def main(folder, sizes):
    location = str(folder / "archive")
    with running_cluster(folder / "few", hosts=1, workers=1) as cluster:
        async with aiohttp.ClientSession(headers=bearer(cluster.token), raise_for_status=True) as session:
            await asyncio.gather(*(play(session, cluster, number) for number in range(TEMPLATES)))
        async with (book := AsyncRollbook.from_dir(cluster.dir)).checkpoint("few"):
            pass
        await book.save("few", location)
    for size in sizes:
        name, rows = await multiply(location, size)
        with (
            tempfile.TemporaryDirectory(dir=folder) as own,
            running_cluster(Path(own, "cluster"), hosts=3, workers=1) as cluster,
        ):
            await measure(cluster, location, name, rows, Path(own, "saved"))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch), [*map(int, sys.argv[1:])] or [2000, 100_000]))
