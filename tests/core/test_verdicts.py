"""A restore alone changes no verdict, and neither does what a sandbox does after its snapshot in a hold."""

import pytest

from rollbook.core import commands, facts
from rollbook.core.call import CUT, NO_ROOM, TAKEN, UNKNOWN, Stamp
from rollbook.core.cluster import run as barrier
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.core.shard.state.entry import Entry
from tests.core.test_evidence import run
from tests.core.test_races import A
from tests.core.test_receipts import proofs, read

__all__ = ["run"]


@pytest.mark.parametrize("then", ["waits", "is restored again", "is finished"])
def test_a_reply_stays_superseded_by_one_that_is_owed(run, then):
    run.call("given up", "q")
    run.call("held", "q", held=True)
    run.round_trip()
    if then == "is restored again":
        run.round_trip()
    elif then == "is finished":
        run.declare(ending="finished")
    assert run.left_out()["given up"] == run.left_out(run.seal())["given up"] == "superseded"


@pytest.mark.parametrize("then", [None, "quoted", "replayed"])
def test_a_reply_stays_superseded_by_one_that_had_a_receipt_until_the_agent_shows_otherwise(run, then):
    run.call("read", "q")
    run.call("unread", "q")
    read(run, "read")
    for _ in range(3):
        assert run.left_out() == {"unread": "superseded"}
        run.round_trip()
    before = run.seal()
    if then:
        run.call("next", after="unread") if then == "quoted" else run.call("again", "q")
    assert run.left_out(before) == {"unread": "superseded"}
    for _ in range(2):
        assert run.left_out() == {"read" if then else "unread": "superseded"}
        run.round_trip()


def test_samples_that_had_receipts_stay_though_a_restore_forgets_those(run):
    for id in "one", "two", "three":
        run.call(id, "q", key=id.encode())
    read(run, "one")
    read(run, "two")
    run.call("child", after="one")
    for _ in range(3):
        assert run.left_out() == {"three": "superseded"}
        run.round_trip()
    run.call("from an older snapshot", "q", key=b"one")
    run.call("another way", after="one")
    assert run.left_out()["child"] == "left_behind"


def test_a_side_call_stays_if_the_agent_read_a_later_reply(run):
    run.call("a")
    run.call("title")
    run.call("b", after="a")
    run.call("c", after="b")
    run.call("unread")
    for id in "summary", "another":
        run.round_trip()
        run.call(id)
        run.declare(ack=id)
        assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize("first", ["the quote", "the new side call"])
@pytest.mark.parametrize("replayed", [False, True])
def test_a_side_call_stays_if_the_restored_agent_turns_out_to_have_a_later_reply(run, first, replayed):
    run.call("a")
    run.arrive("unread")
    run.call("title")
    run.call("b", after="a")
    run.call("unread")
    run.round_trip()
    if replayed:
        run.call("again", "b", after="a")
    steps = [lambda: run.call("c", after="b"), lambda: run.call("summary")]
    for step in steps if first == "the quote" else reversed(steps):
        step()
    for _ in range(2):
        assert set(run.left_out()) == ({"title", "unread"} if replayed else {"unread"})
        run.round_trip()


def test_but_not_if_it_was_left_behind_before_that_reply_was_made(run):
    run.call("unread")
    run.round_trip()
    run.call("rerun")
    run.round_trip()
    run.call("next", after="rerun")
    assert run.left_out() == {"unread": "left_behind"}


@pytest.mark.parametrize(
    "agent",
    ["lacks it", pytest.param("read it", marks=pytest.mark.xfail(strict=True, reason="Both send the same."))],
)
def test_a_side_call_that_nothing_follows_is_trained_on_just_if_the_restored_agent_has_it(run, agent):
    run.call("a")
    run.call("side")
    run.call("b", after="a", held=True)
    run.round_trip()
    run.call("another side call, or the same with a new time in its prompt")
    assert ("side" in run.left_out()) == (agent == "lacks it")


def roll(run, in_the_hold, *, ok=True):
    """Returns the checkpoint, and leaves a rollout whose hold failed to be cut in a second one."""

    def note(fact):
        for book in run.book, run.follower:
            Entry(book, 0).add(fact)

    def release(held, ok):
        run.ask(commands.Release(run.epoch, [commands.Released("r", held.outcomes[0].token, ok)]))

    run.ask(commands.ListDoubts())
    note(facts.RollOpened(run.epoch))
    run.ask(commands.Hold(run.epoch, ["r"]))
    in_the_hold()
    release(run.ask(commands.Hold(run.epoch, ["r"])), ok)
    if not ok:
        release(run.ask(commands.Hold(run.epoch, ["r"])), True)
    scope = run.seal()
    note(facts.RollEnded())
    return scope


@pytest.mark.parametrize("ok", [True, False])
def test_a_receipt_in_a_hold_counts_from_the_next_checkpoint(run, ok):
    run.call("first", "q")
    run.call("second", "q")
    during = roll(run, lambda: read(run, "first"), ok=ok)
    assert proofs(run) == {"first": "acked", "second": "superseded"}
    assert proofs(run, during) == ({"first": "superseded", "second": "socket"} if ok else proofs(run))


def test_so_does_a_call_that_goes_another_way(run):
    run.call("side")
    run.round_trip()
    during = roll(run, lambda: run.arrive("late"))
    assert (run.left_out(during), run.left_out()["side"]) == ({}, "left_behind")
    run.restore(during)
    assert not run.left_out()


