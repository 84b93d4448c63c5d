"""What a job asks of the cluster's checkpoints before a save, after one, and in a restore."""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Container
from contextlib import asynccontextmanager, suppress
from itertools import takewhile

from msgspec.structs import replace

from rollbook.client import CheckpointRefused, RequestRejected, RollbookError
from rollbook.client.records import CheckpointRollout
from rollbook.trainers.claim import Claim
from rollbook.trainers.saved import Saved
from rollbook.trainers.tasks import KEEP_ALL, REQUESTS_AT_ONCE, Job, Task
from rollbook.trainers.tidying import Tidier

log = logging.getLogger(__name__)


class Ledger:
    def __init__(self, job: Job, claim: Claim, tidier: Tidier) -> None:
        self._job, self._claim, self._tidier = job, claim, tidier
        self._archived: bool | None = None
        """Whether the cluster has an archive, once it has been asked."""
        self._listings = asyncio.Semaphore(REQUESTS_AT_ONCE)
        """Apart from the tasks' requests, so that a save does not queue behind those."""

    async def take_over(self) -> None:
        """Only the trainer's folder says which checkpoint goes with its weights, so no other is resumed."""
        await self._claim.taken()
        if self._archived is None:
            archive = (await self._job.book.status()).archive
            if archive and archive.unresumed:
                log.warning("This job goes on from no checkpoint of %s.", archive.location)
                await self._job.book.resume(fresh=True, run=self._claim.name)
            await self._job.book.pin(self._job.prefix)
            await self._tidier.stop_sandboxes_of(self._claim.replaced)
            await self._job.ids.learn()
            self._archived = bool(archive)

    async def open_and_abort(self, name: str) -> list[str]:
        """A roll lists the live rollouts, and stops none."""
        await self.take_over()
        await self.abort_open()
        async with self._opened(name) as epoch:
            return [each.rollout for each in await self._job.book.uncut(name, epoch=epoch)]

    @asynccontextmanager
    async def _opened(self, name: str) -> AsyncIterator[int]:
        epoch = (await self._job.book.open(name)).epoch
        try:
            yield epoch
        finally:
            await self._job.book.abort(name, epoch=epoch)

    async def abort_open(self) -> None:
        """A killed job may have left one, and the next would be refused until that reached its limit."""
        book = self._job.book
        for left in [each async for each in book.checkpoints(metadata=False)]:
            ours = left.name.startswith(self._job.prefix) and left.timeline == await book.timeline()
            if ours and left.state in ("preparing", "prepared", "rolling"):
                await book.abort(left.name, epoch=left.epoch)

    async def live(self, checkpoint: str) -> dict[str, CheckpointRollout]:
        return {each.rollout: each async for each in self._job.book.checkpoint_rollouts(checkpoint)}

    async def is_as_restored(self, task: Task, now: CheckpointRollout | None) -> bool:
        """A reply that was held is owed after the restore, and later checkpoints leave it out meanwhile."""
        before = task.as_restored
        if not (before and before.held and now) or now.held or now.unconfirmed != before.unconfirmed:
            return now == before
        async with self._listings:
            rows = [row async for row in self._job.book.calls(now.rollout)]
        known = {None, *(row.id for row in takewhile(lambda row: row.id != before.last_call, rows))}
        owed = {row.id for row in rows if row.fate == "owed"}
        return now.last_call in known | {before.last_call} and owed.issuperset(before.held)

    async def has_archive(self) -> bool:
        with suppress(RollbookError):  # The cluster may have been given an archive since the job began.
            self._archived = self._archived or bool((await self._job.book.status()).archive)
        return bool(self._archived)

    async def last_archived(self, last: Saved) -> Saved:
        """The saves that a new cluster tries in turn, down to the last that is known to be in the archive.

        The cluster goes on trying, oldest first, so one that missed the archive may have reached it since.
        Its status lags, and is empty while the control store is silent, so that only chooses among them.
        """
        *unsure, chain = last.chain()
        waiting = {each.checkpoint for each in unsure}
        with suppress(RollbookError):
            if archive := (await self._job.book.status()).archive:
                waiting = {*archive.saving, *archive.failed}
        names = [each.checkpoint for each in unsure]
        arrived, due = [e for e in names if e not in waiting], [e for e in names if e in waiting]
        for each in reversed(unsure):
            if each.checkpoint in (*names[:1], *arrived[:1], *due[-1:]):
                chain = replace(each, archived=chain)
        return chain

    async def rename_unbegun(self, file: Saved, live: Container[str]) -> None:
        """A task that had yet to call loses nothing with its id, which may have been retired since."""
        if absent := [each for each in file.tasks.values() if not (each.outcome or each.rollout in live)]:
            ended = {each.rollout for each in await self._job.book.endings()}
            for progress in absent:
                progress.rollout = progress.rollout if progress.rollout in ended else self._job.ids.new()

    async def has_gone_on_from(self, name: str) -> bool:
        book = self._job.book
        if (archive := (await book.status()).archive) and archive.unresumed:
            return False
        listed = [each async for each in book.checkpoints(metadata=False)]
        return any(each.name == name and each.state == "committed" for each in listed)

    async def restore(self, file: Saved) -> bool:
        """False if neither the cluster nor its archive has the checkpoint."""
        book, name = self._job.book, file.checkpoint
        if await _found(book.restore(name)):
            return True
        if not (archive := (await book.status()).archive):
            return False
        loading = book.load(name, was_saved=file.saved_to == archive.location)
        return await _found(loading) and await _found(book.restore(name))

    async def list_all(self, names: set[str]) -> None:
        """Users delete the snapshots of a checkpoint that is not listed, and a new cluster lists only one.

        An attempt of that name lists it, and a load takes its place if the job ever goes back to it.
        """
        if unlisted := names - {each.name async for each in self._job.book.checkpoints(metadata=False)}:
            await self.abort_open()
        for name in unlisted:
            try:
                async with self._opened(name):
                    pass
            except CheckpointRefused as refusal:
                if refusal.reason != "name_taken":
                    raise

    async def keep(self, rollouts: list[str]) -> None:
        """Archives carry one kind of marker, and deleting rollouts spares the other."""
        await self._job.keep(rollouts)
        for prefix in {f"{each.partition('.')[0]}." for each in rollouts} - {self._job.prefix}:
            await self.open_and_abort(prefix + KEEP_ALL)


async def _found(request: Awaitable[object]) -> bool:
    try:
        await request
    except RequestRejected as error:
        if error.code not in ("unknown_checkpoint", "not_committed"):
            raise
        return False
    return True
