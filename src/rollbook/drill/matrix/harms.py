"""The single failures. Each takes aim beforehand, to strike within a commit's few milliseconds."""

import asyncio
import math
import os
import signal
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from functools import partial

from rollbook.drill.cluster import Host
from rollbook.drill.faults import fault, revive_host
from rollbook.drill.matrix import probes
from rollbook.drill.matrix.disks import Disk, Flip
from rollbook.drill.record import Fault
from rollbook.drill.trainer import Action, Trainer

KEEPER = "rollbook.server.keeper"
FUSE_S = 19.0
"""The kernel kills a worker 20 s after its last sign of life, which it gives twice a second."""
HEALTH_CHECK_S = 0.5
"""How long agents go on choosing a frozen worker. Any longer, and soon all would be waiting for it."""


async def _heals_itself(trainer: Trainer) -> None:
    pass


@dataclass
class Blow:
    strike: Action
    mend: Action = _heals_itself
    """Runs once a checkpoint has committed in spite of the fault."""
    victims: Sequence[str] = ()
    """The workers that it takes away. No call on any other may fail."""
    wakes: bool = False
    """`mend` takes effect at once, so it too can be aimed at a phase."""


Harm = Callable[[Trainer, Host], Awaitable[Blow]]
"""Takes aim at a host. It may choose another."""


def kill(pid: int, what: str, victims: Sequence[str] = ()) -> Blow:
    """A negative `pid` is a process group."""

    async def strike(trainer: Trainer) -> None:
        with fault(trainer, f"Killing {what}", killed=victims):
            os.kill(pid, signal.SIGKILL)

    return Blow(strike, victims=victims)


def freeze(pid: int, what: str, victims: Sequence[str] = ()) -> Blow:
    began = 0.0

    async def strike(trainer: Trainer) -> None:
        nonlocal began
        began = time.time()
        with fault(trainer, f"Freezing {what}", frozen=victims):
            os.kill(pid, signal.SIGSTOP)
        if victims:
            await asyncio.sleep(HEALTH_CHECK_S)
            await trainer.fleet.route([url for url in trainer.cluster.workers if url not in victims])

    async def wake(trainer: Trainer) -> None:
        trainer.say(f"Waking {what}")
        try:
            os.kill(pid, signal.SIGCONT)
        except ProcessLookupError:
            is_worker = pid > 0 and victims
            if not is_worker or time.time() < began + FUSE_S:
                raise
        trainer.writer.write(Fault(f"{what} was frozen", began, time.time(), frozen=list(victims)))

    return Blow(strike, wake, victims, wakes=True)


How = Callable[[int, str, Sequence[str]], Blow]


async def worker(how: How, trainer: Trainer, host: Host) -> Blow:
    url = trainer.rng.choice(host.workers)
    others = [each for each in trainer.cluster.workers if each != url]
    trainer.book = probes.client(trainer.cluster, trainer.rng.choice(others))
    return how(await trainer.cluster.worker_pid(url), f"worker {url} of {host.name}", [url])


async def coordinator(how: How, trainer: Trainer, host: Host) -> Blow:
    url = trainer.rng.choice(host.workers)
    trainer.book = probes.client(trainer.cluster, url)
    return how(await trainer.cluster.worker_pid(url), f"the coordinator, {url} of {host.name}", [url])


async def keeper(how: How, trainer: Trainer, host: Host) -> Blow:
    return how(trainer.cluster.process_of(host, KEEPER), f"the keeper of {host.name}", ())


async def store_leader(how: How, trainer: Trainer, host: Host) -> Blow:
    cluster = trainer.cluster
    if trainer.settings.control == "sqlite":
        return how(probes.store_pids(cluster)[0], "the SQLite broker", ())
    host = await probes.etcd_leader(cluster)
    return how(cluster.process_of(host, "etcd"), f"the etcd leader, on {host.name}", ())


async def freeze_host(trainer: Trainer, host: Host) -> Blow:
    return freeze(-host.pid, f"host {host.name}", host.workers)


async def kill_host(trainer: Trainer, host: Host) -> Blow:
    blow = kill(-host.pid, f"host {host.name}", host.workers)
    blow.mend = partial(revive_host, host=host)
    return blow


async def return_with(damage: Callable[[Disk], object], trainer: Trainer, host: Host) -> Blow:
    """The host dies, and returns damaged: either at once, while its copies still count, or later."""
    disk, death = Disk(host.dir, trainer.rng), await kill_host(trainer, host)
    if damage is Disk.go_back_to_image:
        await asyncio.to_thread(disk.take_image)
        await trainer.play()

    async def come_back(trainer: Trainer) -> None:
        await disk.until_unused()
        with fault(trainer, f"Starting host {host.name} again, after {damage.__name__}"):
            await asyncio.to_thread(damage, disk)
            await trainer.cluster.start_host(host)

    async def bounce(trainer: Trainer) -> None:
        await death.strike(trainer)
        await come_back(trainer)

    if trainer.rng.random() < 0.5:
        return Blow(bounce, victims=host.workers)
    return Blow(death.strike, come_back, host.workers)


