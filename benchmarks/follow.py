"""How fast one trainer process reads whole rollouts: 33 turns that grow to about 60,000 tokens.

A drill fills three hosts of one worker. Every way of reading must then give the same samples.
A rank is also timed on workers that calls keep busy, where round trips count and not CPU.
"""

import argparse
import asyncio
import json
import time
from collections import Counter
from pathlib import Path
from statistics import median
from unittest.mock import patch
from zlib import crc32

import msgspec
from msgspec.structs import replace
from width import PLAIN, drill

from rollbook.client import AsyncRollbook, Sample, follow, transport
from rollbook.client.cluster import Cluster
from rollbook.drill import processes
from rollbook.drill.record import Deletion

PROFILE = replace(PLAIN, rollouts=16, first_kb=20, last_kb=240, at_home=True)
WORLD = 2
WAYS = {
    "JSON, one request": (False, 1),
    "JSON, abreast": (False, follow.ABREAST),
    "packed, one request": (True, 1),
    "packed, abreast": (True, follow.ABREAST),
}


def cpu_s(directory: Path) -> Counter:
    used = Counter(trainer=time.process_time())
    for host in json.loads((directory / "cluster.json").read_text())["hosts"]:
        for process in processes.family(host["pid"]):
            used[process.kind] += process.cpu_s
    return used


def digest(sample) -> tuple:
    arrays = sample.token_ids, sample.loss_mask, sample.logprobs
    return *map(crc32, arrays), crc32(msgspec.json.encode([sample.spans, sample.split, sample.left_out]))


async def samples(directory: Path, packed: bool, abreast: int):
    with (
        patch.object(follow, "ABREAST", abreast),
        patch.object(transport, "PACKED", transport.PACKED if packed else "application/unknown"),
    ):
        async for ended in AsyncRollbook.from_dir(directory).follow(wait=False):
            for sample in ended.samples:
                yield sample


async def measure(directory: Path, repeats: int) -> None:
    digests = [[digest(each) async for each in samples(directory, *way)] for way in WAYS.values()]
    assert digests[0] and all(each == digests[0] for each in digests), "The ways gave different samples."
    for _ in range(repeats):
        for name, way in WAYS.items():
            calls = tokens = 0
            before, began = cpu_s(directory), time.perf_counter()
            async for sample in samples(directory, *way):
                calls += sum(span.trained for span in sample.spans)
                tokens += len(sample.token_ids)
            seconds, used = time.perf_counter() - began, cpu_s(directory) - before
            costs = ", ".join(
                f"{kind} {1e6 * used[kind] / calls:.0f}" for kind in ("trainer", "worker", "keeper")
            )
            print(f"{name:20} {calls / seconds:7,.0f} calls/s. CPU a call, µs: {costs}", flush=True)
    print(f"{calls:,} calls in {len(digests[0]):,} samples of {tokens / len(digests[0]):,.0f} tokens")


async def one_rank(directory: Path, repeats: int, most: int) -> None:
    """The first `most` rollouts of each rank, in turn."""
    book = AsyncRollbook.from_dir(directory)
    for _ in range(repeats):
        calls, began = 0, time.perf_counter()
        for rank in range(WORLD):
            count = 0
            async for ended in book.follow(part=(rank, WORLD), group_until=".", wait=False):
                calls += sum(span.trained for sample in ended.samples for span in sample.spans)
                if (count := count + 1) == most:
                    break
        print(f"{'one rank, busy':20} {calls / (time.perf_counter() - began):7,.0f} calls/s", flush=True)


async def scattered(directory: Path, names: list[str]) -> None:
    """As in a large cluster, where rollouts that end together are on different shards."""
    via, times = transport.Transport(Cluster.from_dir(directory), 60), []
    for at in range(0, len(names) - 7, 8):
        began = time.perf_counter()
        await via.whole(f"/v1/samples?rollouts={','.join(names[at : at + 8])}", Sample)
        times.append(1000 * (time.perf_counter() - began))
    print(f"{'8 scattered, busy':20} {median(times):7.0f} ms, and {max(times):.0f} at worst", flush=True)


async def delete(trainer) -> None:
    book, directory = trainer.book, trainer.cluster.directory
    names = await trainer.readings.settled(trainer.timeline, [each.rollout for each in await book.endings()])
    before, began = cpu_s(directory), time.time()
    await book.delete_rollouts(names)
    seconds, used = time.time() - began, cpu_s(directory) - before
    trainer.writer.write(Deletion(trainer.timeline, began, time.time(), names))
    costs = ", ".join(
        f"{kind} {1e6 * used[kind] / len(names):.0f}" for kind in ("trainer", "worker", "keeper")
    )
    print(f"{'deleting':20} {len(names) / seconds:7,.0f} rollouts/s. CPU a rollout, µs: {costs}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--calls", type=int, default=10_000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--dir", type=Path, help="read this running cluster, in place of a new one")
    options = parser.parse_args()

    async def script(trainer):
        await trainer.fleet.start()
        while await trainer.fleet.replies() < options.calls:
            await asyncio.sleep(0.1)
        await trainer.checkpoint()
        await trainer.stop_agents()
        await measure(directory := trainer.cluster.directory, options.repeats)
        names = sorted(each.rollout for each in await trainer.book.endings())
        await trainer.fleet.start()
        await scattered(directory, names)
        await one_rank(directory, options.repeats, options.calls // 33 // WORLD)
        await trainer.stop_agents()
        await delete(trainer)

    if options.dir:
        asyncio.run(measure(options.dir, options.repeats))
    else:
        drill(script, PROFILE, processes=2)


if __name__ == "__main__":
    main()
