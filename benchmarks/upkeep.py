"""How long calls wait for the keepers during snapshots and during compaction, without HTTP or a model.

The calls are those of `keepers.py`. The busiest half second shows how near a keeper came to a whole core.
"""

import argparse
import asyncio
import gc
import time
from pathlib import Path

import feeder
import uvloop
from keepers import Load, keeper_pids, loaded_cluster

from rollbook.core import commands
from rollbook.drill.spread import Spread

RESIDENT_TURNS = 16
"""Half of a rollout's, as in a steady run."""
SPARE_ONE_IN = 3
LIMIT_S = 120


async def timed(name: str, cluster, load: Load, rate: float, done) -> None:
    def cpu_s() -> list[float]:
        stats = [Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
        return [(int(each[13]) + int(each[14])) / 100 for each in stats]

    pids, load.waits_s, began, busiest = keeper_pids(cluster), [], time.monotonic(), 0.0
    offering = asyncio.create_task(load.offer(rate, LIMIT_S))
    while not done(time.monotonic() - began):
        assert not offering.done(), f"{name} took over {LIMIT_S} s."
        before, at = cpu_s(), time.monotonic()
        await asyncio.sleep(0.5)
        busiest = max(busiest, max(map(float.__sub__, cpu_s(), before)) / (time.monotonic() - at))
    load.stopping, seconds = True, time.monotonic() - began
    await offering
    waits, load.stopping = Spread.of([1000 * each for each in load.waits_s]), False
    print(
        f"{name:12} {seconds:5.1f} s {waits.count:6,} calls   p50 {waits.p50:5.1f}  p99 {waits.p99:6.1f}  "
        f"max {waits.max:6.1f} ms   busiest keeper {busiest:.0%}",
        flush=True,
    )


def segments(cluster) -> set[Path]:
    return set(Path(cluster.hosts[0].dir).glob("ledger/*.log"))


async def snapshots(options: argparse.Namespace) -> None:
    """It lasts until each shard has taken one, with all those rollouts in memory."""
    async with loaded_cluster(0, 100_000) as (cluster, load):
        left = iter(range(options.resident))

        async def fill() -> None:
            for number in left:
                await feeder.play(load.ledgers[0], load.run, f"resident-{number}", RESIDENT_TURNS)

        await asyncio.gather(*(fill() for _ in range(feeder.AT_ONCE)))
        old, ended = segments(cluster), []

        def done(seconds: float) -> bool:
            if len({path.name[:10] for path in segments(cluster) - old}) == load.run.shards:
                ended.append(seconds)
            return bool(ended) and seconds > ended[0] + 2

        await timed("snapshots", cluster, load, options.rate, done)


async def compaction(options: argparse.Namespace) -> None:
    """It lasts from the deletions until every shard has dropped its first segment, and 5 s more."""
    async with loaded_cluster(0, 150_000, turns=3) as (cluster, load):
        await timed("nothing", cluster, load, options.rate, lambda seconds: seconds > 20)
        first, ended = {path for path in segments(cluster) if len(path.suffixes) == 1}, []

        async def delete(ledger, run, rollouts: list[str]) -> None:
            for rollout in rollouts:
                await ledger.ask(ledger.shard_of(rollout), commands.Delete(rollout, run.epoch, run.epoch), 0)

        def done(seconds: float) -> bool:
            if not first & segments(cluster):
                ended.append(seconds)
            return bool(ended) and seconds > ended[0] + 5

        spent = [each for at, each in enumerate(load.finished) if at % SPARE_ONE_IN]
        await asyncio.gather(
            *(delete(load.ledgers[0], load.run, spent[at::64]) for at in range(64)),
            timed("compaction", cluster, load, options.rate, done),
        )


if __name__ == "__main__":
    parts = {part.__name__: part for part in (snapshots, compaction)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--parts", nargs="+", choices=parts, default=list(parts))
    parser.add_argument("--rate", type=int, default=180, help="calls a second")
    parser.add_argument("--resident", type=int, default=7500, help="rollouts in memory, over six shards")
    given = parser.parse_args()
    gc.disable()  # Its pauses here would count as the keepers'.
    for name in given.parts:
        uvloop.run(parts[name](given))
