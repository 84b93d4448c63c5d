"""What an agent's own word that it has read a reply settles, and what it must not."""

import pytest

from rollbook.core import commands
from rollbook.core.call import RESET, UNKNOWN, UNSENT, WORKER_LOST
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest, Receipt
from tests.core.shard import proofs, read


def fates(run):
    return {call.id: call.state.fate for call in run.book.branch("r").calls.values()}


@pytest.mark.parametrize("outcome", [UNKNOWN, RESET])
@pytest.mark.parametrize("way", ["alone", "with a call"])
def test_a_receipt_makes_a_row_of_a_reply_in_doubt(run, outcome, way):
    run.call("a", outcome=outcome, cause=WORKER_LOST)
    if way == "alone":
        read(run, "a")
    else:
        run.ask(
            commands.Arrive("b", CallRequest("r", Fingerprint(b"b", None), receipts=(Receipt(1, "a"),)), 1)
        )
    assert proofs(run, run.seal()) == {"a": "unproven"}


def test_a_receipt_delivers_nothing_that_was_not_sent(run):
    run.arrive("open")
    run.arrive("dropped")
    run.ask(commands.Settle("r", "dropped", UNSENT, "client_left"))
    for call in "open", "dropped", "unknown":
        read(run, call)
    assert fates(run) == {"open": "open", "dropped": "abandoned"}


def test_an_agent_from_before_a_restore_cannot_take_what_the_restored_one_is_owed(run):
    run.call("held", held=True)
    run.round_trip()
    read(run, "held", timeline=1)
    assert fates(run) == {"held": "owed"}


@pytest.mark.parametrize("ending", ["finished", "cancelled"])
def test_a_receipt_proves_nothing_for_training(run, ending):
    run.call("a")
    run.call("read", after="a")
    read(run, "read")
    run.declare(ending=ending, one_agent=True)
    assert proofs(run) == {"a": "quoted", "read": "unproven"}
