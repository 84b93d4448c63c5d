"""What a restored agent and trainer do again, which must mean what it would have meant with no restore."""

import pytest

from rollbook.core import commands, facts
from rollbook.core.call import RESET, TAKEN, UNKNOWN, UNSENT, Stamp
from rollbook.core.lineage import Link
from rollbook.core.models import Settings
from rollbook.core.request import Sender
from tests.core.shard import A


def best_of_three(run, keyed):
    """The agent has gone on from the first sample, and the trainer has acked the second."""
    run.call("one", "q", key=keyed and b"1", retry=0)
    run.call("two", "q", key=keyed and b"2", retry=0)
    run.declare(ack="two")
    run.call("child", after="one")


@pytest.mark.parametrize("restores", [1, 3])
@pytest.mark.parametrize("keyed", [True, None])
@pytest.mark.parametrize("third", ["generating", "waiting to retry", "made in the pause"])
def test_a_request_that_was_open_gets_a_reply_of_its_own(run, third, keyed, restores):
    best_of_three(run, keyed)
    paused = third == "made in the pause"
    run.arrive("third", "q", key=keyed and b"3", retry=0, epoch=run.epoch + paused, in_pause=paused)
    if third == "waiting to retry":
        run.settle("third", UNSENT)
    for _ in range(restores):
        run.round_trip()
    run.arrive("dropped", "q", key=keyed and b"3", retry=1)
    run.settle("dropped", UNSENT)
    assert isinstance(run.call("three", "q", key=keyed and b"3", retry=2), commands.Generate)
    run.call("last", after="three")
    run.declare(ending="finished", ack="last", used=("child",))
    assert run.left_out() == {"dropped": "abandoned"}


def test_a_slow_sample_that_its_equals_overtook_gets_a_reply_of_its_own(run):
    run.arrive("slow", "q", retry=0)
    best_of_three(run, None)
    run.round_trip()
    assert isinstance(run.call("three", "q", retry=1), commands.Generate)
    run.declare(ending="finished", ack="child")
    assert run.left_out() == {"three": "superseded"}


def test_with_no_key_it_may_be_the_repeat_of_a_reply_that_was_never_read(run):
    run.call("unread", "q")
    run.arrive("repeat", "q")
    run.round_trip()
    assert isinstance(run.call("again", "q"), commands.Replay)


@pytest.mark.parametrize("sibling", ["owed", "open", "drawn afterwards"])
def test_one_samples_request_does_not_discard_anothers_unconfirmed_reply(run, sibling):
    if sibling == "owed":
        run.call("held", "q", key=b"2", held=True)
    elif sibling == "open":
        run.arrive("open", "q", key=b"2")
    run.call("read", "q", key=b"1", outcome=RESET)
    run.round_trip()
    run.call("second", "q", key=b"2")
    run.call("next", after="read")
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"read", "next"}


def test_a_new_key_is_not_replayed_a_sample_that_the_checkpoint_has_as_acked(run):
    best_of_three(run, keyed=True)
    run.round_trip()
    assert isinstance(run.call("three", "q", key=b"3"), commands.Generate)
    assert isinstance(run.call("two again", "q", key=b"2"), commands.Replay)


def test_it_is_not_given_what_another_key_is_owed(run):
    run.call("held", "q", key=b"1", held=True)
    run.arrive("open", "q", key=b"2")
    run.round_trip()
    assert isinstance(run.call("second", "q", key=b"2"), commands.Generate)
    assert isinstance(run.call("first", "q", key=b"1"), commands.Replay)


@pytest.mark.parametrize("key", [None, b"key"])
@pytest.mark.parametrize("answered", ["before the restore", "after it"])
def test_a_request_that_has_been_answered_since_shows_an_older_snapshot_again(run, answered, key):
    run.arrive("failed", "q", key=key)
    run.settle("failed", UNSENT)
    run.call("side")
    if answered == "after it":
        run.round_trip()
    run.call("a", "q", key=key)
    run.call("b", after="a")
    run.round_trip()
    assert isinstance(run.call("again", "q", key=key), commands.Replay if key else commands.Generate)
    run.declare(ending="finished", ack=(last := "a" if key else "again"))
    assert run.trained() == {last}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="A second sample with an equal reply sends the same."
)
def test_a_fresh_key_that_gets_the_unconfirmed_reply_again_is_the_next_calls_parent(run):
    run.call("same", "q", key=b"lost with the process", outcome=UNKNOWN)
    run.round_trip()
    run.arrive("again", "q", key=b"fresh")
    run.record("again", Stamp(run.epoch), reply="same")
    run.settle("again", TAKEN)
    run.call("next", after="same")
    assert run.book.branch("r").calls["next"].parent.id == "again"