async def rot(trainer: Trainer, host: Host) -> Blow:
    disk = Disk(host.dir, trainer.rng)
    flipped: list[Flip] = []

    async def strike(trainer: Trainer) -> None:
        with fault(trainer, f"Flipping a bit in each log of {host.name}, while it runs"):
            flipped.extend(disk.flip_bits())

    async def mend(trainer: Trainer) -> None:
        await trainer.audit()
        await trainer.play()
        await probes.until_status(
            trainer, "the logs repaired", lambda _: all(flip.mended for flip in flipped)
        )

    return Blow(strike, mend)


async def bad_disk(behaviour: str | float, trainer: Trainer, host: Host) -> Blow:
    disk, began = Disk(host.dir, trainer.rng), 0.0
    what = f"The disk of {host.name} " + (
        f"is {behaviour}" if isinstance(behaviour, str) else f"takes {behaviour:g} s to sync"
    )

    async def strike(trainer: Trainer) -> None:
        nonlocal began
        began = time.time()
        trainer.say(what)
        disk.misbehave(behaviour)

    async def mend(trainer: Trainer) -> None:
        await trainer.play(8)  # Long enough for a keeper that keeps restarting to take a lead and lose it.
        if behaviour == math.inf:
            await probes.until_status(
                trainer, "the stuck host", lambda status: host.name in status.silent_hosts
            )
        trainer.say(f"Mending the disk of {host.name}")
        disk.misbehave(None)
        trainer.writer.write(Fault(what, began, time.time()))

    return Blow(strike, mend)


async def power_cut(trainer: Trainer, _: Host) -> Blow:
    cluster = trainer.cluster
    disks = [Disk(host.dir, trainer.rng) for host in cluster.hosts]
    pids = [-host.pid for host in cluster.hosts]
    pids += probes.store_pids(cluster) if trainer.settings.control == "sqlite" else []
    for disk in disks:
        disk.misbehave(trainer.rng.uniform(0.005, 0.04))  # So that the cut finds writes that are not synced.

    async def strike(trainer: Trainer) -> None:
        with fault(trainer, "Cutting the power everywhere", killed=cluster.workers):
            for number in (signal.SIGSTOP, signal.SIGKILL):
                for pid in pids:
                    os.kill(pid, number)
        for disk in disks:
            await disk.until_unused()
            disk.misbehave(None)
        with fault(
            trainer, f"Power is back, without {sum(d.drop_unsynced() for d in disks):,} unsynced bytes"
        ):
            for host in cluster.hosts:
                await cluster.start_host(host)

    return Blow(strike, victims=cluster.workers)


async def rolling_restart(trainer: Trainer, first: Host) -> Blow:
    """As an operator would: SIGTERM, start it again, and go on to the next once its /healthz answers 200."""

    async def stop(host: Host, trainer: Trainer) -> None:
        with fault(trainer, f"Stopping host {host.name}", killed=host.workers):
            os.kill(host.pid, signal.SIGTERM)
            await Disk(host.dir, trainer.rng).until_unused()

    async def go_on(trainer: Trainer) -> None:
        await revive_host(trainer, first)
        for host in trainer.cluster.hosts:
            if host is not first:
                await stop(host, trainer)
                await revive_host(trainer, host)

    return Blow(partial(stop, first), go_on, trainer.cluster.workers)


async def gone_for_good(trainer: Trainer, host: Host) -> Blow:
    """With etcd, both hosts have a member, so the first one's must have been rebuilt too."""
    seated = {each.name for each in (await trainer.book.hosts()).hosts if each.etcd}
    among = [each for each in trainer.cluster.hosts if each.name in seated or not seated]
    host = host if host in among else trainer.rng.choice(among)
    shards = (await trainer.book.status()).shards
    second = max(
        (each for each in among if each is not host),
        key=lambda each: sum({host.name, each.name} <= set(shard.copies) for shard in shards),
    )
    first_loss, second_loss = await kill_host(trainer, host), await kill_host(trainer, second)

    async def lose_another(trainer: Trainer) -> None:
        await probes.until_status(
            trainer,
            f"three copies of each shard without {host.name}",
            lambda status: all(len(set(shard.copies) - {host.name}) == 3 for shard in status.shards),
        )
        await probes.until_hosts(
            trainer,
            f"etcd without {host.name}",
            lambda hosts: "it has a member" if (found := hosts.find(host.name)) and found.etcd else None,
        )
        await second_loss.strike(trainer)
        await trainer.play()
        await trainer.checkpoint(within_s=probes.PATIENCE_S)
        await trainer.audit()
        Disk(host.dir, trainer.rng).erase()  # A new machine takes its name.
        await asyncio.gather(trainer.play(), first_loss.mend(trainer), second_loss.mend(trainer))

    return Blow(first_loss.strike, lose_another, [*host.workers, *second.workers])
