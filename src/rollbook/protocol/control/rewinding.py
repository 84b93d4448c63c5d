"""A rewind, run by whichever worker got the trainer's request.

Each rollout changes in one entry of its shard's log, so the request may be repeated on any worker, and a
repeat finishes what an earlier try left undone. In the control store it only raises the run's serial, by
which the shards tell the old life's requests that were still waiting in a worker. See `workers/serials.py`.
"""

import asyncio
from collections.abc import Mapping

from rollbook.core import commands
from rollbook.core.cluster.run import Change, Checkpoint, Run, latest_attempt
from rollbook.core.commands import RewindOutcome, Scope
from rollbook.core.errors import ApiError
from rollbook.core.shard.state.lookup import PAGE_ROLLOUTS
from rollbook.protocol import timing
from rollbook.protocol.control.announcements import announce, some_of
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import every, now


async def rewind(
    process: Process,
    shards: Shards,
    name: str,
    epoch: int,
    request_id: str,
    lives: Mapping[str, int],
    refuse_old_keys: bool = True,
) -> list[RewindOutcome]:
    """`lives` has the life that each rollout is to leave. The outcomes are in its order."""
    reading = await process.view.read(name, timeline=shards.timeline)
    if (run := reading.run).is_paused:
        raise commands.IN_PAUSE.error()
    latest = latest_attempt(run, reading.stored, name)
    attempt = latest if latest and latest.epoch == epoch else None
    base, is_open = _base(run, attempt) if attempt else None, bool(attempt and attempt.is_open)
    found: dict[str, RewindOutcome] = {}
    serial = run.serial + 1
    if base:  # Any write since the reading will do, so rewinds that come together share one.
        await process.view.update(lambda run, _: Change(run) if run.serial < serial else None, name, reading)

    async def ask(shard: int, left: list[str]) -> None:
        """A shard takes only as many at once as its calls will not notice."""
        while left:
            batch = {id: lives[id] for id in left[:PAGE_ROLLOUTS]}
            command = commands.Rewind(base, request_id, batch, refuse_old_keys, is_open, serial)
            answer = await shards.ask(shard, command, shards.timeline)
            assert isinstance(answer, commands.Rewinds)
            found.update((each.rollout, each) for each in answer.outcomes)
            left = left[len(answer.outcomes) :]

    async def settle(shard: int, left: list[str]) -> ApiError | None:
        """Its failure does not stop the other shards."""
        deadline, backoff = now() + timing.REWIND_SENDS, 0.002
        while True:
            try:
                await ask(shard, left)
            except ApiError as error:
                return error
            if not (left := [id for id in left if found[id].state == "sending"]):
                return None
            if now() >= deadline:
                return ApiError(503, "sending", f"A reply is being sent to {some_of(left)}. Ask again.")
            await asyncio.sleep(backoff)
            backoff = min(2 * backoff, timing.HEARTBEAT)

    for error in await every(settle(*each) for each in shards.session.ledger.by_shard(lives).items()):
        if error:
            raise error
    if attempt and attempt.is_open and any(each.state == "no_checkpoint" for each in found.values()):
        raise ApiError(503, "checkpoint_open", f"Checkpoint {name} has yet to be committed. Ask again.")
    if base:  # A worker that misses this costs the new life's first requests a retry, until it has heard.
        await announce(process)
    return [found[id] for id in lives]


def _base(run: Run, checkpoint: Checkpoint) -> Scope | None:
    """None unless it is this timeline's own, or the one that this timeline was restored from."""
    # It may have been deleted and loaded again, which gives it another scope.
    own = checkpoint.loaded_from in (None, run.cluster) and checkpoint.epoch <= run.epoch
    ours = (own and checkpoint.timeline == run.timeline) or any(o.is_of(checkpoint) for o in run.origins[-1:])
    return checkpoint.scope if ours and checkpoint.state == "committed" else None