@pytest.mark.parametrize(
    "then", ["restores", "restores twice", "goes back before it", "gets a new lookalike"]
)
def test_a_link_that_a_replay_settled_stays_settled_after_another_restore(run, then):
    def lookalike_and_restore(id):
        scope = run.seal()
        run.arrive(id, "q", key=id.encode())
        run.record(id, Stamp(run.epoch), reply="a")
        run.settle(id, TAKEN)
        run.restore(scope)

    run.travel = "ledger"
    run.call("a", "q", key=b"a")
    lookalike_and_restore("lookalike")
    before = run.seal()
    run.call("replay", "q", key=b"a")
    if then == "gets a new lookalike":
        lookalike_and_restore("another")
    else:
        run.restore(before if then == "goes back before it" else run.seal())
    if then == "restores twice":
        run.round_trip()
    run.call("next", after="a")
    assert run.book.branch("r").calls["next"].parent.id == ("a" if then.startswith("restores") else None)


def test_an_older_snapshot_that_repeats_its_keys_is_replayed_as_far_as_it_goes(run):
    for id, parent in ("a", None), ("b", "a"), ("c", "b"), ("d", "c"):
        run.call(id, after=parent, key=id.encode())
    run.round_trip()
    for id, parent in ("a", None), ("b", "a"):
        assert isinstance(run.call(f"{id} again", id, after=parent, key=id.encode()), commands.Replay)
    run.call("another way", after="b", key=b"c")
    run.declare(ending="finished", ack="another way")
    assert run.trained() == {"a", "b", "another way"}


def test_an_agent_that_outlived_the_restore_cannot_go_on_from_an_owed_reply(run):
    run.call("held", "q", held=True)
    run.round_trip()
    refusal = run.arrive("stale", after="held")
    assert (refusal.status, refusal.code, run.fates()) == (410, "discarded_history", {"held": "owed"})
    assert isinstance(run.call("restored", "q"), commands.Replay)
    run.call("next", after="held")
    assert run.fates() == {"held": "delivered", "next": "delivered"}


@pytest.mark.parametrize(
    "sent",
    [
        "before it was held",
        "before, and given up",
        "since, with no outcome",
        "since, and cut off",
        "since, and given up",
    ],
)
def test_a_restored_agent_that_may_have_an_owed_reply_can(run, sent):
    if sent.startswith("before"):
        run.call("x", "q", outcome=UNKNOWN)
        if sent.endswith("given up"):
            run.declare(abandon=True)
    run.call("replay" if sent.startswith("before") else "x", "q", held=True)
    run.round_trip()
    if sent.startswith("since, and"):
        run.call("again", "q", outcome=RESET)
        if sent.endswith("given up"):
            run.declare(abandon=True)
    elif sent == "since, with no outcome":
        run.arrive("again", "q")
        run.record("again", Stamp(run.epoch))
    assert run.fates() == {"x": "owed"}
    run.call("next", after="x")
    assert run.fates() == {"x": "delivered", "next": "delivered"}


LOOKS_READ = pytest.mark.xfail(strict=True, raises=AssertionError, reason="The other run sends the same.")


@pytest.mark.parametrize("quoted_by", ["restored", pytest.param("old", marks=LOOKS_READ)])
def test_a_held_reply_that_was_sent_before_stays_owed_if_an_old_agent_quotes_it(run, quoted_by):
    run.call("x", "q", outcome=RESET)
    run.call("replay", "q", held=True)
    run.round_trip()
    run.call("next", after="x")
    assert isinstance(run.call("again", "q"), commands.Replay if quoted_by == "old" else commands.Generate)


@pytest.mark.parametrize("quoted_by", ["new", "old"])
@pytest.mark.parametrize("key", [None, b"fresh"])
def test_an_old_agents_quote_takes_no_held_reply_from_one_with_a_new_key(run, quoted_by, key):
    run.call("x", "q", outcome=RESET)
    run.call("replay", "q", held=True)
    run.round_trip()
    new = Sender(run.run.timeline, 1, "new")
    run.call("next", after="x", sender=new if quoted_by == "new" else None)
    again = run.call("again", "q", key=key, sender=new)
    assert isinstance(again, commands.Replay if quoted_by == "old" else commands.Generate)
    assert isinstance(run.call("another sample", "q", sender=new), commands.Generate)


@pytest.mark.parametrize("word", [{"ending": "finished"}, {"ending": "cancelled"}, {"abandon": True}])
def test_a_request_id_counts_only_in_its_own_timeline(run, word):
    run.call("a")
    scope = run.seal()
    run.declare(request_id="step-7", **word)
    run.restore(scope)
    run.arrive("b", after="a")
    assert run.declare(request_id="step-7", **word).state == word.get("ending", "live")
    assert run.fates()["b"] == "abandoned"
    if "abandon" in word:
        run.arrive("c", after="a")
        run.declare(request_id="step-7", **word)
        assert run.fates()["c"] == "open"


def test_a_rollout_whose_first_call_an_earlier_release_left_open_is_listed_once_it_asks_again(run):
    for book in run.book, run.follower:
        book.apply(facts.Arrived("r", "old", A, 1, b"q", None, Link("root"), None), 0)
    run.settle("old", UNSENT)
    run.arrive("retry", "q", retry=1)
    assert run.listed(run.seal()) == [commands.Resumable("r", None, [])]