def test_so_does_a_quote_of_a_call_that_was_left_behind(run):
    run.call("a")
    run.round_trip()
    run.call("b")
    during = roll(run, lambda: run.arrive("late", after="a"))
    assert (run.left_out(during), run.left_out()) == ({"a": "left_behind"}, {"late": "open"})


def test_so_does_a_repeat_of_an_unconfirmed_call(run):
    run.call("x", "q", outcome=UNKNOWN)
    run.round_trip()
    during = roll(run, lambda: run.arrive("late", "q"))
    assert (run.unconfirmed(during), run.unconfirmed(run.seal())) == (["x"], [])


@pytest.mark.parametrize("proof", ["quote", "ack"])
@pytest.mark.parametrize("during", ["pause", "hold"])
def test_but_the_proof_that_makes_a_call_a_row_also_keeps_it_from_being_left_behind(run, proof, during):
    def prove(epoch=None):
        run.arrive("late", after="x", epoch=epoch) if proof == "quote" else run.declare(epoch, ack="x")

    run.call("x", outcome=UNKNOWN)
    run.round_trip()
    run.call("side")
    if during == "pause":
        prove(run.epoch + 1)
    scope = roll(run, prove) if during == "hold" else run.seal()
    assert proofs(run, scope) == {"x": "socket", "side": "socket"}


@pytest.mark.parametrize("quoted_first", [False, True])
def test_a_replay_that_the_hold_waited_for_counts_in_its_checkpoint(run, quoted_first):
    def settle():
        if quoted_first:
            run.arrive("next", after="b")
        run.settle("replay", TAKEN)

    run.call("a", "q")
    run.call("b", after="a")
    run.round_trip()
    run.call("again", "q")
    run.arrive("replay", "b", after="a")
    run.record("replay", Stamp(run.epoch))
    assert run.left_out()["b"] == "left_behind"
    assert "b" not in run.left_out(roll(run, settle))


def test_a_replay_that_never_left_does_not_make_a_quoted_reply_held(run):
    run.call("x", "q", outcome=UNKNOWN)
    run.call("replay", "q", held=True, outcome=CUT, cause=NO_ROOM)
    run.arrive("next", after="x", epoch=2)
    assert run.checkpoint() == {"x": "delivered"}


@pytest.mark.parametrize("waited", [True, False])
def test_a_retry_that_was_waiting_for_a_send_when_the_hold_began_has_its_reply_held(run, waited):
    run.arrive("x", "q", key=b"key")
    run.record("x", Stamp(1))
    retry = commands.Arrive("retry", CallRequest("r", Fingerprint(b"q", None), b"key"), 1)
    assert run.ask(retry) == commands.Wait()
    retry.waited = waited
    for book in run.book, run.follower:
        book.apply(facts.RollOpened(1), 0)
    assert run.ask(commands.Hold(1, ["r"])).outcomes[0].state == "sending"
    run.settle("x", UNKNOWN)
    token = run.ask(commands.Hold(1, ["r"])).outcomes[0].token
    assert isinstance(run.ask(retry), commands.Replay)
    run.ask(commands.Release(1, [commands.Released("r", token)]))
    run.record("retry", Stamp(1))
    run.settle("retry", TAKEN)
    assert run.checkpoint() == ({"x": "held"} if waited else {})


@pytest.mark.parametrize("deleted", [False, True])
def test_a_doubt_does_not_refuse_a_checkpoint_whose_restore_will_cancel_the_rollout(run, deleted):
    run.arrive("x")
    run.record("x", Stamp(1))
    run.change(barrier.evict(run.run, A, "died"))
    run.declare(epoch=2, ending="cancelled")
    if deleted:
        run.ask(commands.Delete("r", 2))
    run.ask(commands.Exclude(1, ["r"]))
    scope = run.seal()
    assert (run.cut.without, run.listed(scope)) == (1, [])


@pytest.mark.parametrize("last", ["idle", "open"])
def test_the_earlier_steps_of_an_agent_that_sends_one_prompt_stay(run, last):
    for n in range(5):
        run.call(f"step {n}")
    if last == "open":
        run.arrive("generating", "step 5")
    for _ in range(2):
        run.round_trip()
    for n in 5, 6:
        run.call(f"step {n}")
    assert run.left_out() == ({"step 4": "left_behind"} if last == "idle" else {})


@pytest.mark.parametrize("asked", ["in turn", "at once"])
def test_so_do_the_leaves_of_a_node_that_was_expanded_again_after_them(run, asked):
    run.call("node")
    for id in ("a", "b") * (asked == "at once"):
        run.arrive(id, after="node")
    for id in "a", "b":
        run.call(id, after="node")
    run.round_trip()
    run.call("c", after="node")
    assert set(run.left_out()) == ({"b"} if asked == "in turn" else {"a", "b"})


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_fixed_prompt_leaves_behind_no_thread_that_was_over_by_then(run, goes_on):
    for thread in "abc":
        run.call(f"{thread}1", "prompt", key=thread.encode())
        run.call(f"{thread}2", after=f"{thread}1")
    run.call("other")
    run.round_trip()
    if goes_on:
        run.call("next", after="other")
    run.call("d1", "prompt", key=b"d")
    run.call("d2", after="d1")
    assert set(run.left_out()) == (set() if goes_on else {"c1", "c2", "other"})
