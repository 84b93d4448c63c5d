"""A trainer that deletes ended rollouts and old checkpoints, and the scenarios that put that to the test."""

import asyncio
import time
import zlib
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from rollbook.drill.cluster import Host
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import after, kill_host, kill_worker, reopen_cluster, revive_host
from rollbook.drill.footprint import bytes_under
from rollbook.drill.readings import insist
from rollbook.drill.record import Deletion, Dropped
from rollbook.drill.scenarios import RECOVERY_LIMIT_S, SMALL, scenario
from rollbook.drill.trainer import Trainer

SWEEP_S = 1.0
FILLING_LIMIT_S = 300
FREEING_LIMIT_S = 60


async def delete_ended(trainer: Trainer, *, spare_one_in: int = 8) -> None:
    """Read the rows of the ended rollouts, and delete them. A few are spared, to show that those stay."""
    book, timeline = trainer.book, trainer.timeline
    ended = [
        each.rollout for each in await insist(book.endings) if each.rollout.startswith(f"{trainer.run}-")
    ]
    if again := trainer.deleted.intersection(ended):
        raise DrillError(f"Rollout {min(again)} was deleted, and is still listed among the endings.")
    chosen = [each for each in ended if not spare_one_in or zlib.crc32(each.encode()) % spare_one_in]
    rollouts = await trainer.readings.settled(timeline, chosen)
    began = time.time()
    outcomes = await insist(lambda: book.delete_rollouts(rollouts, timeline=timeline))
    deleted = [each.name for each in outcomes if each.state == "deleted"]
    trainer.writer.write(Deletion(timeline, began, time.time(), deleted))
    trainer.deleted.update(deleted)
    if len(deleted) < len(rollouts):
        raise DrillError(
            next(f"An ended rollout was kept: {each.detail}" for each in outcomes if each.detail)
        )


async def keep_last(trainer: Trainer, count: int, prefix: str | None = None) -> None:
    """Each checkpoint is read once more just before it goes."""
    await trainer.first_readings()
    prefix = prefix or f"{trainer.run}-"
    old, trainer.committed = trainer.committed[:-count], trainer.committed[-count:]
    for pause in old:
        await trainer.readings.checkpoint(pause.name, pause.timeline)
    await insist(lambda: trainer.book.keep_last(count, prefix=prefix))
    trainer.writer.write(Dropped(time.time(), [pause.name for pause in old]))
    await trainer.readings.catalogue()


async def while_deleting(trainer: Trainer, *steps: Awaitable[object], spare_one_in: int = 8) -> None:
    async def sweep() -> None:
        while not (await asyncio.wait(tasks, timeout=SWEEP_S))[0] >= set(tasks):
            await delete_ended(trainer, spare_one_in=spare_one_in)

    async def take(step: Awaitable[object]) -> None:
        await step

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(take(step)) for step in steps]
        await sweep()


_SHORT_LIVED = replace(SMALL, profile=replace(SMALL.profile, turns=4, last_kb=30))


@scenario("retention", _SHORT_LIVED)
async def retention(trainer: Trainer) -> None:
    """Rollouts and checkpoints are deleted in and around pauses and faults, and restores bring some back."""
    checkpoint = partial(trainer.checkpoint, within_s=RECOVERY_LIMIT_S)
    await trainer.play()
    await trainer.checkpoint()
    await while_deleting(trainer, trainer.play())
    await trainer.play()
    in_pause = await trainer.try_checkpoint(prepared=delete_ended)
    await while_deleting(trainer, trainer.play())
    await while_deleting(trainer, trainer.checkpoint())
    await keep_last(trainer, 2)
    await while_deleting(trainer, trainer.play(), after(1, kill_worker)(trainer))
    await trainer.restore(in_pause.name)
    await while_deleting(trainer, trainer.play())
    await checkpoint()
    await keep_last(trainer, 1)  # With it goes the one that this timeline was restored from.

    killing = asyncio.ensure_future(_kill_a_host_soon(trainer))
    await while_deleting(trainer, trainer.play(), killing)
    await while_deleting(trainer, checkpoint())
    await keep_last(trainer, 2)
    await while_deleting(trainer, trainer.play(), revive_host(trainer, killing.result()))
    await checkpoint()
    await keep_last(trainer, 2)
    await while_deleting(trainer, trainer.play())
    await reopen_cluster(trainer)
    await trainer.restore(trainer.committed[0].name)
    await while_deleting(trainer, trainer.play())
    await checkpoint()


async def _kill_a_host_soon(trainer: Trainer) -> Host:
    await asyncio.sleep(1)
    return await kill_host(trainer)


@scenario("disk-quota", replace(_SHORT_LIVED, quota_mib=64))
async def disk_quota(trainer: Trainer) -> None:
    """Calls fill each host's quota. The trainer checkpoints, ends and deletes, and calls flow again."""
    await trainer.play()
    await trainer.checkpoint()
    await _until(trainer, "A disk is low", lambda levels: "low" in levels, FILLING_LIMIT_S)
    await _until(trainer, "A disk is full", lambda levels: "full" in levels, FILLING_LIMIT_S)
    await trainer.play()
    await trainer.checkpoint()
    await trainer.play()
    before = await trainer.fleet.replies()
    await delete_ended(trainer, spare_one_in=0)
    await trainer.checkpoint()
    await keep_last(trainer, 1)
    await _until(trainer, "No disk is full", lambda levels: "full" not in levels, FREEING_LIMIT_S)
    await while_deleting(trainer, trainer.play())
    if await trainer.fleet.replies() - before < trainer.settings.profile.rollouts:
        raise DrillError("The disks have room again, but calls do not flow.")
    await trainer.restore(await trainer.checkpoint())
    await trainer.play()


async def _until(trainer: Trainer, what: str, holds: Callable[[set[str]], bool], limit_s: float) -> None:
    began = time.monotonic()
    while not holds(set((await insist(trainer.book.status)).crowded.values())):
        if time.monotonic() > began + limit_s:
            raise DrillError(f"After {limit_s:g} s, this is still not so: {what}.")
        await asyncio.sleep(0.1)
    sizes = ", ".join(f"{bytes_under(Path(host.dir)) / 2**20:.1f}" for host in trainer.cluster.hosts)
    trainer.say(f"{what}, after {time.monotonic() - began:.1f} s. The hosts store {sizes} MiB")
