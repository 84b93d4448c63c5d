"""Failures that take several hosts: a whole rack, or a second host before the first is replaced."""

import asyncio
from collections.abc import Sequence
from functools import partial

from rollbook.drill.cluster import Host
from rollbook.drill.matrix import harms, probes
from rollbook.drill.matrix.disks import Disk
from rollbook.drill.matrix.harms import Blow
from rollbook.drill.trainer import Action, Trainer


def _together(blows: Sequence[Blow]) -> Blow:
    async def each(actions: list[Action], trainer: Trainer) -> None:
        await asyncio.gather(*(action(trainer) for action in actions))

    strike, mend = (
        partial(each, [blow.strike for blow in blows]),
        partial(each, [blow.mend for blow in blows]),
    )
    return Blow(strike, mend, [url for blow in blows for url in blow.victims], blows[0].wakes)


async def _until_safe(trainer: Trainer) -> dict[str, str]:
    status = await probes.until_status(
        trainer, "that it survives a rack", lambda status: status.layout and status.layout.survives == "rack"
    )
    assert status.layout
    return status.layout.racks


async def _rack_of(trainer: Trainer, host: Host) -> list[Host]:
    racks = await _until_safe(trainer)
    return [each for each in trainer.cluster.hosts if racks[each.name] == racks[host.name]]


async def _destroy(trainer: Trainer, hosts: Sequence[Host]) -> Blow:
    """New machines take their names in the end."""
    death = _together([await harms.kill_host(trainer, host) for host in hosts])

    async def strike(trainer: Trainer) -> None:
        await death.strike(trainer)
        for disk in (Disk(host.dir, trainer.rng) for host in hosts):
            await disk.until_unused()
            await asyncio.to_thread(disk.erase)

    return Blow(strike, death.mend, death.victims)


async def lose(trainer: Trainer, host: Host) -> Blow:
    return await _destroy(trainer, await _rack_of(trainer, host))


async def freeze(trainer: Trainer, host: Host) -> Blow:
    hosts = await _rack_of(trainer, host)
    workers = [url for each in hosts for url in each.workers]
    return _together([harms.freeze(-each.pid, f"host {each.name}", workers) for each in hosts])


async def regroup_then_lose(trainer: Trainer, host: Host) -> Blow:
    """Calls and a checkpoint go on while the copies and etcd's members move."""
    for index, each in enumerate(trainer.rng.sample(trainer.cluster.hosts, len(trainer.cluster.hosts))):
        trainer.say(f"Putting host {each.name} in rack r{index % 3}")
        await trainer.book.add_host(each.name, rack=f"r{index % 3}")
    await trainer.checkpoint()
    await trainer.play()
    await probes.until_hosts(trainer, "the end of the moves", lambda hosts: hosts.until_added(host.name))
    return await lose(trainer, host)


async def second_loss(trainer: Trainer, first: Host) -> Blow:
    """The first host dies beforehand, so the times are those of the second."""
    shards = (await trainer.book.status()).shards
    second = max(
        (each for each in trainer.cluster.hosts if each is not first),
        key=lambda each: sum({first.name, each.name} <= set(shard.copies) for shard in shards),
    )
    earlier, later = await _destroy(trainer, [first]), await _destroy(trainer, [second])
    await earlier.strike(trainer)
    await probes.until_status(
        trainer,
        f"no copy that counts on {first.name}",
        lambda status: all(first.name not in shard.copies for shard in status.shards),
    )
    both = _together([earlier, later])
    return Blow(later.strike, both.mend, both.victims)
