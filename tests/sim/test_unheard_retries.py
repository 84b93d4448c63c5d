"""A try is given up on a connection that stays open, and its reply leaves before its retry is heard."""

from unittest.mock import patch

import pytest

from rollbook.sim.history import NEVER
from tests.sim.stage import KnownBug, perform

KNOWN = pytest.mark.xfail(strict=True, raises=KnownBug, reason="Nothing says that its client has gone.")


async def queued(stage, first):
    """As behind a starved worker's other requests, or a slow shard's."""
    tries = stage.program(worker := stage.workers[1]).session._shared.tries
    join = tries.join
    with patch.object(tries, "join", lambda *given: join(*given) and False):
        retry = stage.fleet.send(first.exchange.prompt, 1, worker, marked=True, pinned=False)
        await first.over
    retry.leave("close")


async def refused_elsewhere(stage, first):
    ledger = stage.program(worker := stage.workers[1]).session.ledger
    with patch.object(ledger, "require_room", side_effect=ledger.windows[0].turn_away(1)):
        retry = stage.fleet.send(first.exchange.prompt, 1, worker, marked=True, pinned=False)
        await retry.over
    assert retry.exchange.error == "ledger_busy"
    await first.over


@pytest.mark.parametrize("by_receipt", [pytest.param(False, marks=KNOWN), True], ids=["bare", "by receipt"])
@pytest.mark.parametrize("retry", [queued, refused_elsewhere])
def test_a_try_that_was_given_up_is_no_row_though_its_retry_is_unheard(retry, by_receipt):
    async def script(stage):
        (first := stage.send(stage.workers[0])).generate_s = 3
        first.exchange.by_receipt = first.exchange.tunnelled = by_receipt
        await stage.until(lambda: first.exchange.admitted_at < NEVER)
        await retry(stage, first)
        prepared = await stage.requests.prepare("c", 0, 28, "refuse")
        counts = (await stage.requests.commit("c", prepared.epoch)).counts
        rows.append(counts.delivered + counts.held)

    rows = []
    assert perform(script, 1, shards=1) is None
    if rows != [0]:
        raise KnownBug("It is a row.")
