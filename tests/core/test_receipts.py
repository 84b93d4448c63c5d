"""What an agent's own word that it has read a reply proves, and what it must not."""

import pytest

from rollbook.core import commands
from rollbook.core.call import CUT, UNKNOWN, UNSENT, WORKER_LOST
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest, Receipt
from tests.core.test_evidence import run

__all__ = ["run"]


def read(run, call, timeline=None, epoch=None):
    run.declare(epoch, receipts=(Receipt(timeline or run.run.timeline, call),))


def proofs(run, scope=None):
    return {step.id: step.left_out or step.proof for step in run.steps(scope)}


def fates(run):
    return {call.id: call.state.fate for call in run.book.branch("r").calls.values()}


@pytest.mark.parametrize("outcome", [UNKNOWN, CUT])
@pytest.mark.parametrize("way", ["alone", "with a call"])
def test_it_settles_a_doubt(run, outcome, way):
    run.call("a", outcome=outcome, cause=WORKER_LOST)
    if way == "alone":
        read(run, "a")
    else:
        run.ask(
            commands.Arrive("b", CallRequest("r", Fingerprint(b"b", None), receipts=(Receipt(1, "a"),)), 1)
        )
    assert proofs(run, run.seal()) == {"a": "acked"}


def test_it_proves_nothing_that_was_not_sent(run):
    run.arrive("open")
    run.arrive("dropped")
    run.ask(commands.Settle("r", "dropped", UNSENT, "client_left"))
    for call in "open", "dropped", "unknown":
        read(run, call)
    assert fates(run) == {"open": "open", "dropped": "abandoned"}


def test_it_speaks_for_its_own_reply_alone_and_outlasts_a_restore_once_the_rollout_has_ended(run):
    run.call("unread")
    run.call("read")
    read(run, "read")
    run.declare(ending="cancelled")
    read(run, "unread")
    assert proofs(run) == {"unread": "unproven", "read": "acked"}
    run.round_trip()
    assert proofs(run) == {"unread": "unproven", "read": "acked"}


def test_one_that_comes_in_a_pause_is_not_that_checkpoints(run):
    run.call("a")
    run.call("held", held=True)
    read(run, "a", epoch=2)
    read(run, "held")
    assert set(proofs(run, run.seal()).values()) == {"socket"}
    assert set(proofs(run, run.seal()).values()) == {"acked"}


def test_an_agent_from_before_a_restore_cannot_take_what_the_restored_one_is_owed(run):
    run.call("held", held=True)
    run.round_trip()
    read(run, "held", timeline=1)
    assert fates(run) == {"held": "owed"}


@pytest.mark.parametrize("then", ["goes another way", "stops"])
def test_a_restored_agent_may_lack_what_it_had_read(run, then):
    run.call("saved")
    run.call("lost", after="saved")
    read(run, "lost")
    run.round_trip()
    if then == "stops":
        run.declare(ending="finished", ack="saved")
    else:
        run.call("other", after="saved")
    assert run.left_out() == {"lost": "unproven" if then == "stops" else "left_behind"}
