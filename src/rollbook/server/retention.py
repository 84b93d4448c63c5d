"""A worker's part in the `[retention]` table: old checkpoints, and its host's released transcripts."""

import asyncio
import logging
from pathlib import Path

from rollbook.adapters.storage.space import LedgerSpace
from rollbook.archive import releasing, thinning
from rollbook.archive.handover import job_runner
from rollbook.archive.transcripts import Transcripts
from rollbook.config import Config
from rollbook.core.cluster.space import Thresholds
from rollbook.core.limits import MIB
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

_EVERY_S = 2.0


def space_of(config: Config, ledger: Path) -> tuple[LedgerSpace, Thresholds]:
    disk, host_dirs = config.disk, [config.host_dir(each.name) for each in config.hosts]
    low, full, quota = (mib and mib * MIB for mib in (disk.low_mib, disk.full_mib, disk.quota_mib))
    return LedgerSpace(ledger, quota, host_dirs), Thresholds(low, full)


def follow(worker: Worker, config: Config, *, thins: bool) -> None:
    """One worker of each host `thins` its transcripts."""
    crew, host_dir, rule = worker.process.crew, config.host_dir(worker.process.host), config.retention
    folder = Transcripts(host_dir, rule.released_s)
    worker.run_archive_job = job_runner(worker, folder)
    if config.archive or rule.checkpoints:
        crew.spawn(thinning.keep_thinning(worker, config.archive, rule.checkpoints))
    if thins:
        crew.spawn(_keep_thinning(worker, folder, config, host_dir / "ledger"))


async def _keep_thinning(worker: Worker, folder: Transcripts, config: Config, ledger: Path) -> None:
    """A transcript goes when its time is up, or sooner if the disk needs the room. A drain moves it."""
    trouble, told = Trouble(logger, "Removing released rollouts"), False
    while True:
        with trouble.catching(OSError):
            if size := await asyncio.to_thread(folder.size):
                space, thresholds = await asyncio.to_thread(space_of, config, ledger)
                rooms, files = await space.measure(), folder.count()
                excess = size - thresholds.for_released(rooms, size)
                surplus = files - thresholds.files_for_released(rooms[0], files)
                if await asyncio.to_thread(folder.thin, excess, surplus) and not told:
                    logger.info("Released rollouts now go before their time, to leave the disk room.")
                    told = True
            await releasing.hand_over(worker, folder)
        await asyncio.sleep(_EVERY_S)
