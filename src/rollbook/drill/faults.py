"""Steps that harm the drill's own cluster. An `Action` can run at any phase of a checkpoint."""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Iterator, Sequence

from rollbook.drill.cluster import Host
from rollbook.drill.record import Fault
from rollbook.drill.trainer import Action, Trainer


@contextlib.contextmanager
def fault(
    trainer: Trainer, what: str, *, killed: Sequence[str] = (), frozen: Sequence[str] = ()
) -> Iterator[None]:
    """Record that the block harms the cluster. The checkers allow only for faults that are recorded."""
    trainer.say(what)
    began = time.time()
    try:
        yield
    finally:
        trainer.writer.write(Fault(what, began, time.time(), list(killed), list(frozen)))


def after(seconds: float, action: Action) -> Action:
    async def delayed(trainer: Trainer) -> None:
        await asyncio.sleep(seconds)
        await action(trainer)

    return delayed


async def kill_worker(trainer: Trainer) -> None:
    """SIGKILL any worker. Its host starts another."""
    url = trainer.rng.choice(trainer.cluster.workers)
    pid = await trainer.cluster.worker_pid(url)
    with fault(trainer, f"Killing worker {url}", killed=[url]):
        os.kill(pid, signal.SIGKILL)


async def kill_host(trainer: Trainer) -> Host:
    """SIGKILL every process of any host. It stays dead until `revive_host`."""
    host = trainer.rng.choice(trainer.cluster.hosts)
    with fault(trainer, f"Killing host {host.name}", killed=host.workers):
        trainer.cluster.signal_host(host, signal.SIGKILL)
    return host


async def revive_host(trainer: Trainer, host: Host) -> None:
    with fault(trainer, f"Starting host {host.name} again"):
        await trainer.cluster.start_host(host)
        await trainer.cluster.until_healthy(host.workers)


async def reopen_cluster(trainer: Trainer) -> None:
    """Stop the agents and the whole cluster, and start the cluster again from its disks."""
    await trainer.stop_agents()
    with fault(trainer, "Stopping and reopening the whole cluster", killed=trainer.cluster.workers):
        await trainer.cluster.stop()
        await trainer.cluster.start()
