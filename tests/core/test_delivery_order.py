"""Which of two equal calls was delivered last, when the shard hears of them in another order."""

import pytest

from rollbook.core import commands
from rollbook.core.call import TAKEN, TAKEN_SLOWLY, Incarnation, Stamp
from rollbook.core.lineage import Fingerprint, Mark
from rollbook.core.request import CallRequest
from rollbook.core.shard.rules import Decision
from rollbook.core.shard.state.book import Book
from rollbook.core.worker.samples import sift


@pytest.mark.parametrize(("cause", "kept"), [("taken", "second"), (TAKEN_SLOWLY, "first")])
def test_a_late_acknowledgement_is_a_late_delivery_only_if_the_reply_was_held_up(cause, kept):
    book = Book()

    def ask(command):
        return Decision(book, 0).answer(command, Incarnation("h0/w0", 1))

    for call in "first", "second":
        ask(commands.Arrive(call, CallRequest("r", Fingerprint(b"equal", None)), 1))
        ask(commands.Record("r", call, commands.Draft(Mark(call.encode(), b"", b""), b"", b"row"), Stamp(1)))
    ask(commands.Settle("r", "second", TAKEN, "taken"))
    ask(commands.Settle("r", "first", TAKEN, cause))
    [outline] = ask(commands.ListOutlines(None, chosen=["r"])).items
    assert [step.id for step in sift(outline.steps)[0]] == [kept]
