"""A steady stream of calls in the simulator, and how long they wait."""

import asyncio
from contextlib import ExitStack
from unittest.mock import patch

from msgspec.structs import replace

from rollbook.sim import disk, world
from rollbook.sim.connection import Connection
from rollbook.sim.history import Generated
from rollbook.sim.loop import Scheduler
from rollbook.sim.oracle import live
from tests.sim.stage import perform

SHAPE = {"latency_s": 0.0002, "sync_s": 0.0005, "clock_skew": 0, "generate_s": 0.01}
SHAPE |= {"small_buffers": False, "churns": False}


def perform_with_rows(script, row_bytes, seed=1, plant=None, **shape):
    """As `perform`, with rows of that size and no lag in the loops."""
    generate = Connection.generate

    async def generate_large(self, call, *more):
        draft = await generate(self, call, *more)
        draft = replace(draft, row=draft.row + bytes(row_bytes))
        self._world.history.calls[call] = Generated(self.exchange, draft.history_digest, draft.row)
        return draft

    with ExitStack() as stack:
        for owner, name, value in (
            (live, "check_write", lambda *_: None),  # At these sizes it takes minutes.
            (disk, "_LOG_BYTES_PER_REQUEST", max(disk._LOG_BYTES_PER_REQUEST, 2 * row_bytes)),
            (world, "Scheduler", lambda _: Scheduler(0)),
            (Connection, "generate", generate_large),
        ):
            stack.enter_context(patch.object(owner, name, value))
        return perform(script, seed, plant, **SHAPE | shape)


async def offer(stage, calls_per_s, seconds, choose):
    """At random moments, each to the worker that `choose` gives. Returns them unanswered."""
    calls, until = [], stage.world.now + seconds
    while stage.world.now < until:
        await asyncio.sleep(stage.world.about(1 / calls_per_s))
        calls.append(stage.send(choose()))
    return calls


async def p99_s(calls):
    """From sending to the reply. None may fail."""
    for call in calls:
        await call.over
        assert call.exchange.read, f"A call got {call.exchange.error}."
    waits = sorted(call.exchange.taken_at - call.exchange.sent_at for call in calls)
    return waits[int(0.99 * len(waits))]
