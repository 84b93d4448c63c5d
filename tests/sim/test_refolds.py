"""A copy whose refold ends early has less than it has answered for, and no takeover may rely on it."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from rollbook.core import commands
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.errors import ApiError
from rollbook.core.shard import declarations
from rollbook.protocol import timing
from rollbook.protocol.keepers import rule_failures
from rollbook.protocol.keepers.election import Candidate
from tests.sim.stage import perform
from tests.sim.storage_steps import followers, log_on, some_calls
from tests.sim.support import SEEDS


@contextmanager
def a_bug(stage, host, at=0):
    def broken(found):
        for frame in found:
            if frame.start >= at:
                raise OverflowError
            apply([frame])

    rule_failures.CONTAINED, apply = (Exception,), log_on(stage, host)._apply  # `play` puts it back.
    with patch.object(log_on(stage, host), "_apply", broken):
        yield


@contextmanager
def a_flipped_bit(stage, host):
    file = (drive := stage.cluster.drives[host]).files[0]
    file.flips, drive.ever_faulty = {9: 1}, True
    yield
    file.flips = {}


async def all_are_listed(stage, exchanges):
    await stage.health()
    await stage.requests.calls(None)
    listed = {row.id for row in stage.world.history.listings[-1].rows}
    assert {each.call for each in exchanges} <= listed, "Confirmed calls are lost."


@pytest.mark.parametrize("fault", [a_bug, a_flipped_bit])
def test_a_copy_that_a_refold_has_emptied_does_not_vouch_for_a_slow_one(fault):
    async def script(stage):
        def ask(command):
            return stage.start(worker, stage.program(worker).session.ledger.ask(0, command, 0))

        worker, exchanges = stage.workers[0], await some_calls(stage, 3)
        host, (slow, other) = stage.leader, followers(stage)
        thaw = stage.faults.freeze(keeper_name(slow))
        await asyncio.sleep(2 * timing.HEARTBEAT)  # So no entry is on its way there.
        await ask(commands.Declare("last", 1, ending="finished"))  # No later frame vouches for it.
        restart = stage.faults.crash(keeper_name(other))
        rule_failures.CONTAINED = (Exception,)  # `play` puts it back.
        with fault(stage, host), patch.object(declarations, "_declared", side_effect=OverflowError):
            with pytest.raises(ApiError):
                await ask(commands.Declare("odd", 1, ending="finished"))
            await asyncio.sleep(0.2)
        thaw()
        await asyncio.sleep(10)
        restart()
        await all_are_listed(stage, exchanges)
        assert (await ask(commands.ListEndings(0, lazy=False))).items, "A confirmed ending is lost."

    assert [failure for seed in SEEDS if (failure := perform(script, seed, small_buffers=False))] == []


@pytest.mark.parametrize("keeps_some", [False, True])
def test_a_host_whose_refold_ends_early_in_its_takeover_does_not_lead_with_what_is_left(keeps_some):
    async def script(stage):
        async def survey(candidate, placement, term, *rest):
            standings = await plain(candidate, placement, term, *rest)
            if term and not tripped:  # As a late request to follow makes a spoiled copy do.
                tripped.append(term)
                with a_bug(stage, candidate._process.host, at):
                    await candidate._replica.refold()
            return standings

        plain, tripped, at = Candidate._survey, [], log_on(stage, stage.leader).end * keeps_some
        exchanges = await some_calls(stage, 3)
        await asyncio.sleep(1)
        with patch.object(Candidate, "_survey", survey):
            restart = stage.faults.crash(keeper_name(stage.leader))
            await asyncio.sleep(10)
        assert tripped
        restart()
        await all_are_listed(stage, exchanges)

    assert [failure for seed in SEEDS if (failure := perform(script, seed, small_buffers=False))] == []
