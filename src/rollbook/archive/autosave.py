"""The `archive` setting: every committed checkpoint is saved, in order, whichever workers come and go."""

import asyncio
import logging

from msgspec.structs import replace

from rollbook.archive.archivist import Archivist
from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.run import Change, Checkpoint, Run
from rollbook.core.errors import ApiError
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import View

logger = logging.getLogger(__name__)

_RETRY_S = 5
_HOPELESS = ("name_taken", "checkpoint_lost", "calls_lost")


async def save_every_checkpoint(process: Process, archivist: Archivist, location: str) -> None:
    """Every worker runs this, and the first in the roster acts. Two at once would only repeat work."""
    view, seen, trouble = process.view, 0, Trouble(logger, "Saving a checkpoint")

    def due() -> bool:
        """Until the records have been upgraded, they are costly to read."""
        return view.run.epoch > seen and view.run.first_worker == process.name and view.run.format > 1

    while True:
        await view.changed.until(due)
        epoch = view.run.epoch
        try:
            for each in await view.checkpoints():
                if each.state == "committed" and not each.loaded_from and each.epoch > view.run.autosaved:
                    await _save(view, archivist, each, location)
            seen = epoch
            trouble.succeeded()
        except (ApiError, ControlUnavailable) as error:
            trouble.failed(f"It is not saved yet, and will be tried again. {error}")
            await asyncio.sleep(_RETRY_S)


async def _save(view: View, archivist: Archivist, checkpoint: Checkpoint, location: str) -> None:
    given_up = False
    try:
        saved = await archivist.save(checkpoint, location)
        logger.info("Saved checkpoint %s, in %d new bytes.", checkpoint.name, saved.written)
    except ApiError as error:
        if error.code not in _HOPELESS:
            raise
        logger.error("Checkpoint %s will not be saved: %s", checkpoint.name, error)
        given_up = True

    def note(run: Run, stored: Checkpoint | None) -> Change:
        if given_up and stored and slim(stored) == checkpoint and checkpoint.name not in run.unsaved:
            run = replace(run, unsaved=(*run.unsaved, checkpoint.name))  # So that no deletion loses it.
        return Change(replace(run, autosaved=max(run.autosaved, checkpoint.epoch)))

    await view.update(note, checkpoint.name)
