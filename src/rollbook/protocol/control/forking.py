"""A fork, run by whichever worker got the trainer's request.

It reads the history from the parent's shard, and each child gets a copy in one entry of its own shard's log.
So the request may be repeated on any worker, and a repeat finishes what an earlier try left undone.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from functools import partial

from msgspec.structs import replace

from rollbook.core import commands, limits
from rollbook.core.batches import batches
from rollbook.core.cluster.space import require_space
from rollbook.core.commands import ForkState
from rollbook.core.errors import ApiError
from rollbook.core.models import name_of
from rollbook.core.prefix import ForkedFrom
from rollbook.core.worker.loads import Loads
from rollbook.protocol import timing
from rollbook.protocol.control.sample_reader import SampleReader
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import every, now, running_loop

Flatten = Callable[[Sequence[bytes]], bytes]
"""Makes one row of those of a call and its ancestors, oldest first."""

_SHARD_BYTES = limits.MIB
"""About so many bytes of copies are on their way to a shard at once, since its calls wait behind them."""
_GONE = commands.NO_SOURCE.code, commands.DELETED.code, commands.OUTLIVED_LISTING.code


async def fork(
    shards: Shards, origin: ForkedFrom, into: Sequence[str], flatten: Flatten, loads: Mapping[str, Loads] = {}
) -> list[ForkState]:
    """Each child's state, in the order of `into`. One shard's failure does not stop the others.

    The first children start on their parent's engine queue, as far as its model's `loads` allow.
    """
    view = shards.session.view
    view.run.require_resumed()
    command, found = await _command(shards, origin, flatten), dict[str, ForkState]()
    near: Sequence[str] = ()
    if command.prefix and command.engine_queue and (known := loads.get(name_of(command.prefix.source))):
        near = into[: known.take_room(command.engine_queue, len(into))]

    async def make(child: str) -> None:
        engine_queue = command.engine_queue if child in near else None
        answer = await shards.ask_about(child, replace(command, rollout=child, engine_queue=engine_queue))
        assert isinstance(answer, commands.ForkOutcome)
        found[child] = answer.state

    async def fill(shard: int, children: list[str]) -> None:
        for batch in batches(children, lambda _: len(command.row), _SHARD_BYTES, len(children)):
            if view.run.crowded:
                require_space(view.run, view.placements[shard])
            await every(map(make, batch))

    await every(fill(*each) for each in shards.session.ledger.by_shard(into).items())
    return [found[child] for child in into]


async def _command(shards: Shards, origin: ForkedFrom, flatten: Flatten) -> commands.Fork:
    """With no source the children's shards are still asked, since an earlier try may have had one."""
    try:
        history = await _history(shards, origin)
        if sum(step.size for step in history.line) > limits.ANCESTRY_BYTES:
            message = f"The history to fork takes over {limits.ANCESTRY_BYTES} bytes as stored."
            raise ApiError(413, "request_too_large", message)
        wanted = [(origin.rollout, step) for step in history.line]
        line = [row async for row in SampleReader(shards).rows(None, wanted)]
    except ApiError as error:
        if error.code not in _GONE:
            raise
        return commands.Fork("", origin)
    row = await running_loop().run_in_executor(None, partial(flatten, line))
    return commands.Fork("", origin, history.prefix, history.settings, row, history.engine_queue)


async def _history(shards: Shards, origin: ForkedFrom) -> commands.History:
    """An agent can have the reply before the ledger knows, so this waits for a send that is under way."""
    query = commands.FindHistory(origin.rollout, origin.call)
    deadline, backoff = now() + timing.REWIND_SENDS, 0.002
    while not isinstance(answer := await shards.ask_about(origin.rollout, query), commands.History):
        if now() >= deadline:
            raise ApiError(503, "sending", f"Reply {origin.call} is still being sent. Ask again.")
        await asyncio.sleep(backoff)
        backoff = min(2 * backoff, timing.HEARTBEAT)
    return answer
