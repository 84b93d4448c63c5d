"""A file that says that this host came empty, so that its workers still know that after a restart."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from rollbook.protocol.workers.worker import Worker
from rollbook.system import paths
from rollbook.system.durable import sync_directory

logger = logging.getLogger(__name__)


def remember(worker: Worker, marker: Path) -> None:
    """Call it before the worker runs, so that the file is read before the worker judges the placements."""
    view, found = worker.process.view, False

    def recall() -> None:
        nonlocal found
        with suppress(OSError):
            if worker.filling is None and paths.exists(marker):
                worker.filling = found = True

    async def change(step: Callable[[], object]) -> None:
        try:
            await asyncio.to_thread(step)
            await asyncio.to_thread(sync_directory, marker.parent)
        except OSError as error:  # A worker serves calls whatever its host's disk is like.
            logger.warning("Could not bring %s up to date: %s", marker, error.strerror)

    async def keep() -> None:
        await view.changed.until(lambda: worker.filling is not None)
        if worker.filling or found:
            await change(partial(marker.touch, 0o600))
            await view.changed.until(lambda: not worker.filling)
            await change(partial(marker.unlink, missing_ok=True))

    view.listeners.append(recall)
    worker.process.crew.spawn(keep())
