"""A long rollout's record is one entry, which its shard's other calls wait behind.

A real one of 50,000 calls has 23 MB. This has 200, and its leader has a narrow link in place of the rest.
"""

import asyncio

import pytest

from rollbook.protocol import timing
from tests.sim.loaded import offer, perform_with_rows
from tests.sim.stage import KnownBug
from tests.sim.storage_steps import followers, log_on

KNOWN = pytest.mark.xfail(raises=KnownBug, strict=True, reason="A record is not stored in pieces.")
BYTES_PER_S = 1e5


@pytest.mark.parametrize("calls", [2, pytest.param(200, marks=KNOWN)])
def test_other_calls_do_not_wait_while_a_rollout_leaves_memory(calls):
    async def script(stage):
        worker = f"{followers(stage)[0]}/w0"
        exchange = await stage.call(worker)
        for _ in range(calls - 1):
            await (connection := stage.send(worker, stage.fleet.next_prompt(exchange))).over
            exchange = connection.exchange
        await stage.requests.declare("finish", rollout := exchange.prompt.rollout)
        await asyncio.sleep(2 * timing.UNHURRIED)
        book, widen = (
            log_on(stage, stage.leader).book,
            stage.faults.narrow_link(f"{stage.leader}/k", BYTES_PER_S),
        )
        assert rollout in book.rollouts
        others = await offer(stage, 10, timing.OFFLOAD_ENDED + 2, lambda: worker)
        for each in others:
            await each.over
            waits_s.append(each.exchange.taken_at - each.exchange.sent_at)
        assert rollout not in book.rollouts and all(each.exchange.read for each in others)
        widen()

    waits_s = []
    assert perform_with_rows(script, 0) is None
    if max(waits_s) > 0.25:
        raise KnownBug(f"A call waited {max(waits_s):.2f} s.")
