"""The whole control store is down: calls keep flowing, no checkpoint starts, and a pause ends on time."""

import asyncio
import os
import signal
import time

from rollbook.client import CheckpointRefused, Unavailable
from rollbook.drill.cluster import Host
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import fault
from rollbook.drill.matrix import probes
from rollbook.drill.matrix.harms import Blow
from rollbook.drill.matrix.rounds import PAUSE_LIMIT_S
from rollbook.drill.trainer import Trainer

LATE_S = 2.0
"""How long after a pause's limit, and from then on how often, some reply must arrive."""


async def store_down(seconds: float, trainer: Trainer, host: Host) -> Blow:
    pids = probes.store_pids(trainer.cluster)

    async def strike(trainer: Trainer) -> None:
        with fault(trainer, f"Freezing the control store for {seconds:g} s"):
            end = time.monotonic() + seconds
            try:
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
                await asyncio.gather(
                    _calls_flow(trainer, end), _says_so(trainer, host), asyncio.sleep(seconds)
                )
            finally:
                for pid in pids:
                    os.kill(pid, signal.SIGCONT)

    return Blow(strike)


async def _calls_flow(trainer: Trainer, end: float) -> None:
    await asyncio.sleep(PAUSE_LIMIT_S)
    while trainer.fleet.playing and time.monotonic() + LATE_S < end:
        before = await trainer.fleet.replies()
        await asyncio.sleep(LATE_S)
        if await trainer.fleet.replies() == before:
            raise DrillError(f"No call was answered for {LATE_S:g} s while the control store was down.")


async def _says_so(trainer: Trainer, host: Host) -> None:
    await probes.until_status(
        trainer, "that the control store is down", lambda status: status.control != "ok"
    )
    try:
        await probes.client(trainer.cluster, host.workers[0], 8).prepare(f"{trainer.run}-in-the-outage")
    except (Unavailable, CheckpointRefused) as error:
        if "control store" not in str(error):
            raise DrillError(f"A prepare in the outage did not blame the control store: {error}") from error
    else:
        raise DrillError("A checkpoint was prepared while the control store was down.")
