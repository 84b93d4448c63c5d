"""How fast one trainer process reads whole rollouts: 33 turns that grow to about 60,000 tokens.

A drill fills three hosts of one worker. Every way of reading must then give the same samples.
"""

import argparse
import asyncio
import json
import time
from collections import Counter
from pathlib import Path
from unittest.mock import patch
from zlib import crc32

import msgspec
from msgspec.structs import replace
from width import PLAIN, drill

from rollbook.client import AsyncRollbook, follow, transport
from rollbook.drill import processes

PROFILE = replace(PLAIN, rollouts=16, first_kb=20, last_kb=240, at_home=True)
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
        await measure(trainer.cluster.directory, options.repeats)

    if options.dir:
        asyncio.run(measure(options.dir, options.repeats))
    else:
        drill(script, PROFILE, processes=2)


if __name__ == "__main__":
    main()
