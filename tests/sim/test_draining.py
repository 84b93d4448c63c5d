"""A drain refuses no checkpoint, however late its commit is decided."""

import asyncio

from rollbook.core.request import Receipt
from rollbook.protocol import timing
from rollbook.protocol.control import records
from rollbook.protocol.control.shards import Shards
from rollbook.sim.history import NEVER
from tests.sim.pauses import commit
from tests.sim.stage import perform
from tests.sim.support import generating_until


async def a_long_pause_is_followed_by_a_late_receipt(stage):
    stays, *_, leaves = stage.workers
    stage.cluster.pick_worker = lambda: stays
    held = generating_until(stage, stays, lambda: stage.program(stays).session.gate.closed)
    sent = held.exchange
    sent.by_receipt = sent.tunnelled = True
    await stage.until(lambda: sent.admitted_at < NEVER)
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    draining = stage.start(leaves, stage.program(leaves).drain(0))
    await asyncio.sleep(25)  # With no skew, so that no worker takes this for over 28 s.
    committing = asyncio.ensure_future(commit(stage, prepared))
    await asyncio.sleep(8)
    shards = Shards(stage.program(stays).session)
    await stage.start(stays, records.give_receipts(shards, sent.prompt.rollout, [Receipt(1, sent.call)]))
    assert (await committing).held == 1
    await draining
    stage.cluster.kill(leaves)
    stage.cluster.start(leaves)
    await stage.health()


def test_a_drain_waits_for_the_longest_pause_and_its_commit(monkeypatch):
    for seed in range(3):
        assert perform(a_long_pause_is_followed_by_a_late_receipt, seed, clock_skew=0) is None
    monkeypatch.setattr(timing, "DRAIN_IN_PAUSE", 30.0)
    assert perform(a_long_pause_is_followed_by_a_late_receipt, 0, clock_skew=0)
