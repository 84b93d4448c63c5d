"""More than one failure at a time. The cluster must stall, say why, and lose nothing once they are mended."""

import asyncio
import os
import signal
import sys
from collections.abc import Callable

from rollbook.client import CheckpointRefused, Status, Unavailable
from rollbook.drill.cluster import Host
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import fault
from rollbook.drill.matrix import probes
from rollbook.drill.matrix.disks import Disk
from rollbook.drill.trainer import Trainer


async def two_hosts(damage: Callable[[Disk], None] | None, trainer: Trainer) -> None:
    """Two of three hosts die together. With `damage`, one of them returns with it while the other is away."""
    cluster = trainer.cluster
    away, second, survivor = trainer.rng.sample(cluster.hosts, 3)
    disk = Disk(second.dir, trainer.rng)
    trainer.book = probes.client(cluster, survivor.workers[0])
    await trainer.play()
    await asyncio.to_thread(disk.take_image)
    await trainer.checkpoint()
    await trainer.play()
    with fault(trainer, f"Killing {away.name} and {second.name}", killed=[*away.workers, *second.workers]):
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in (away, second):
                cluster.signal_host(host, number)
        await disk.until_unused()
        if damage:
            trainer.say(f"Starting host {second.name} again, after {damage.__name__}")
            await asyncio.to_thread(damage, disk)
            await cluster.start_host(second)
        await trainer.play(6)
        await _stalls(trainer, survivor, lambda problem: problem.startswith("shard") and away.name in problem)
        for host in (away,) if damage else (away, second):
            await cluster.start_host(host)
        await probes.until_whole(trainer)
    await _carry_on(trainer)


async def two_disks(trainer: Trainer) -> None:
    """Two of three disks are erased while no call is under way, so that the third has everything."""
    cluster = trainer.cluster
    *lost, survivor = trainer.rng.sample(cluster.hosts, 3)
    trainer.book = probes.client(cluster, survivor.workers[0])
    await trainer.play()
    name = await trainer.checkpoint()
    await trainer.play()
    await trainer.audit()
    killed = [url for host in lost for url in host.workers]
    with fault(trainer, f"Erasing {lost[0].name} and {lost[1].name}", killed=killed):
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in lost:
                cluster.signal_host(host, number)
        for host in lost:
            disk = Disk(host.dir, trainer.rng)
            await disk.until_unused()
            disk.erase()
            await cluster.start_host(host)
        await trainer.play(6)
        await _stalls(trainer, survivor, lambda problem: "empty or damaged" in problem)
        recover = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "rollbook", "recover", "--accept-loss"),
            f"--config={cluster.directory / 'rollbook.toml'}",
            stdout=sys.stderr,
        )
        if await recover.wait():
            raise DrillError("`rollbook recover` left a shard stalled.")
        await probes.until_whole(trainer)
    await trainer.play()
    await trainer.restore(name)
    await _carry_on(trainer)


async def old_store(trainer: Trainer) -> None:
    """The SQLite control store is put back from an old copy. Nothing commits until the right one returns."""
    cluster = trainer.cluster

    async def swap_store(files: dict[str, bytes]) -> dict[str, bytes]:
        """Returns what was there. With no `files`, it changes nothing."""
        (broker,) = probes.store_pids(cluster)
        os.kill(broker, signal.SIGSTOP)  # It keeps its lock, so that no other broker starts yet.
        try:
            paths = [cluster.directory / name for name in ("control.db", "control.db-wal")]
            before = {path.name: path.read_bytes() for path in paths}
            for name, data in files.items():
                (cluster.directory / name).write_bytes(data)
        finally:
            os.kill(broker, signal.SIGKILL if files else signal.SIGCONT)
        return before

    await trainer.play()
    old = await swap_store({})
    await trainer.checkpoint()
    await trainer.play()
    await trainer.stop_agents()
    with fault(trainer, "Putting back an old control store"):
        right = await swap_store(old)
        await trainer.play()
        await _stalls(trainer, cluster.hosts[0], lambda problem: "older than this cluster" in problem)
        await swap_store(right)
        await probes.until_whole(trainer)
    await _carry_on(trainer)


async def _stalls(trainer: Trainer, survivor: Host, explains: Callable[[str], bool]) -> None:
    def says_why(status: Status) -> list[str]:
        return list(filter(explains, status.problems()))

    trainer.say(f"The status says: {says_why(await probes.until_status(trainer, 'the cause', says_why))[0]}")
    try:
        await probes.client(trainer.cluster, survivor.workers[0], 12).prepare(f"{trainer.run}-stalled")
    except (CheckpointRefused, Unavailable) as error:
        trainer.say(f"A prepare gets: {' '.join(str(error).split())}")
    else:
        raise DrillError("A checkpoint was prepared by a cluster that should have stalled.")


async def _carry_on(trainer: Trainer) -> None:
    await trainer.play()
    name = await trainer.checkpoint(within_s=probes.PATIENCE_S)
    await trainer.play()
    await trainer.restore(name)
    await trainer.play()
