"""Unconfirmed calls and the rollouts to resume, through checkpoints and restores."""

import pytest
from msgspec.structs import replace

from rollbook.core import commands, facts
from rollbook.core.call import NO_ROOM, RESET, UNKNOWN, Stamp
from rollbook.core.cluster import run as barrier
from rollbook.core.commands import DISCARDED_HISTORY, Scope
from tests.core.shard import A, Run

# Unconfirmed calls


@pytest.mark.parametrize("outcome", [RESET, UNKNOWN])
@pytest.mark.parametrize("evidence", ["quote", "ack"])
def test_a_reply_that_may_have_arrived_waits_through_restores_for_evidence(run, outcome, evidence):
    run.call("a")
    run.call("x", after="a", outcome=outcome)
    for _ in range(3):
        scope = run.seal()
        assert (run.unconfirmed(scope), [row.id for row in run.rows(scope)]) == (["x"], ["a"])
        run.restore(scope)
        assert (run.fates(), [step.id for step in run.steps()]) == ({"a": "delivered"}, ["a"])
    before = run.seal()
    run.call("y", after="x") if evidence == "quote" else run.declare(ack="x")
    after = run.seal()
    assert (run.unconfirmed(before), run.unconfirmed(after)) == (["x"], [])
    assert ("x" in [row.id for row in run.rows(before)], run.fates()["x"]) == (False, "delivered")
    assert run.trained(after) == (set() if evidence == "quote" else {"a", "x"})
    run.declare(ending="cancelled", one_agent=True)
    assert run.trained() == {"a", "x"}


@pytest.mark.parametrize("word", ["repeat", "abandon", "cancelled", "finished"])
def test_an_unconfirmed_call_is_no_row_for_good(run, word):
    run.call("x", "q", outcome=UNKNOWN)
    run.round_trip()
    before = run.seal()
    if word == "repeat":
        assert isinstance(run.call("y", "q", retry=1), commands.Generate)
    else:
        run.declare(abandon=True) if word == "abandon" else run.declare(ending=word)
    assert run.declare(ack="x").code == "unknown_call"
    quote = run.arrive("z", after="x")
    assert quote.unresolved if word == "repeat" else quote.status == 410
    assert (run.unconfirmed(before), run.unconfirmed(run.seal())) == (["x"], [])
    assert "x" not in run.fates()


def stored(run, id):
    return [
        (row.fate, row.stored is not None) for row in run.ask(commands.ReadCalls(None, [("r", id)])).items
    ]


@pytest.mark.parametrize("outcome", [RESET, UNKNOWN])
@pytest.mark.parametrize("ending", ["finished", "cancelled"])
@pytest.mark.parametrize("when", ["in the send", "after the send", "after a restore"])
def test_an_ending_erases_no_reply_that_its_agent_may_have(run, outcome, ending, when):
    run.call("a")
    run.arrive("x", after="a")
    run.record("x", Stamp(1))
    if when != "in the send":
        run.settle("x", outcome)
    if when == "after a restore":
        run.round_trip()
    run.declare(ending=ending, ack="a")
    run.settle("x", outcome)
    assert stored(run, "x") == [("unconfirmed" if when == "after a restore" else "abandoned", True)]
    for _ in range(3):
        scope = run.seal()
        assert (run.unconfirmed(scope), [row.id for row in run.rows(scope)]) == ([], ["a"])
        run.restore(scope)
        assert (stored(run, "x"), run.fates()) == ([("unconfirmed", True)], {"a": "delivered"})
        assert (run.trained(), run.ask(commands.ListDoubts()).unconfirmed) == ({"a"}, 0)


def test_a_restore_that_cancels_a_rollout_erases_no_reply_that_its_agent_may_have(run):
    run.call("x", outcome=UNKNOWN)
    run.ask(commands.Exclude(epoch=1, rollouts=["r"]))
    for counted in ["x"], [], []:
        scope = run.seal()
        assert run.ask(commands.FindSeal(scope)).unconfirmed == len(counted)
        run.restore(scope)
        assert (stored(run, "x"), run.fates()) == ([("unconfirmed", True)], {})


@pytest.mark.parametrize("word", [{"ack": "x"}, {"abandon": True}])
def test_a_word_after_an_ending_leaves_the_counts_of_unconfirmed_calls_alone(run, word):
    run.call("x", outcome=UNKNOWN)
    run.declare(ending="finished")
    run.seal()
    run.declare(**word)
    scope = run.seal()
    assert (run.ask(commands.ListDoubts()).unconfirmed, run.unconfirmed(scope)) == (0, [])
    run.restore(scope)
    assert stored(run, "x") == ([("delivered", True)] if "ack" in word else [])


@pytest.mark.parametrize("outcome", [RESET, UNKNOWN])
def test_a_send_at_the_reopening_that_is_not_taken_is_unconfirmed_and_refuses_nothing(run, outcome):
    run.call("x", outcome=outcome, held=True)
    first, second = run.seal(), run.seal()
    assert (run.fates(), run.rows(first)) == ({"x": "abandoned" if outcome is RESET else "in_doubt"}, [])
    assert (run.unconfirmed(first), run.unconfirmed(second)) == (["x"], ["x"])


