"""Doing a whole request for another host, which cannot use the archive or this host's own folder."""

from collections.abc import Awaitable, Callable
from functools import partial

from rollbook.archive import releasing
from rollbook.archive.archivist import Archivist
from rollbook.archive.custody import find_saved
from rollbook.archive.dispatch import Dispatcher
from rollbook.archive.loader import Loader
from rollbook.archive.newest import find_needed, find_newest
from rollbook.archive.parts import (
    FindNeeded,
    FindNewest,
    FindSaved,
    Moved,
    OfReleased,
    Report,
    SaveWhole,
    Whole,
)
from rollbook.archive.setting import tell_here
from rollbook.archive.transcripts import Transcripts
from rollbook.protocol.messages import Reply
from rollbook.protocol.workers.worker import Worker


def job_runner(worker: Worker, folder: Transcripts | None = None) -> Callable[[bytes], Awaitable[Reply]]:
    return Dispatcher(worker, partial(_do_whole, folder)).run


async def _do_whole(folder: Transcripts | None, worker: Worker, job: Whole) -> Moved:
    """It is never passed on again."""
    if isinstance(job, OfReleased):
        assert folder
        return await releasing.do(worker, folder, job)
    if isinstance(job, FindSaved):
        return await find_saved(worker.process.view.run, job, dispatcher=Dispatcher(worker))
    if isinstance(job, FindNewest):
        return await find_newest(job, worker.process.view, worker.archive)
    if isinstance(job, FindNeeded):
        return await find_needed(job, worker.process.view)
    if isinstance(job, Report):
        return await tell_here(job, worker.process.view, worker.archive)
    if isinstance(job, SaveWhole):
        return await Archivist(worker).save_here(job.checkpoint, job.location)
    return await Loader(worker).do(job)
