"""A resume: choose a checkpoint, load it if need be, and leave the timeline as a restore does.

It may be repeated on any worker, even at the same time.
"""

from typing import NamedTuple, Protocol

from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.ownership import Claim, other_prefix
from rollbook.core.cluster.resuming import Archived, choose
from rollbook.core.cluster.run import Change, Checkpoint, Origin, Run, Source
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.control import restoring
from rollbook.protocol.control.inspection import inspect
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.shard_client import ShardClient


class Saves(Protocol):
    """The archive that a resume names."""

    foreign: bool
    """The cluster saves to another."""

    async def newest(self, prefix: str) -> Archived: ...

    async def is_past_own(self, checkpoint: Checkpoint) -> bool:
        """If it is `foreign`: whether that one came through the checkpoint at which the other stands."""

    async def load(self, name: str, timeline: int) -> Checkpoint: ...


class Resumed(NamedTuple):
    source: Source
    timeline: int
    checkpoint: Checkpoint | None


async def resume(
    process: Process,
    ledger: ShardClient,
    timeline: int,
    request_id: str,
    saves: Saves | None,
    claim: Claim,
    *,
    fresh: bool = False,
    after: int | None = None,
    beginning: restoring.Beginning | None = None,
) -> Resumed:
    """Returns once no worker can take a call into `timeline`. With `fresh`, no checkpoint is chosen."""
    view, guard = process.view, Guard("restore", request_id, after)
    try:
        guard.require((await view.read(timeline=timeline)).run)
        while view.run.timeline == timeline:
            archived = None if fresh else await saves.newest(claim.prefix) if saves else Archived()
            await _try(process, ledger, timeline, guard, saves, archived, claim, beginning)
    except ApiError as error:
        await restoring.note_refusal(view, guard, error, timeline)
        if (await view.read()).run.timeline <= timeline:
            raise
    if not (origin := view.run.resume_of(request_id, timeline)):  # This try's, or another's.
        raise barrier.timeline_ended(view.run.timeline, timeline)
    await restoring.make_known(process, ledger)
    assert origin.resumed
    return Resumed(origin.resumed, origin.timeline, await _base(process, origin))


async def _try(
    process: Process,
    ledger: ShardClient,
    timeline: int,
    guard: Guard,
    saves: Saves | None,
    archived: Archived | None,
    claim: Claim,
    beginning: restoring.Beginning | None,
) -> None:
    """It stays in the timeline if a checkpoint is committed, loaded or deleted between choice and restore."""
    view = process.view

    async def choice() -> tuple[Run, Source, Checkpoint | None]:
        run = (await view.read(timeline=timeline)).run
        return (
            (run, *choose(run, await view.checkpoints(), archived, claim.prefix))
            if archived
            else (run, "fresh", None)
        )

    chosen_in, source, checkpoint = await choice()
    if archived and archived.as_of not in (None, chosen_in.committed_at):
        return
    if claim.has_other_prefix(chosen_in, source) and await restoring.is_used(ledger, chosen_in):
        raise other_prefix(chosen_in)
    saved = archived.newest if archived else None
    if (
        saves
        and saved
        and checkpoint
        and (saved.name, saved.age) == (checkpoint.name, checkpoint.age)
        and (source == "archive" or await _may_be_damaged(process, ledger, checkpoint))
    ):
        own, checkpoint = (
            checkpoint,
            await saves.load(saved.name, timeline),
        )  # It replaces one with lost rows.
        source = source if checkpoint.scope == own.scope else "archive"
        chosen_in, _, again = await choice()
        if not again or (again.name, again.age) != (saved.name, saved.age):
            return
    if checkpoint:
        await restoring.require_intact(ledger, checkpoint)
    # A cluster that takes what an archive offers moves the run only with its first commit.
    moves = chosen_in.has_moved and not (archived and archived.decides)
    if saves and saves.foreign and checkpoint and not moves:
        moves = await saves.is_past_own(checkpoint)

    def write(run: Run, stored: Checkpoint | None) -> Change | None:
        if checkpoint:
            restoring.require_kept(checkpoint, stored)
        guard.require(run)
        if (run.kept, run.committed_at) != (chosen_in.kept, chosen_in.committed_at):
            return None
        run = claim.staked(run)
        if checkpoint:
            return barrier.restore(run, checkpoint, guard.request, process.unix_time(), source, moves=moves)
        return barrier.start_afresh(
            run, guard.request, process.unix_time(), beside_archive=bool(saves), moves=not archived
        )

    name = checkpoint.name if checkpoint else None
    if beginning:
        reading = await view.read(name, timeline=timeline)
        if write(reading.run, reading.stored):
            await beginning()
    await view.update(write, name, timeline=timeline)


async def _may_be_damaged(process: Process, ledger: ShardClient, checkpoint: Checkpoint) -> bool:
    """As far as the shards know. Only a load reads every row."""
    try:
        await restoring.require_intact(ledger, checkpoint)
    except ApiError as error:
        if error.code != "checkpoint_lost":
            raise
        return True
    states = await every(inspect(process, host, timing.PING_REPLY) for host in process.view.run.hosts)
    return any(copy.damaged for state in states if state for copy in state.copies)


async def _base(process: Process, origin: Origin) -> Checkpoint | None:
    """A repeat may come after its deletion, and then gets only what names it."""
    if origin.resumed == "fresh":
        return None
    stored = (await process.view.read(origin.name)).stored
    if stored and stored.scope == origin.base:
        return stored
    return Checkpoint(origin.name, "committed", origin.base.epoch, origin.committed_in, metadata=b"null")
