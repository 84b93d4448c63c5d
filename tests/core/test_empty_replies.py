"""If the model adds nothing to a last assistant turn, the request looks like a quote of its own reply."""

import pytest

from rollbook.core import commands
from rollbook.core.call import TAKEN, UNKNOWN, Stamp
from rollbook.core.lineage import Fingerprint, step
from rollbook.core.request import CallRequest
from rollbook.core.shard.state import tombstones
from tests.core.shard import history_digest


def ask(run, id, settings="", *, then=b""):
    steps = step("tools", b"none") + step("assistant", b"base") + step("user", b"next")
    steps += step("assistant", b"fill") + then
    before = None if then else history_digest("base")
    fingerprint = Fingerprint(
        b"q" + settings.encode() + then, history_digest("fill"), steps, before_prefill=before
    )
    return run.ask(commands.Arrive(id, CallRequest("r", fingerprint), run.epoch))


def answer_with_nothing(run, outcome, *, held=False):
    ask(run, "empty")
    run.record("empty", Stamp(run.epoch, held), reply="fill")
    run.ask(commands.Settle("r", "empty", outcome, "test"))


def parent_of(run, id):
    return run.book.branch("r").calls[id].parent.id


@pytest.mark.parametrize("settings", ["", "others"])
def test_asking_again_proves_nothing(run, settings):
    run.call("base")
    answer_with_nothing(run, UNKNOWN)
    assert isinstance(ask(run, "again", settings), commands.Generate if settings else commands.Replay)
    assert run.fates()["empty"] == "in_doubt"


def test_a_restored_agent_is_given_the_one_that_it_is_owed(run):
    run.call("base")
    answer_with_nothing(run, TAKEN, held=True)
    run.round_trip()
    assert isinstance(ask(run, "again"), commands.Replay)


@pytest.mark.parametrize("settings", ["", "others"])
@pytest.mark.parametrize("was", ["unconfirmed", "discarded"])
def test_a_restored_agent_may_ask_again(run, was, settings):
    run.call("base")
    before = run.seal()
    answer_with_nothing(run, UNKNOWN)
    run.restore(before if was == "discarded" else run.seal())
    assert isinstance(ask(run, "again", settings), commands.Generate)
    assert parent_of(run, "again") == "base"


def test_a_tombstone_does_not_turn_the_request_away(run):
    run.call("base")
    answer_with_nothing(run, TAKEN)
    echoes = tombstones.echoes_in(tombstones.tombstone_of(run.book.rollouts["r"], set()).echoes)
    assert [tombstones.echo(chain) in echoes for chain in (b"base", b"fill")] == [True, False]


def test_a_request_that_goes_on_from_it_is_its_child(run):
    run.call("base")
    answer_with_nothing(run, UNKNOWN)
    ask(run, "child", then=step("user", b"more"))
    assert (parent_of(run, "child"), run.fates()["empty"]) == ("empty", "delivered")