def test_a_reply_whose_end_never_left_is_not_unconfirmed(run):
    run.call("x", outcome=RESET, cause=NO_ROOM)
    assert run.unconfirmed(run.seal()) == []


def test_an_owed_reply_that_was_cut_off_in_its_replay_is_unconfirmed(run):
    run.call("x", "q", held=True)
    run.round_trip()
    assert isinstance(run.call("again", "q", outcome=RESET), commands.Replay)
    run.round_trip()
    run.call("y", after="x")
    assert run.fates() == {"x": "delivered", "y": "delivered"}


def test_a_replay_that_is_taken_just_after_the_reopening_leaves_the_checkpoint_unsure(run):
    run.call("x", "q", outcome=RESET)
    run.epoch = 2
    run.call("again", "q")
    run.epoch = 1
    assert (run.unconfirmed(run.seal()), run.unconfirmed(run.seal())) == (["x"], [])


def test_a_cancel_in_the_pause_leaves_the_call_unconfirmed_in_that_checkpoint(run):
    run.call("x", outcome=UNKNOWN)
    run.declare(epoch=2, ending="cancelled")
    assert (run.unconfirmed(run.seal()), run.unconfirmed(run.seal())) == (["x"], [])


def test_a_lost_workers_doubt_refuses_the_seal_unless_it_is_kept(run):
    run.arrive("x")
    run.record("x", Stamp(1))
    run.change(barrier.evict(run.run, A, "died"))
    assert run.ask(commands.ListDoubts()).calls == run.ask(commands.Seal(1)).calls == {"x": "r"}
    scope = run.seal(keep_doubts=True)
    assert run.unconfirmed(scope) == ["x"]
    assert run.ask(commands.Seal(2)).calls == {"x": "r"}


def test_a_cancel_in_the_pause_does_not_settle_a_lost_workers_doubt_for_that_checkpoint(run):
    run.arrive("x")
    run.record("x", Stamp(1))
    run.change(barrier.evict(run.run, A, "died"))
    run.declare(epoch=2, ending="cancelled")
    assert run.ask(commands.Seal(1)).calls == {"x": "r"}
    run.declare(epoch=2, abandon=True)
    assert run.unconfirmed(run.seal()) == []


# Rollouts to resume


def test_a_rollout_with_no_call_in_the_checkpoint_is_listed_until_it_ends(run):
    run.arrive("generating")
    for _ in range(3):
        scope = run.seal()
        assert run.listed(scope) == [commands.Resumable("r", None, [])]
        run.restore(scope)
    assert run.ask(commands.Delete("r", run.epoch)).code == "rollout_live"
    run.declare(ending="cancelled")
    assert run.listed(run.seal()) == []


def test_a_checkpoint_that_an_earlier_release_sealed_keeps_its_list(run):
    run.arrive("generating")
    for book in (run.book, run.follower):
        book.apply(facts.Sealed(1), 0)
    run.epoch = 2
    assert (run.listed(Scope(1, 1)), run.ask(commands.ReadBlock(Scope(1, 1), 0)).items) == ([], [])
    assert len(run.listed(run.seal())) == 1


def test_a_first_call_during_the_pause_lists_nothing(run):
    run.arrive("queued", epoch=2)
    assert [len(run.listed(run.seal())) for _ in range(2)] == [0, 1]


@pytest.mark.parametrize("begun", [True, False])
def test_a_rollout_without_a_snapshot_goes_on_and_is_cancelled_by_a_restore(run, begun):
    if begun:
        run.call("a")
        run.call("x", after="a", outcome=RESET)
    for _ in range(2):
        run.ask(commands.Exclude(run.epoch, ["r"]))
    scope = run.seal()
    assert (run.listed(scope), run.cut.without, run.endings()) == ([], 1, [])
    run.call("b")
    assert len(run.listed(run.seal())) == 1
    run.restore(scope)
    for _ in range(4):
        assert [(ended.rollout, ended.ending) for ended in run.endings()] == [("r", "cancelled")]
        assert run.arrive("late").code == "rollout_ended"
        scope = run.seal()
        assert (run.listed(scope), run.unconfirmed(scope)) == ([], [])
        run.restore(scope)


@pytest.mark.parametrize("order", ["ended first", "excluded first"])
def test_without_never_overrides_an_ending(run, order):
    run.call("a")
    steps = [commands.Declare("r", 1, ending="finished", metadata=b"1"), commands.Exclude(1, ["r"])]
    for command in steps if order == "ended first" else reversed(steps):
        run.ask(command)
    run.round_trip()
    [ended] = run.endings()
    assert replace(ended, former=None) == facts.Ended("r", "finished", 1, b"1", timeline=1)


def test_without_cannot_change_a_sealed_checkpoint(run):
    run.call("a")
    scope = run.seal()
    assert run.ask(commands.Exclude(scope.epoch, ["r"])).code == "without_changed"
    assert len(run.listed(scope)) == 1


def test_a_discarded_reply_cannot_be_continued():
    run = Run("ledger")
    scope = run.seal()
    run.call("a")
    run.restore(scope)
    assert run.arrive("b", after="a") == DISCARDED_HISTORY
