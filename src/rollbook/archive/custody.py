"""Whether the cluster's archive can stand in for a checkpoint that is about to be deleted."""

import asyncio

from rollbook.archive.errands import Errands
from rollbook.archive.files import Archive, manifest_file
from rollbook.archive.parts import FindSaved, Moved
from rollbook.core import commands
from rollbook.core.cluster import retention
from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from rollbook.protocol.messages import Ran
from rollbook.protocol.workers.worker import Worker

_LOOK_S = 3
_OUTAGE = "archive_unavailable"


class Custody:
    """For one request, which may ask about many checkpoints. It waits for a failing archive only once."""

    def __init__(self, worker: Worker, location: str) -> None:
        self._errands = Errands(worker)
        self._location = location
        self._outage: ApiError | None = None
        self._others_fail = False

    async def why_unsaved(self, run: Run, checkpoint: Checkpoint) -> str:
        """It looks in the archive, which may have been lost since the run's record was written.

        This host may lack the mount, so the word of any other that finds the checkpoint counts.
        """
        if checkpoint.rest:  # It has not all left the archive that it came from.
            return ""
        job, error = FindSaved(self._location, (), slim(checkpoint)), self._outage
        if not error:
            try:
                await find_saved(run, job)
                return ""
            except ApiError as failure:
                error = failure
                self._outage = error if error.code == _OUTAGE else None
        if not self._others_fail:
            replies = (await self._errands.ask_others(job)).values()
            if any(isinstance(reply, Ran) for reply in replies):
                return ""
            if any(not isinstance(each, commands.Refused) or each.code == _OUTAGE for each in replies):
                self._others_fail = True
        if error.code == "not_saved":
            return error.message
        return f"Checkpoint {checkpoint.name} cannot be found whole in the cluster's archive. {error.message}"


async def find_saved(run: Run, job: FindSaved) -> Moved:
    """Raises the reason why it does not count as saved."""
    try:
        why = await _look(run, job.checkpoint, Archive(job.location))
    except TimeoutError as error:
        raise ApiError(424, _OUTAGE, f"It has not answered in {_LOOK_S} s.") from error
    if why:
        raise ApiError(409, "not_saved", why)
    return Moved()


async def _look(run: Run, checkpoint: Checkpoint, archive: Archive) -> str:
    what = f"Checkpoint {checkpoint.name}"
    async with asyncio.timeout(_LOOK_S):  # Unlike the rest, it takes no longer in a large archive.
        await archive.store.size(manifest_file(checkpoint.name))
    if (manifest := await archive.find(checkpoint.name)) and manifest.describes(checkpoint, run.cluster):
        await archive.require_files(manifest)
        return ""
    if retention.awaits_saving(run, checkpoint, archive.location):
        return f"{what} is not in the cluster's archive yet. Ask again once it is."
    if checkpoint.name in run.unsaved:
        return f"{what} could not be saved to the cluster's archive: a log says why."
    if not await archive.was_pruned(checkpoint, run.cluster):
        return f"{what} has gone from the cluster's archive. Save it, or the next commit will."
    if any(_date(each.checkpoint) > _date(checkpoint) for each in await archive.manifests()):
        return ""
    return f"{what} is no longer in the cluster's archive, nor is a newer one. Save it again."


def _date(checkpoint: Checkpoint) -> tuple[float, int]:
    return checkpoint.committed_at or 0, checkpoint.epoch