def test_a_reply_is_still_owed_to_a_request_that_an_earlier_release_could_not_link(run):
    run.call("held", "q", after="a prefill", held=True)
    run.call("a")
    run.declare(ack="a")
    run.round_trip()
    assert isinstance(run.call("again", "q", after="a"), commands.Replay)


def test_a_checkpoint_keeps_the_key_that_a_call_had_then(run):
    run.call("x", "q", held=True, key=b"first")
    run.round_trip()
    run.call("cut off", "q", outcome=UNKNOWN, key=b"second")
    scope = run.seal()
    run.call("after the checkpoint", "q")
    run.restore(scope)
    run.call("another sample", "q", key=b"third")
    assert run.unconfirmed(run.seal()) == ["x"]
    run.call("its own retry", "q", key=b"second")
    assert run.unconfirmed(run.seal()) == []


@pytest.mark.parametrize("first_try", ["waiting", "sending", "cut", "taken", "unsent"])
def test_a_retry_gets_the_owed_reply_that_its_earlier_try_claimed(run, first_try):
    run.call("had", "q", retry=0)
    run.call("owed", "q", retry=0, held=True)
    run.round_trip()
    replay = run.arrive("first", "q", retry=1)
    if first_try in ("sending", "cut", "taken"):
        run.record("first", Stamp(run.epoch))
        if first_try == "sending":
            assert run.arrive("second", "q", retry=2) == commands.Wait()
        run.settle("first", TAKEN if first_try == "taken" else RESET)
    elif first_try == "unsent":
        run.settle("first", UNSENT)
    assert run.arrive("second", "q", retry=2) == replay
    run.record("second", Stamp(run.epoch))
    run.settle("second", TAKEN)
    assert run.fates() == {"had": "delivered", "owed": "delivered"}


def test_a_parallel_sample_leaves_that_claim_alone(run):
    run.call("unread", "q", retry=0)
    run.call("owed", "q", retry=0, held=True)
    run.round_trip()
    run.arrive("one", "q", retry=1)
    assert isinstance(run.call("two", "q", retry=1), commands.Replay)
    assert run.fates() == {"unread": "delivered", "owed": "owed"}


def test_samples_wait_for_a_replay_that_would_deliver_its_call(run):
    run.call("a", "q", held=True)
    run.round_trip()
    run.arrive("again", "q")
    run.ask(commands.Record("r", "again", None, Stamp(run.epoch)))
    assert [step.id for step in run.steps() if step.sending] == ["a"]
    run.settle("again", TAKEN)
    assert [(step.fate, step.sending) for step in run.steps()] == [("delivered", False)]


def test_a_key_that_asks_again_gives_up_its_unconfirmed_reply_though_a_checkpoint_had_it_waiting(run):
    run.call("cut", "q", key=b"1", outcome=RESET)
    run.round_trip()
    run.arrive("made in the pause", "q", key=b"1", epoch=run.epoch + 1, in_pause=True)
    run.round_trip()
    assert isinstance(run.call("again", "q", key=b"1"), commands.Generate)
    assert run.unconfirmed(run.seal()) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a loop of fresh prompts.")
def test_an_acked_reply_is_not_trained_on_once_its_agent_has_started_afresh(run):
    run.call("before")
    run.declare(ack="before")
    run.round_trip()
    run.call("afresh")
    run.declare(ending="finished", ack="afresh")
    assert run.trained() == {"afresh"}


@pytest.mark.parametrize("held", [False, True])
def test_the_key_of_an_unconfirmed_call_is_not_replayed_another_keys_reply(run, held):
    run.call("one", "q", key=b"one", held=held)
    run.call("two", "q", key=b"two", outcome=UNKNOWN)
    run.round_trip()
    assert isinstance(run.arrive("two again", "q", key=b"two", retry=1), commands.Generate)
    assert isinstance(run.arrive("one again", "q", key=b"one", retry=1), commands.Replay)


def test_a_first_call_that_was_open_at_the_checkpoint_is_served_past_the_budget(run):
    run.ask(commands.Start("r", Settings(max_calls=1)))
    for id in "a", "b":
        run.arrive(id, key=id.encode())
    run.round_trip()
    run.call("a again", "a", key=b"a", retry=1)
    assert run.arrive("c").code == "budget_spent"
    assert isinstance(run.arrive("b again", "b", key=b"b", retry=1), commands.Generate)


ONE_KEY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like a tree search.")


@pytest.mark.parametrize("whose", ["its own", pytest.param("a clone's", marks=ONE_KEY)])
def test_a_second_branch_is_trained_on_just_if_it_is_the_rewarded_agents(run, whose):
    run.call("root")
    run.call("branch", after="root")
    run.call("leaf", after="branch")
    run.call("last", after="root")
    run.declare(ending="finished", ack="last")
    assert ("branch" in run.trained()) == (whose == "its own")
