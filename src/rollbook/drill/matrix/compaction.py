"""Faults that meet logs of many segments, while rollouts are deleted and the logs are compacted."""

import asyncio
import os
import time
from collections.abc import Callable

from rollbook.client import Verification
from rollbook.drill.cluster import Host
from rollbook.drill.deleting import keep_last, while_deleting
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import fault, revive_host
from rollbook.drill.matrix import harms, probes
from rollbook.drill.matrix.disks import Disk, Spans, mended
from rollbook.drill.trainer import Trainer

LIMIT_S = 180.0
SETTLED = slice(0, -2)
"""The segments that a restart is sure not to read."""


def _disk(trainer: Trainer, host: Host) -> Disk:
    return Disk(host.dir, trainer.rng)


async def _churn_until(trainer: Trainer, what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + LIMIT_S
    while not holds():
        if time.monotonic() > deadline:
            raise DrillError(f"After {LIMIT_S:g} s, this is still not so: {what}.")
        await while_deleting(trainer, trainer.play(1.5))
        await trainer.checkpoint(within_s=probes.PATIENCE_S)
        await keep_last(trainer, 1)
    trainer.say(what.capitalize())


async def _kill_in_compaction(trainer: Trainer, host: Host) -> None:
    """As it drops a segment. A leader is then about to move the next one's rows."""
    disk, death = _disk(trainer, host), await harms.kill_host(trainer, host)

    async def strike() -> None:
        files = set(disk.logs())
        while files <= (files := set(disk.logs())):
            await asyncio.sleep(0.002)
        await death.strike(trainer)

    striking = asyncio.ensure_future(strike())
    try:
        await _churn_until(trainer, f"host {host.name} was killed as it dropped a segment", striking.done)
    finally:
        striking.cancel()
    await disk.until_unused()


async def _until_trimmed_past(trainer: Trainer, host: Host, had: Spans) -> None:
    others = [_disk(trainer, other) for other in trainer.cluster.hosts if other is not host]

    def passed() -> bool:
        starts = [disk.spans() for disk in others]
        return all(each[shard].start > span.stop for each in starts for shard, span in had.items())

    await _churn_until(trainer, f"the other hosts have dropped all that {host.name} had", passed)


async def _bring_back(trainer: Trainer, host: Host) -> None:
    await while_deleting(trainer, trainer.play(), revive_host(trainer, host))
    await while_deleting(trainer, probes.until_whole(trainer))


async def _verify(trainer: Trainer, *, harmed: Host | None) -> Verification:
    """Whatever it repairs must be on the host that was harmed, and it must leave nothing."""
    report = await trainer.book.verify()
    for each in report.findings:
        if each.outcome != "repaired" or not harmed or each.host != harmed.name:
            raise DrillError(
                f"Verifying left shard {each.shard} on {each.host} {each.outcome}: {each.detail}"
            )
    trainer.say(f"Verified {report.bytes / 2**20:.0f} MiB, with {len(report.findings)} repairs")
    return report


async def _prove_and_restore(trainer: Trainer) -> None:
    await probes.until_whole(trainer)
    await while_deleting(trainer, _verify(trainer, harmed=None))
    await trainer.restore(await trainer.checkpoint(within_s=probes.PATIENCE_S))
    await trainer.play()
    await trainer.checkpoint(within_s=probes.PATIENCE_S)


async def kill_in_compaction(trainer: Trainer) -> None:
    await trainer.play()
    for host in trainer.cluster.hosts:
        await _kill_in_compaction(trainer, host)
        await _bring_back(trainer, host)
    await _prove_and_restore(trainer)


async def return_after_compaction(trainer: Trainer) -> None:
    await trainer.play()
    old, empty = trainer.rng.sample(trainer.cluster.hosts, 2)
    for host in old, empty:
        await _kill_in_compaction(trainer, host)
        await _until_trimmed_past(trainer, host, _disk(trainer, host).spans())
        if host is empty:
            _disk(trainer, host).erase()
        await _bring_back(trainer, host)
    await _prove_and_restore(trainer)


async def verify(trainer: Trainer) -> None:
    """Nothing is deleted until the damage has been mended, so compaction has little to drop."""
    rotten, restarted, recent = trainer.rng.sample(trainer.cluster.hosts, 3)
    disk = _disk(trainer, rotten)
    while min(map(len, disk.segments().values()), default=0) < 5:
        await trainer.play(2)
        await trainer.checkpoint()
    await _verify(trainer, harmed=None)

    with fault(trainer, f"Damaging the old segments and the indexes of {rotten.name}, while it runs"):
        sound = {log: log.read_bytes() for logs in disk.segments().values() for log in logs[SETTLED]}
        disk.flip_bits(SETTLED)
        for logs in disk.segments().values():
            logs[1].unlink()
            os.truncate(logs[2], logs[2].stat().st_size // 2)
        disk.garble_index()
        report = await _verify(trainer, harmed=rotten)
    if left := [log.name for log, data in sound.items() if not mended(log, data)]:
        raise DrillError(f"These files are not as they were before the damage: {', '.join(left)}")
    if not report.findings:
        raise DrillError("Verifying named no damage.")
    await probes.until_whole(trainer)

    await (await harms.kill_host(trainer, restarted)).strike(trainer)
    await _disk(trainer, restarted).until_unused()
    flips = _disk(trainer, restarted).flip_bits(SETTLED)
    await revive_host(trainer, restarted)
    await probes.until_whole(trainer)
    await _verify(trainer, harmed=restarted)

    with fault(trainer, f"Flipping a bit in the newest segments of {recent.name}, while it runs"):
        flips += _disk(trainer, recent).flip_bits(slice(-1, None))
        await asyncio.sleep(1)  # Verifying covers what was confirmed before it began.
        await _verify(trainer, harmed=recent)
    if left := [flip.log.name for flip in flips if not flip.mended]:
        raise DrillError(f"These files still have a flipped bit: {', '.join(left)}")
    await _prove_and_restore(trainer)
