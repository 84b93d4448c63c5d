"""Seeing through a roll's commit that was answered early, in case the worker that answered has gone.

A pause needs no such help, since the loss of any worker refuses it.
"""

import asyncio
import logging

from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.control.rolling import Roller
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)


async def finish_rolls(worker: Worker) -> None:
    """Runs for the worker's whole life. The roster's first worker joins in any such commit that is slow."""
    process, trouble = worker.process, Trouble(logger, "Finishing a commit that nobody waits for")
    view = process.view

    def is_my_turn() -> bool:
        return bool(view.run.rolling and view.run.rolling.contents and view.run.first_worker == process.name)

    while True:
        await view.changed.until(is_my_turn)
        epoch = view.run.epoch
        await asyncio.sleep(timing.WORKER_SILENCE)
        if is_my_turn() and view.run.epoch == epoch and (roll := view.run.rolling):
            with trouble.catching(ApiError, ControlUnavailable):
                await Roller(process, await worker.enrolled()).finish(roll)
