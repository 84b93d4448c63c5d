"""From when a proof counts, and what a replay adds to one."""

import pytest
from msgspec.structs import replace

from rollbook.core import commands, facts
from rollbook.core.call import RESET, TAKEN, UNSENT
from tests.core.shard import A, Run, proofs


def test_a_late_ack_dates_from_the_send_that_it_proves(run):
    run.call("read", outcome=RESET)
    run.call("unread")
    run.declare(ending="finished", ack="read")
    assert [step.id for step in run.steps(train_unproven=True) if not step.left_out] == ["read"]


def test_a_request_from_before_the_pause_counts_though_one_from_the_pause_overtook_it(run):
    run.call("a")
    run.call("b")
    run.arrive("in the pause", after="a", epoch=run.epoch + 1)
    run.arrive("before it", after="b")
    assert proofs(run, run.seal()) == {"a": "unproven", "b": "quoted"}


@pytest.mark.parametrize("outcome", [TAKEN, UNSENT])
def test_a_replay_proves_nothing_even_if_a_socket_took_it(run, outcome):
    run.call("unseen", "q")
    run.round_trip()
    assert isinstance(run.call("again", "q", outcome=outcome), commands.Replay)
    run.call("last")
    run.declare(ending="finished", ack="last", one_agent=True)
    assert proofs(run) == {"unseen": "unproven", "last": "acked"}


def test_a_log_of_format_8_keeps_its_requests_in_the_places_that_its_cuts_name():
    (run := Run("ledger")).call("x", key=b"key")
    book, call = run.book, run.book.branch("r").calls["x"]
    equal = replace(call.asked[0], tick=book.summary.ticks, replay=True)
    for asked in equal, replace(equal, key="in the hold"):
        book.apply(facts.Claimed("r", "x", "replay", A, None, 0, asked), 0)
    book.apply(facts.ProofPostponed("r", [], [], 2, asked=[("x", 1)]), 0)
    assert [(each.key, each.epoch) for each in call.asked] == [(None, 1), ("in the hold", 2)]


@pytest.mark.parametrize("proof", ["ack", "quote"])
def test_no_checkpoint_has_an_ending_without_a_proof_that_came_before_it(run, proof):
    """The proof goes through a worker that has closed, and the ending through one that has yet to."""
    run.call("a")
    if proof == "ack":
        run.declare(run.epoch + 1, ack="a")
    else:
        run.arrive("b", after="a", epoch=run.epoch + 1)
    run.declare(ending="finished", ack="a" if proof == "ack" else None, life=1)
    assert [each.rollout for each in run.listed(run.seal())] == ["r"]
    assert (run.listed(later := run.seal()), run.trained(later)) == ([], {"a"})


def test_a_checkpoint_has_the_cancel_that_it_makes_itself(run):
    run.call("a")
    run.arrive("b", after="a", epoch=run.epoch + 1)
    run.declare(ending="cancelled")
    assert run.listed(run.seal()) == []
