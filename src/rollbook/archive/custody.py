"""Whether the cluster's archive can stand in for a checkpoint that is about to be deleted."""

import asyncio
import time
from contextlib import suppress

from msgspec.structs import replace

from rollbook.archive.errands import Errands
from rollbook.archive.files import DAMAGE, Archive, Manifest, manifest_file
from rollbook.archive.parts import FindSaved, Moved
from rollbook.archive.readback import UNREAD, has_begun, has_failed, read_back
from rollbook.archive.upkeep import survey
from rollbook.core import commands
from rollbook.core.cluster import retention
from rollbook.core.cluster.metadata import slim
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from rollbook.protocol.messages import Ran
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.worker import Worker

_LOOK_S = 3
_REQUEST_S, _ERRAND_S = 20, 8
"""How long a request, and another host that helps it, wait for readings. A client waits 35 s."""
_PRUNE_S = 3600
"""How long a prune's reading counts, where ours takes too long."""
_OUTAGE, _DAMAGED = "archive_unavailable", "archive_damaged"


class Custody:
    """For one request, which may ask about many checkpoints. It waits for a failing archive only once."""

    def __init__(self, worker: Worker, location: str) -> None:
        self._errands = Errands(worker)
        self._name, self._location = worker.process.name, location
        self._first_fails = False
        self._outage: ApiError | None = None
        self._others_fail = False
        self._began = now()
        self.unread: set[str] = set()
        """The checkpoints whose copies are still being read."""

    async def why_unsaved(self, run: Run, checkpoint: Checkpoint) -> str:
        """It looks in the archive, which may have been lost since the run's record was written.

        This host may lack the mount, so the word of any other that finds the checkpoint counts.
        """
        if checkpoint.rest:  # It has not all left the archive that it came from.
            return ""
        job, error = FindSaved(self._location, (), slim(checkpoint)), self._outage
        if isinstance(first := await self._ask_first(run, job), Ran):
            return ""
        if first and first.code == UNREAD:
            error = first.error()
        if not error:
            try:
                await find_saved(run, job, self._began)
                return ""
            except ApiError as failure:
                error = failure
                self._outage = error if error.code == _OUTAGE else None
        if not self._others_fail and error.code != UNREAD and now() < self._began + _REQUEST_S:
            replies = (await self._errands.ask_others(job)).values()
            if any(isinstance(reply, Ran) for reply in replies):
                return ""
            if any(not isinstance(each, commands.Refused) or each.code == _OUTAGE for each in replies):
                self._others_fail = True
            refusals = (each for each in replies if isinstance(each, commands.Refused))
            error = next((each.error() for each in refusals if each.code == UNREAD), error)
        if error.code == UNREAD and first and first.code == _DAMAGED:
            error = first.error()
        if error.code == UNREAD:
            self.unread.add(checkpoint.name)
        if error.code in ("not_saved", _DAMAGED, UNREAD):
            return error.message
        return f"Checkpoint {checkpoint.name} cannot be found whole in the cluster's archive. {error.message}"

    async def _ask_first(self, run: Run, job: FindSaved) -> Ran | commands.Refused | None:
        """One worker does the readings, so that a later request finds the result wherever it arrives."""
        if self._first_fails or not run.first_worker or run.first_worker == self._name:
            return None
        reply, waited_s = None, now() - self._began
        with suppress(TimeoutError):
            async with asyncio.timeout(max(0, _REQUEST_S - waited_s) + 2 * _LOOK_S):
                reply = await self._errands.send(run.first_worker, replace(job, waited_s=waited_s))
        if isinstance(reply, Ran) or (isinstance(reply, commands.Refused) and reply.code != _OUTAGE):
            return reply
        self._first_fails = True
        return None


async def find_saved(run: Run, job: FindSaved, began: float | None = None) -> Moved:
    """Raises the reason why it does not count as saved. `began` is when this host got the request."""
    archive, errors = Archive(job.location), list[ApiError]()
    began = began if job.waited_s is None else now() - job.waited_s
    since, wait_s = (now(), _ERRAND_S) if began is None else (began, _REQUEST_S)
    try:
        async with asyncio.timeout(_LOOK_S):  # Unlike the rest, it takes no longer in a large archive.
            await archive.store.size(manifest_file(job.checkpoint.name))
    except TimeoutError as error:
        raise ApiError(424, _OUTAGE, f"It has not answered in {_LOOK_S} s.") from error
    manifests = await _stand_ins(run, job.checkpoint, archive)
    # There may be a newer one at every request, whose reading would never be in time.
    for manifest in sorted(manifests, key=lambda each: not has_begun(archive, each)):
        try:
            await read_back(archive, manifest, since, since + wait_s)
            return Moved()
        except DAMAGE as error:
            errors.append(error)
        except ApiError as error:
            if error.code != UNREAD or not await _a_prune_has_read(archive, manifests, job.checkpoint.name):
                raise
            return Moved()
    what = f"Checkpoint {job.checkpoint.name} cannot be found whole in the cluster's archive."
    raise ApiError(409, _DAMAGED, f"{what} {errors[0].message} Save it again.")


async def _a_prune_has_read(archive: Archive, stand_ins: list[Manifest], name: str) -> bool:
    """Whether the checkpoint made way, perhaps through others, for one of these, which was lately sound."""
    sound = {each.contents: each for each in stand_ins if not has_failed(archive, each)}
    seen = {each.checkpoint.name for each in stand_ins}
    while name not in seen and (note := await archive.note(name)) and note.heir:
        if note.heir in sound and abs(time.time() - note.pruned_at) < _PRUNE_S:
            with suppress(*DAMAGE):
                await archive.require_files(sound[note.heir])
                return True
        seen.add(name)
        name = note.heir[0]
    return False


async def _stand_ins(run: Run, checkpoint: Checkpoint, archive: Archive) -> list[Manifest]:
    """Its own manifest, or else those for which it was pruned, the newest first."""
    if (manifest := await archive.find(checkpoint.name)) and manifest.describes(checkpoint, run.cluster):
        return [manifest]
    if retention.awaits_saving(run, checkpoint, archive.location):
        why = "is not in the cluster's archive yet. Ask again once it is."
    elif checkpoint.name in run.unsaved:
        why = "could not be saved to the cluster's archive: a log says why."
    elif not await archive.was_pruned(checkpoint, run.cluster):
        why = "has gone from the cluster's archive. Save it, or the next commit will."
    else:
        manifests, _ = await survey(archive)
        if newer := [each for each in reversed(manifests) if _date(each.checkpoint) > _date(checkpoint)]:
            return newer
        why = "is no longer in the cluster's archive, nor is a newer one. Save it again."
    raise ApiError(409, "not_saved", f"Checkpoint {checkpoint.name} {why}")


def _date(checkpoint: Checkpoint) -> tuple[float, int]:
    return checkpoint.committed_at or 0, checkpoint.epoch
