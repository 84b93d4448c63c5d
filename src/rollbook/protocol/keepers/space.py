"""A keeper's watch on its host's free space."""

import asyncio
import logging
from typing import Protocol

from rollbook.core.cluster import space
from rollbook.core.cluster.space import Headroom, Level, Room, Thresholds
from rollbook.core.limits import MIB
from rollbook.protocol import timing
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import until_tick

logger = logging.getLogger(__name__)


class Space(Protocol):
    async def measure(self) -> list[Room]:
        """Each bound on what the ledger may store on this host. The file system's comes first."""

    async def keep_reserve(self) -> None:
        """Hold a little room back while there is plenty, and give it up once there is next to none."""


async def headroom(disk: Space, thresholds: Thresholds) -> Headroom:
    return thresholds.headroom(await disk.measure())


async def watch_reserve(disk: Space) -> None:
    """It waits for nothing else, since the control store may be on the same disk."""
    while True:
        await disk.keep_reserve()
        await asyncio.sleep(until_tick(timing.SPACE))


async def watch_space(process: Process, disk: Space, thresholds: Thresholds) -> None:
    """Keep this host's entry in `Run.crowded` true."""
    view, host = process.view, process.host
    await view.changed.until(lambda: view.run.serial)
    level, trouble = view.run.crowded.get(host), Trouble(logger, "Telling the cluster of this disk's space")

    async def publish(level: Level | None) -> None:
        with trouble.catching(ControlUnavailable):
            await view.update(lambda run, _: space.publish(run, host, level))

    while True:
        rooms = await disk.measure()
        process.room = min(rooms)
        if level != (level := thresholds.level(rooms, level)):
            free = f"{process.room.free / MIB:,.0f} MiB are free."
            if level:
                logger.warning("%s %s", space.advice(host, level), free)
            else:
                logger.info("The ledger's disk has room again. %s", free)
        if view.run.crowded.get(host) != level:
            await publish(level)
        await asyncio.sleep(until_tick(timing.SPACE))
