"""Hosts that are neither well nor dead. Each must be kept out while that lasts, and return by itself."""

import asyncio
import os
import signal
import time

from rollbook.client import Status
from rollbook.drill.cluster import Host
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import fault
from rollbook.drill.matrix import probes
from rollbook.drill.record import Strike
from rollbook.drill.trainer import Trainer

OUT_WITHIN_S = 30.0
CHECKPOINTS = 4


async def stop_and_go(stopped_s: float, running_s: float, trainer: Trainer) -> None:
    """The trainer starts out talking to that host."""
    await trainer.play()
    await trainer.checkpoint()
    host = trainer.rng.choice(trainer.cluster.hosts)
    trainer.book = probes.client(trainer.cluster, host.workers[0])
    strike = Strike("open", list(host.workers), 0)
    strike.at = time.time()
    what = f"Host {host.name} stops for {stopped_s:g} s in every {stopped_s + running_s:g}"
    with fault(trainer, what, frozen=host.workers):
        pulsing = asyncio.create_task(_pulse(host, stopped_s, running_s))
        try:
            await probes.until_status(trainer, f"{host.name} kept out", lambda status: _is_out(host, status))
            if (took_s := time.time() - strike.at) > OUT_WITHIN_S:
                raise DrillError(f"Host {host.name} was kept out only after {took_s:.0f} s.")
            await trainer.fleet.route([url for url in trainer.cluster.workers if url not in host.workers])
            await trainer.checkpoint(within_s=probes.PATIENCE_S)  # Its last sends may be in doubt.
            slowest_s = 0.0
            for _ in range(CHECKPOINTS):
                await trainer.play((stopped_s + running_s) / CHECKPOINTS)
                pause = await trainer.try_checkpoint(expect="committed")
                slowest_s = max(slowest_s, pause.ended - pause.began - trainer.settings.hold_s)
            strike.committed_after_s = slowest_s
            if not _is_out(host, await trainer.book.status()):
                raise DrillError(f"Host {host.name} was let back while it was still bad.")
        finally:
            pulsing.cancel()
            await asyncio.wait([pulsing])
    await probes.until_status(trainer, "the quarantine's end", lambda status: not status.quarantined)
    await probes.until_whole(trainer)
    strike.until = time.time()
    trainer.writer.write(strike)
    await trainer.play()
    await trainer.checkpoint(within_s=probes.PATIENCE_S)


async def _pulse(host: Host, stopped_s: float, running_s: float) -> None:
    while True:
        os.killpg(host.pid, signal.SIGSTOP)
        try:
            await asyncio.sleep(stopped_s)
        finally:
            os.killpg(host.pid, signal.SIGCONT)
        await asyncio.sleep(running_s)


def _is_out(host: Host, status: Status) -> bool:
    own = [worker for worker in status.workers if worker.name.startswith(f"{host.name}/")]
    gone = all(worker.name in status.quarantined and worker.state == "missing" for worker in own)
    return gone and all(shard.leader not in (None, host.name) for shard in status.shards)
