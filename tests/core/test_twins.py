"""An unconfirmed call beside an equal one. Each pair of runs sends the same, and needs different answers."""

import pytest

from rollbook.core import commands
from rollbook.core.call import CUT, TAKEN, Stamp
from rollbook.core.request import Receipt

SAME = pytest.mark.xfail(strict=True, reason="The other run looks the same to the ledger.")


def quote_one_of_two_equal_replies(run):
    """An old agent asks beside its restored copy. One resets, and one goes on."""
    run.call("first")
    run.round_trip()
    for id in "twin", "reset":
        run.arrive(id, "q", after="first")
    for id, outcome in ("twin", TAKEN), ("reset", CUT):
        run.record(id, Stamp(run.epoch), reply="same")
        run.settle(id, outcome)
    run.call("next", after="same")


@pytest.mark.parametrize("quoted", ["twin", pytest.param("reset", marks=SAME)])
def test_a_quote_makes_a_row_of_the_one_of_two_equal_replies_that_was_read(run, quoted):
    quote_one_of_two_equal_replies(run)
    assert run.unconfirmed(run.seal()) == ([] if quoted == "reset" else ["reset"])


def test_a_receipt_does(run):
    quote_one_of_two_equal_replies(run)
    run.declare(receipts=(Receipt(run.run.timeline, "reset"),))
    assert run.unconfirmed(run.seal()) == []


@pytest.mark.parametrize("agent", ["old", pytest.param("restored", marks=SAME)])
def test_only_an_old_agent_is_refused_an_unconfirmed_reply_whose_request_was_repeated(run, agent):
    """The restored agent lacks the reply and asks again. Or it has it, and draws a second sample."""
    run.call("first sample", "q", retry=0, outcome=CUT)
    run.round_trip()
    run.call("second sample", "q", retry=0)
    assert (run.arrive("next", after="first sample") == commands.DISCARDED_HISTORY) == (agent == "old")
