"""Doing a whole request for a host that cannot use the archive. It is never passed on again."""

from collections.abc import Awaitable, Callable

from rollbook.archive.archivist import Archivist
from rollbook.archive.custody import find_saved
from rollbook.archive.errands import Errands
from rollbook.archive.loader import Loader
from rollbook.archive.newest import find_needed, find_newest
from rollbook.archive.parts import FindNeeded, FindNewest, FindSaved, Moved, SaveWhole, Whole
from rollbook.protocol.messages import Reply
from rollbook.protocol.workers.worker import Worker


def errand_runner(worker: Worker) -> Callable[[bytes], Awaitable[Reply]]:
    return Errands(worker, _do_whole).run


async def _do_whole(worker: Worker, job: Whole) -> Moved:
    if isinstance(job, FindSaved):
        return await find_saved(worker.process.view.run, job, errands=Errands(worker))
    if isinstance(job, FindNewest):
        return await find_newest(job, worker.process.view.run)
    if isinstance(job, FindNeeded):
        return await find_needed(job, worker.process.view)
    if isinstance(job, SaveWhole):
        return await Archivist(worker).save_here(job.checkpoint, job.location)
    return await Loader(worker).do(job)
