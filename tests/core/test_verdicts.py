"""Each clause of the rule for samples, by itself. `test_proofs.py` has the rule's two properties."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.call import NO_RECEIPT, RESET, TAKEN, TAKEN_SLOWLY, UNKNOWN, UNSENT, Stamp
from rollbook.core.models import Settings
from rollbook.core.request import Sender, ToolMark
from rollbook.core.worker.samples import LeftOut, sift
from tests.core.shard import history_digest, proofs

in_one_cluster = pytest.mark.parametrize("run", ["ledger", "indexed"], indirect=True)
SHOWING_X = {"quoted": {"parent": "x"}, "marked": {"marks": (ToolMark("x"),)}, "echoed": {"echoes": (b"x",)}}


def key(run, name):
    return Sender(run.run.timeline, 1, name)


def answer(run, id, reply, **request):
    run.arrive(id, **request)
    run.record(id, Stamp(run.epoch), reply=reply)
    run.settle(id, TAKEN)


def thread(run, name, **request):
    run.call(f"{name}1", **request)
    run.call(f"{name}2", after=f"{name}1", **request)


# Proofs


@pytest.mark.parametrize("proof", SHOWING_X)
def test_a_proof_in_a_changed_history_lasts_through_restores(run, proof):
    run.call("x")
    run.call("y", after="a changed history", **SHOWING_X[proof])
    for _ in range(2):
        run.round_trip()
    run.declare(ending="finished", ack="y")
    assert proofs(run) == {"x": proof, "y": "acked"}
    assert run.steps()[1].parent.link == "unresolved"


@pytest.mark.parametrize("proof", SHOWING_X)
@pytest.mark.parametrize("outcome", [UNKNOWN, RESET])
@pytest.mark.parametrize("restored", [False, True])
def test_every_proof_settles_a_doubt(run, proof, outcome, restored):
    run.call("x", outcome=outcome)
    if restored:
        run.round_trip()
    run.call("y", **SHOWING_X[proof])
    assert run.unconfirmed(run.seal()) == []
    run.declare(ending="finished", ack="y")
    assert proofs(run)["x"] == proof


@pytest.mark.parametrize(("outcome", "reason"), [(TAKEN, "unproven"), (UNKNOWN, "in_doubt")])
def test_the_mark_of_an_earlier_tool_call_proves_nothing(run, outcome, reason):
    run.call("x", outcome=outcome)
    run.call("y", marks=(ToolMark("x", last=False),))
    assert proofs(run)["x"] == reason


@in_one_cluster
@pytest.mark.parametrize("reply", ["is likely", "has a lookalike", "has a discarded lookalike"])
def test_an_echo_proves_no_reply_that_may_be_anothers(run, reply):
    answer(run, "x", words := "ok" if reply == "is likely" else "words")
    scope = run.seal()
    if reply != "is likely":
        run.arrive("lookalike")
        draft = commands.Draft(replace(history_digest(words), chain=b"of another prompt"), b"", b"row")
        run.ask(commands.Record("r", "lookalike", draft, Stamp(run.epoch)))
        run.settle("lookalike", TAKEN)
    if reply == "has a discarded lookalike":
        run.restore(scope)
    run.call("y", echoes=(words.encode(),))
    run.declare(ending="finished", ack="y")
    assert run.trained() == {"y"}


@in_one_cluster
@pytest.mark.parametrize("proof", ["quoted", "marked"])
@pytest.mark.parametrize("held", [False, True], ids=["discarded", "owed"])
def test_a_request_that_names_a_reply_from_after_the_snapshots_is_refused(run, proof, held):
    before = run.seal()
    run.call("x", held=held)
    run.restore(run.seal() if held else before)
    assert run.arrive("old", **SHOWING_X[proof]).code == "discarded_history"


@pytest.mark.parametrize("proof", SHOWING_X)
@pytest.mark.parametrize("known", [False, True], ids=["unknown", "never sent"])
def test_naming_a_reply_that_nobody_has_proves_nothing(run, proof, known):
    if known:
        run.arrive("x")
        run.record("x", None, reply="x")
    run.call("y", **SHOWING_X[proof])
    run.declare(ending="finished", ack="y")
    assert run.trained() == {"y"}


def test_a_request_is_no_retry_of_the_call_that_it_names_as_its_parent(run):
    run.call("x", "q", outcome=UNKNOWN)
    assert isinstance(run.call("y", "q", parent="x"), commands.Generate)
    assert run.trained() == {"x"}


@pytest.mark.parametrize("lookalikes", [2, 20])
def test_a_quote_of_equal_replies_proves_only_their_parent(run, lookalikes):
    run.call("a")
    for n in range(lookalikes):
        answer(run, f"lookalike {n}", "same", request="q", after="a")
    run.round_trip()
    run.call("next", after="same")
    run.declare(ending="finished", ack="next")
    assert run.trained() == {"a", "next"}


@pytest.mark.parametrize("ended", [False, True])
def test_a_request_that_became_no_row_proves_its_parent_through_restores(run, ended):
    run.call("a")
    run.arrive("open", after="a")
    if ended:
        run.declare(ending="cancelled")
    for _ in range(3):
        run.round_trip()
        assert proofs(run) == {"a": "quoted"}


def test_calls_are_left_out_with_the_draw_that_was_used_or_with_their_fate(run):
    run.arrive("first", "q")
    run.call("used", "q", retry=1)
    run.call("dropped", "q")
    run.arrive("next", after="used")
    assert sift(run.steps())[1] == [
        LeftOut("first", "abandoned", "retried"),
        LeftOut("dropped", "superseded", "used"),
        LeftOut("next", "open"),
    ]


# Whose requests count


def test_an_agents_other_threads_count_until_its_ending(run):
    for name in "abc":
        thread(run, name)
    ended = run.declare(ending="finished", ack="b2")
    assert (run.trained(), ended.unproven, ended.replies) == ({"a1", "b1", "b2", "c1"}, 2, 6)


@pytest.mark.parametrize("one_agent", [False, True])
def test_an_earlier_lifes_threads_count_up_to_the_reply_that_the_copy_has(run, one_agent):
    for name in "abc":
        thread(run, name)
    run.round_trip()
    run.call("last", after="b2")
    run.declare(ending="finished", ack="last", one_agent=one_agent)
    assert run.trained() == {"a1", "b1", "b2", "last", *["c1"] * one_agent}


@pytest.mark.parametrize("cause", ["taken", TAKEN_SLOWLY])
def test_a_late_acknowledgement_is_a_late_delivery_only_if_the_reply_was_held_up(run, cause):
    run.arrive("slow")
    run.record("slow", Stamp(1), reply="slow")
    thread(run, "a")
    run.ask(commands.Settle("r", "slow", TAKEN, cause))
    run.round_trip()
    run.declare(ending="finished", ack="slow")
    assert run.trained() == ({"slow", "a1"} if cause == TAKEN_SLOWLY else {"slow"})


def test_a_replay_to_a_copy_says_nothing_of_the_threads_before_it(run):
    thread(run, "a")
    run.call("held", held=True)
    run.round_trip()
    run.call("again", "held", sender=key(run, "new"))
    run.declare(ending="finished", ack="held")
    assert run.trained() == {"held"}


def test_one_agent_is_ignored_if_a_life_saw_an_old_key_and_a_new_one(run):
    run.call("first", sender=(old := key(run, "old")))
    run.round_trip()
    thread(run, "old", sender=old)
    thread(run, "new", sender=key(run, "new"))
    assert run.arrive("late", sender=old).code == "agent_replaced"
    run.declare(ending="finished", ack="new2", one_agent=True)
    assert run.trained() == {"new1", "new2"}


@pytest.mark.parametrize("sender", [None, Sender()], ids=["the token", "a key with no life"])
def test_a_new_key_does_not_refuse_one_that_names_no_life(run, sender):
    run.call("first")
    run.round_trip()
    run.call("new", sender=key(run, "new"))
    assert isinstance(run.arrive("other", sender=sender), commands.Generate)


@pytest.mark.parametrize("last_call", [None, "b2"])
def test_two_new_keys_are_two_agents(run, last_call):
    run.call("first")
    run.round_trip()
    for name in "ab":
        thread(run, name, sender=key(run, name))
    run.declare(ending="cancelled", ack=last_call)
    assert run.trained() == ({"b1", "b2"} if last_call else set())


@pytest.mark.parametrize("reply", ["ok", "unlikely words"])
def test_a_quote_makes_another_keys_threads_count_only_if_it_cannot_be_chance(run, reply):
    run.call("first")
    run.round_trip()
    thread(run, "a", sender=key(run, "a"))
    answer(run, "x", reply, sender=key(run, "a"))
    run.call("b", after=reply, sender=key(run, "b"))
    run.declare(ending="finished", ack="b")
    assert run.trained() == {"x", "b", *["a1"] * (reply != "ok")}


@pytest.mark.parametrize("proof", SHOWING_X)
@pytest.mark.parametrize("has_a_key", [False, True])
@pytest.mark.parametrize("used", [(), ("first", "x")])
def test_what_an_agent_does_after_it_was_copied_does_not_count_for_the_copy(run, proof, has_a_key, used):
    run.call("before")
    run.round_trip()
    run.call("first", sender=key(run, "a"))
    run.call("x", after="first", sender=key(run, "a"))
    thread(run, "a", sender=key(run, "a"))
    run.call("b", sender=key(run, "b") if has_a_key else None, **SHOWING_X[proof])
    run.declare(ending="finished", ack="b", used=used)
    for _ in range(2):
        assert run.trained() == {"first", "x", "b"}
        run.round_trip()


@pytest.mark.parametrize("last_call", [None, "last"])
def test_an_agent_that_was_copied_keeps_its_later_threads_if_it_made_the_last_call(run, last_call):
    run.call("before")
    run.round_trip()
    run.call("x", sender=key(run, "a"))
    run.call("b", after="x", sender=key(run, "b"))
    run.call("last", sender=key(run, "a"))
    thread(run, "a", sender=key(run, "a"))
    run.declare(ending="finished", ack=last_call, used=("x",))
    assert run.trained() == ({"x", "last", "a1"} if last_call else {"x"})


@pytest.mark.parametrize("replayed", [False, True])
@pytest.mark.parametrize("word", [{"ack": "b", "used": ("first",)}, {"used": ("first", "b")}])
def test_an_ack_of_one_keys_reply_brings_none_of_its_later_threads_to_another(run, replayed, word):
    """b is a copy of a, and shows no reply that a alone asked for."""
    run.call("before")
    run.round_trip()
    run.call("first", sender=key(run, "a"))
    for id, name in [("x", "a"), ("replay", "b")] * replayed:
        run.call(id, "q", key=b"key", sender=key(run, name))
    thread(run, "a", sender=key(run, "a"))
    run.call("b", after="x" if replayed else None, sender=key(run, "b"))
    run.declare(ending="finished", **word)
    for _ in range(2):
        assert run.trained() == {"first", "b", *["x"] * replayed}
        run.round_trip()


@pytest.mark.parametrize("ending", ["finished", "cancelled"])
@pytest.mark.parametrize("asks_again", [True, False])
def test_a_key_that_fell_silent_before_an_acked_call_is_no_copy_of_its_agent(run, asks_again, ending):
    run.call("before")
    run.round_trip()
    run.call("a", sender=key(run, "a"))
    run.call("acked", sender=key(run, "b"))
    if asks_again:
        run.arrive("again", sender=key(run, "a"))
    thread(run, "b", sender=key(run, "b"))
    answer = run.declare(ending=ending, used=("acked",))
    if asks_again and ending == "finished":  # Either key's agent may have earned the reward.
        assert answer.code == "agent_unknown" and run.declare(ending=ending, ack="acked").state == ending
        assert run.trained() == {"acked", "b1"}
        return
    assert answer.state == ending
    for _ in range(2):
        assert run.trained() == ({"acked"} if asks_again else {"acked", "b1"})
        run.round_trip()


@pytest.mark.parametrize("asks_again", [False, True])
def test_a_key_that_fell_silent_costs_no_thread_before_a_likely_reply_in_the_next_snapshot(run, asks_again):
    run.call("before")
    run.round_trip()
    run.arrive("died", sender=key(run, "a"))
    thread(run, "b", sender=key(run, "b"))
    answer(run, "x", "ok", sender=key(run, "b"))
    if asks_again:
        run.arrive("lives", sender=key(run, "a"))
    run.round_trip()
    run.call("last", after="ok", sender=key(run, "c"))
    run.declare(ending="finished", ack="last")
    assert run.trained() == {"x", "last", *["b1"] * (not asks_again)}


@pytest.mark.parametrize("has_a_key", [False, True])
def test_a_last_call_that_a_copy_has_too_brings_in_no_later_thread(run, has_a_key):
    run.call("before")
    run.round_trip()
    run.call("x", sender=key(run, "a"))
    run.call("b", after="x", sender=key(run, "b") if has_a_key else None, outcome=RESET)
    thread(run, "a", sender=key(run, "a"))
    run.declare(ending="finished", ack="x")
    for _ in range(2):
        assert run.trained() == {"x"}
        run.round_trip()


@pytest.mark.parametrize("restored_before", [False, True])
def test_all_keys_of_a_rollouts_first_life_are_one_agent(run, restored_before):
    if restored_before:
        run.round_trip()
    for name in "ab":
        thread(run, name, sender=key(run, name))
    run.declare(ending="cancelled")
    assert run.trained() == {"a1", "b1"}


def test_a_url_that_names_the_timeline_tells_the_copy_from_the_old_agent(run):
    run.call("first")
    run.round_trip()
    thread(run, "new", timeline=run.run.timeline)
    thread(run, "old")
    run.declare(ending="cancelled")
    assert run.trained() == {"new1"}


def both_agents_run(run, got_it, **shows):
    """Those in `got_it` are sent x in that order, and it is acked."""
    run.call("first")
    run.round_trip()
    agents = {"old": {}, "new": {"timeline": run.run.timeline}}
    for id, agent in zip(("x", "replay"), got_it.split(), strict=False):
        run.call(id, "q", key=b"key", **agents[agent])
    thread(run, "old")
    thread(run, "new", **agents["new"], **shows)
    run.declare(ack="x")


@pytest.mark.parametrize("got_it", ["old", "new"])
def test_an_ack_speaks_against_the_new_agent_if_an_old_one_alone_got_the_reply(run, got_it):
    both_agents_run(run, got_it)
    assert run.trained() == ({"x"} if got_it == "old" else {"x", "new1"})


@pytest.mark.parametrize("proof", SHOWING_X)
@pytest.mark.parametrize("got_it", ["old new", "new old"])
def test_an_ack_of_a_reply_that_the_new_agent_shows_leaves_it_its_proofs(run, got_it, proof):
    both_agents_run(run, got_it, **SHOWING_X[proof])
    for _ in range(2):
        assert run.trained() == {"x", "new1"}
        run.round_trip()


MASKED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="No server can tell whose ack it is.")


@pytest.mark.parametrize("rewarded", ["old", pytest.param("new", marks=MASKED)])
@pytest.mark.parametrize("got_it", ["old new", "new old"])
def test_an_ack_of_a_reply_that_both_were_sent_counts_the_new_agent_just_if_it_is_rewarded(
    run, got_it, rewarded
):
    """Both sockets took it. Only the rewarded agent read it, and neither sent it back."""
    both_agents_run(run, got_it)
    for _ in range(2):
        assert run.trained() == ({"x"} if rewarded == "old" else {"x", "new1"})
        run.round_trip()


@pytest.mark.parametrize("replayed", [False, True])
def test_an_ack_of_a_reply_in_the_snapshot_leaves_the_new_agent_its_proofs(run, replayed):
    run.call("x", "q")
    run.round_trip()
    if replayed:
        run.call("the old agent's", "q")
    thread(run, "new", timeline=run.run.timeline)
    run.declare(ack="x")
    assert run.trained() == {"x", "new1"}


@pytest.mark.parametrize("replayed", [False, True])
def test_an_ack_speaks_against_a_new_agent_that_asked_for_the_reply_and_was_sent_none(run, replayed):
    """The old agent has it from the reopening, or from a replay."""
    run.call("x", "q", key=b"key", held=True)
    run.round_trip()
    assert isinstance(run.arrive("unsent", "q", key=b"key", timeline=run.run.timeline), commands.Replay)
    run.settle("unsent", UNSENT)
    if replayed:
        assert isinstance(run.call("the old agent's", "q", key=b"key"), commands.Replay)
    thread(run, "new", timeline=run.run.timeline)
    run.declare(ack="x")
    for _ in range(2):
        assert run.trained() == {"x"}
        run.round_trip()


@pytest.mark.parametrize(
    ("outcome", "acked"), [(TAKEN, True), (TAKEN, False), (RESET, False), (UNKNOWN, False)]
)
def test_an_ack_of_a_held_reply_that_the_new_agent_was_sent_leaves_it_its_proofs(run, outcome, acked):
    run.call("x", "q", key=b"key", held=True)
    run.round_trip()
    if acked:
        run.declare(ack="x")
    run.call("replay", "q", key=b"key", timeline=run.run.timeline, outcome=outcome)
    thread(run, "new", timeline=run.run.timeline)
    run.declare(ack="x")
    for _ in range(2):
        assert run.trained() == {"x", "new1"}
        run.round_trip()


@pytest.mark.parametrize("outcome", [TAKEN, RESET])
def test_an_ack_speaks_against_a_new_agent_that_quoted_its_lookalike_and_was_replayed_its_child(run, outcome):
    run.call("first")
    run.round_trip()
    new = {"timeline": run.run.timeline}
    answer(run, "x", "same", request="q", key=b"old")
    run.call("child", "next", after="same", outcome=RESET)
    answer(run, "lookalike", "same", request="q", key=b"new", **new)
    assert isinstance(run.call("replay", "next", after="same", outcome=outcome, **new), commands.Replay)
    thread(run, "new", **new)
    run.declare(ack="x", abandon=True)
    for _ in range(2):
        assert run.trained() == {"x"}
        run.round_trip()


def test_an_ack_of_a_reply_that_no_old_agent_was_sent_leaves_the_new_one_its_proofs(run):
    both_agents_run(run, "new")
    assert isinstance(run.arrive("the old agent's", "q", key=b"key"), commands.Replay)
    run.settle("the old agent's", UNSENT)
    scope = run.seal()
    run.call("its retry", "q", key=b"key")
    assert (run.trained(scope), run.trained()) == ({"x", "new1"}, {"x"})
    run.restore(scope)
    assert run.trained() == {"x", "new1"}


def test_an_ack_of_a_held_reply_from_before_proofs_speaks_against_the_new_agent(run):
    run.call("x", "q", key=b"key", held=True)
    for book in run.book, run.follower:
        book.branch("r").calls["x"].asked = ()
    run.round_trip()
    thread(run, "new", timeline=run.run.timeline)
    run.declare(ack="x")
    assert run.trained() == {"x"}


ORDERS = [*permutations(("ack", "seal", "thread")), *permutations(("ack", "seal", "thread", "replay"))]


@pytest.mark.parametrize("order", ORDERS, ids=" ".join)
@pytest.mark.parametrize("resent", [False, True])
def test_an_ack_of_a_held_reply_that_only_an_old_key_got_speaks_against_the_new_agent(run, order, resent):
    if resent:
        run.call("x", "q", key=b"key", outcome=UNKNOWN)
        run.seal()
    run.call("retry" if resent else "x", "q", key=b"key", held=True)
    run.round_trip()
    steps = {
        "replay": lambda: run.call("the old agent's", "q", key=b"key"),
        "thread": lambda: thread(run, "new", timeline=run.run.timeline),
        "ack": lambda: run.declare(ack="x"),
        "seal": run.seal,
    }
    answers = {step: steps[step]() for step in order}
    assert "replay" not in order or isinstance(answers["replay"], commands.Replay)
    assert run.trained() == {"x"}
    run.declare(ending="finished")
    run.round_trip()
    assert run.trained() == {"x"}


@pytest.mark.parametrize("shown_by", ["a quote", "a later call", "nothing"])
def test_an_ack_of_a_call_that_spanned_a_checkpoint_leaves_the_new_agent_its_proofs(run, shown_by):
    run.arrive("x")
    run.seal()
    run.record("x", Stamp(run.epoch), reply="x")
    run.settle("x", TAKEN)
    if shown_by == "a later call":
        run.call("later")
    run.round_trip()
    if shown_by == "a quote":
        run.call("next", after="x", timeline=run.run.timeline)
    thread(run, "new", timeline=run.run.timeline)
    run.declare(ack="x")
    assert run.trained() == {"x", "new1"}


@pytest.mark.parametrize("rewarded", ["new", "old"])
def test_after_a_restore_a_reward_must_say_whose_it_is(run, rewarded):
    run.call("x")
    run.round_trip()
    thread(run, "new", timeline=run.run.timeline)
    run.declare(ack="x")
    assert run.declare(ending="finished").code == "agent_unknown"
    run.declare(ending="finished", **{"ack": "x"} if rewarded == "old" else {"one_agent": True})
    assert run.trained() == ({"x"} if rewarded == "old" else {"x", "new1"})


def test_a_rollout_that_began_after_the_restore_has_had_only_one_agent(run):
    run.round_trip()
    thread(run, "new", timeline=run.run.timeline)
    assert run.declare(ending="finished").state == "finished"
    assert run.trained() == {"new1"}


@pytest.mark.parametrize("rewarded", ["old", pytest.param("new", marks=MASKED)])
def test_an_ack_of_an_unconfirmed_reply_counts_the_new_agent_just_if_it_is_rewarded(run, rewarded):
    """The snapshot lacks the reply and the old key is rewarded, or it has it and the new agent is."""
    run.call("x", "q", key=b"key", outcome=UNKNOWN)
    run.round_trip()
    run.declare(ack="x")
    assert isinstance(run.call("the old agent's", "q", key=b"key"), commands.Replay)
    thread(run, "new", timeline=run.run.timeline)
    assert run.trained() == ({"x"} if rewarded == "old" else {"x", "new1"})


@pytest.mark.parametrize("names_them_by", ["used", "parent"])
@pytest.mark.parametrize("held", [False, True], ids=["unread", "held"])
def test_an_agent_of_one_prompt_a_step_loses_no_named_reply_that_was_replayed(run, held, names_them_by):
    used = []
    for n in range(6):
        named = {"parent": used[-1]} if used and names_them_by == "parent" else {}
        run.call(id := f"step {n}", held=n == 4 or (n == 1 and held), **named)
        if n in (1, 4):
            run.round_trip()
            assert isinstance(run.call(f"{id} again", id, **named), commands.Replay)
        used.append(id)
    run.declare(ending="finished", ack=id, used=tuple(used) if names_them_by == "used" else ())
    assert run.trained() == set(used)


@pytest.mark.parametrize("replayed", [False, True])
def test_a_request_that_names_one_of_two_lookalikes_proves_it_even_if_it_is_replayed(run, replayed):
    for id in "ab":
        answer(run, id, "same", request="q", key=id.encode())
    if replayed:
        run.call("ambiguous", "next", after="same")
    run.round_trip()
    run.call("named", "next", after="same", parent="a", sender=key(run, "new"))
    assert run.trained() == {"a"}


def test_a_replay_that_names_one_of_two_lookalikes_leaves_their_parent_its_proof(run):
    run.call("root")
    for id in "ab":
        answer(run, id, "same", request="q", after="root", key=id.encode())
    run.call("ambiguous", "next", after="same")
    run.round_trip()
    assert isinstance(run.call("an old agent's", "next", after="same", parent="a"), commands.Replay)
    run.declare(ending="finished", ack="ambiguous")
    assert run.trained() == {"root", "ambiguous"}


# The trainer's word


@pytest.mark.parametrize("settled", [True, False])
def test_latest_names_the_last_reply_of_an_agent_that_made_one_call_at_a_time(run, settled):
    run.call("title")
    run.call("a")
    run.arrive("b", after="a")
    run.record("b", Stamp(1))
    if settled:
        run.settle("b", TAKEN)
    for first in True, False:
        answer = run.declare(ending="finished", latest=True)
        assert answer == commands.Declared("finished", 1, 3, first, sending=not settled)
    assert proofs(run) == {"title": "unproven", "a": "quoted", "b": "acked"}


@pytest.mark.parametrize(
    "last", ["none", "is open", "is in doubt", "has an equal", "overlaps", "has an old key"]
)
def test_latest_is_refused_unless_only_one_call_can_be_the_last(run, last):
    if last == "has an equal":
        run.call("first draw", "q")
    if last == "overlaps":
        run.arrive("title")
    if last == "has an old key":
        run.round_trip()
    if last == "is open":
        run.arrive("x")
    elif last != "none":
        run.call("x", "q", outcome=UNKNOWN if last == "is in doubt" else TAKEN)
    if last == "overlaps":
        run.call("title")
    refusal = run.declare(ending="finished", latest=True)
    assert (refusal.status, refusal.code, run.endings(), run.trained()) == (409, "latest_unknown", [], set())


@pytest.mark.parametrize("turns", [1, 2])
def test_latest_is_refused_if_the_last_to_arrive_may_have_been_given_up_earlier(run, turns):
    run.call("a0")
    for turn in range(turns):
        run.call(f"a{turn + 1}", after=f"a{turn}")
    run.call("held up", after="a0")
    assert run.declare(ending="finished", latest=True, one_agent=True).code == "latest_unknown"


@pytest.mark.parametrize("shows", [{"after": "x"}, *SHOWING_X.values()], ids=["linked", *SHOWING_X])
@pytest.mark.parametrize(("late", "after"), [("x", None), ("x", "a"), ("another", "a")])
def test_latest_is_refused_however_the_agent_went_on_from_a_retry_or_a_sibling(run, late, after, shows):
    run.call("a")
    run.call("x", after=after)
    run.call("y", **shows)
    run.call("held up", late, after=after)
    assert run.declare(ending="finished", latest=True).code == "latest_unknown"


@pytest.mark.parametrize("restores", [0, 2])
@pytest.mark.parametrize("settled", [False, True])
@pytest.mark.parametrize("unwritten", [(), ("x",)], ids=["in turn", "overlapping"])
def test_latest_is_refused_just_if_a_worker_had_its_request_before_a_write(run, unwritten, settled, restores):
    run.call("a")
    run.arrive("x")
    run.record("x", Stamp(1), reply="x")
    if settled:
        run.settle("x", TAKEN)
    run.call("y", after="a", unwritten=unwritten)
    run.settle("x", TAKEN)
    for _ in range(restores):
        run.round_trip()
    answer = run.declare(ending="finished", latest=True, one_agent=True)
    expected = ("latest_unknown", {"a"}) if unwritten else (None, {"a", "y"})
    assert (getattr(answer, "code", None), run.trained()) == expected


def test_an_unwritten_try_does_not_overlap_what_follows_its_replay(run):
    run.call("a")
    run.arrive("x", "q", key=b"key")
    run.record("x", Stamp(1), reply="x")
    run.settle("x", UNKNOWN)
    assert isinstance(run.call("retry", "q", key=b"key"), commands.Replay)
    run.call("y", after="a", unwritten=("x", "never arrived"))
    run.declare(ending="finished", latest=True)
    assert run.trained() == {"a", "y"}


@pytest.mark.parametrize("restores", [0, 2])
@pytest.mark.parametrize("earlier_replays", [0, 3])
def test_latest_is_refused_if_a_reply_was_replayed_after_another(run, earlier_replays, restores):
    """The agent never read the title, and retried. Or that was its last reply, and an old try came late."""
    for n in range(1 + earlier_replays):
        run.call(f"x{n}", "q", key=b"key")
    run.call("title")
    assert isinstance(run.call("retry", "q", key=b"key"), commands.Replay)
    for _ in range(restores):
        run.round_trip()
    assert run.declare(ending="finished", latest=True, one_agent=True).code == "latest_unknown"


@pytest.mark.parametrize("shows", [{"after": "x"}, *SHOWING_X.values()], ids=["linked", *SHOWING_X])
def test_latest_passes_over_a_late_try_of_a_reply_that_was_sent_back(run, shows):
    run.call("x", "q", key=b"key")
    run.call("y", **shows)
    assert isinstance(run.call("late", "q", key=b"key"), commands.Replay)
    run.declare(ending="finished", latest=True)
    assert run.trained() == {"x", "y"}


@pytest.mark.parametrize("shows", [{"after": "x"}, *SHOWING_X.values()], ids=["linked", *SHOWING_X])
def test_latest_is_refused_if_an_earlier_reply_was_replayed_to_an_older_snapshot(run, shows):
    """An earlier agent had gone on from it, so this one's request looks like a late try but for its key."""
    run.call("x", "q", key=b"key", sender=key(run, "old"))
    run.call("y", **shows, sender=key(run, "old"))
    run.round_trip()
    assert isinstance(run.call("again", "q", key=b"key", sender=key(run, "new")), commands.Replay)
    assert run.declare(ending="finished", latest=True).code == "latest_unknown"
    run.declare(ending="finished", ack="x")
    assert run.trained() == {"x"}


@pytest.mark.parametrize("restores", [0, 2])
@pytest.mark.parametrize("refused_by", ["the model", "the budget"])
@pytest.mark.parametrize("after", [None, "a"])
def test_latest_is_refused_if_the_agent_then_asked_for_another_reply_in_vain(
    run, refused_by, after, restores
):
    run.ask(commands.Start("r", Settings(max_calls=2 if refused_by == "the budget" else 9)))
    run.call("a")
    run.arrive("an equal one that failed earlier", after=after)
    run.settle("an equal one that failed earlier", UNSENT)
    run.call("unread", after="a")
    run.arrive("instead", after=after)
    run.settle("instead", UNSENT)
    for _ in range(restores):
        run.round_trip()
    assert run.declare(ending="finished", latest=True, one_agent=True).code == "latest_unknown"


def test_latest_is_the_reply_that_a_refused_request_quotes(run):
    run.ask(commands.Start("r", Settings(max_calls=1)))
    run.call("a")
    assert run.arrive("refused", after="a").code == "budget_spent"
    run.declare(ending="finished", latest=True)
    assert proofs(run) == {"a": "acked"}


LOOKS_THE_SAME = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Both runs send the same.")


@pytest.mark.parametrize("read", ["second", pytest.param("first", marks=LOOKS_THE_SAME)])
@pytest.mark.parametrize("after", [None, "a"])
def test_latest_is_not_a_late_request_beside_an_unrelated_call(run, read, after):
    """The agent made them in turn. Or it gave up the one that came second, and then made the other."""
    run.call("a")
    run.call("first")
    run.call("second", after=after)
    run.declare(ending="finished", latest=True)
    assert run.trained() - {"a"} == {read}


def test_latest_may_lack_its_receipt_if_its_relay_has_noted_that_it_was_read(run):
    run.call("a")
    run.call("b", after="a", outcome=UNKNOWN, cause=NO_RECEIPT)
    run.declare(ending="finished", latest=True, ack="b")
    assert "b" in run.trained()


@pytest.mark.parametrize(("after", "named"), [(None, None), (None, "a"), ("a", None)])
def test_latest_makes_no_row_of_a_reply_with_no_receipt(run, after, named):
    """Its relay may have been killed before it could say that the agent left the reply unread."""
    run.call("a")
    run.call("b", after=after, outcome=UNKNOWN, cause=NO_RECEIPT)
    assert run.declare(ending="finished", latest=True, ack=named) == commands.Wait()
    answer = run.declare(ending="finished", latest=True, ack=named, waited=True)
    assert answer.code == "latest_unknown" and run.fates()["b"] == "in_doubt"


def test_latest_is_the_one_answer_of_an_agent_that_first_waited_for_a_title(run):
    run.call("title")
    run.call("answer")
    run.declare(ending="finished", latest=True)
    assert run.trained() == {"answer"}


def test_one_unknown_call_in_used_changes_nothing(run):
    run.call("a")
    assert run.declare(ending="finished", used=("a", "unknown")).code == "unknown_call"
    assert (run.endings(), run.trained()) == ([], set())


def test_a_second_finish_is_refused_only_if_its_metadata_differs(run):
    run.call("a")
    for metadata in b'{"a":1,"b":2}', b'{"b": 2, "a": 1}':
        assert run.declare(ending="finished", metadata=metadata).state == "finished"
    assert run.declare(ending="finished", metadata=b'{"a":true,"b":2}', ack="a").code == "already_ended"
    assert ([each.metadata for each in run.endings()], run.trained()) == ([b'{"a":1,"b":2}'], set())


def at_the_users_risk(run):
    return {step.id for step in run.steps(train_unproven=True) if not step.left_out} - run.trained()


@pytest.mark.parametrize(
    ("word", "added"),
    [
        ({"ending": "finished"}, {"title", "b", "tail"}),
        ({"ending": "finished", "ack": "b"}, {"title"}),
        ({"ending": "cancelled"}, {"title"}),
    ],
)
def test_training_on_unproven_replies_spares_other_draws_and_what_follows_a_stop(run, word, added):
    for id, request, after in ("title", None, None), ("draw", "a", None), ("a", "a", None), ("b", None, "a"):
        run.call(id, request, after)
    run.call("tail")
    run.declare(**word)
    for _ in range(2):
        assert at_the_users_risk(run) == added
        run.round_trip()


@pytest.mark.parametrize("has_a_row", [False, True])
@pytest.mark.parametrize("way", ["restore", "rewind"])
def test_no_unproven_reply_is_trained_on_in_a_rollout_that_went_back(run, way, has_a_row):
    run.call("a") if has_a_row else run.arrive("a")
    scope = run.seal()
    run.restore(scope) if way == "restore" else run.ask(commands.Rewind(scope, "id", {"r": 1}))
    run.call("b")
    run.declare(ending="finished", one_agent=True)
    for _ in range(2):
        assert at_the_users_risk(run) == set()
        run.round_trip()


def test_no_old_agents_reply_is_risked_in_a_rollout_that_is_first_heard_of_after_a_restore(run):
    run.round_trip()
    run.call("stray")
    run.call("a")
    run.declare(ending="finished", ack="a")
    assert run.trained() == {"a"}
    assert at_the_users_risk(run) == set()


@pytest.mark.parametrize("names", [{"timeline": 2}, {"sender": Sender(2, 1, "new")}])
def test_a_key_or_a_url_that_names_the_timeline_keeps_an_old_agents_reply_from_being_risked(run, names):
    run.round_trip()
    run.call("stray")
    run.call("a", **names)
    run.declare(ending="finished", ack="a")
    assert (run.trained(), at_the_users_risk(run)) == ({"a"}, set())


@pytest.mark.parametrize("acked", ["before", "in the ending"])
def test_latest_is_refused_if_an_acked_draw_may_be_the_last(run, acked):
    run.call("chosen", "q")
    run.call("thrown away", "q")
    if acked == "before":
        run.declare(ack="chosen")
    refusal = run.declare(ending="finished", latest=True, used=() if acked == "before" else ("chosen",))
    assert refusal.code == "latest_unknown"


def test_latest_is_refused_if_the_last_call_is_unconfirmed(run):
    run.call("thrown away")
    run.call("x", outcome=RESET)
    run.round_trip()
    assert run.declare(ending="finished", latest=True, one_agent=True).code == "latest_unknown"


def test_an_unconfirmed_calls_request_is_still_proof_once_a_restore_has_cancelled_its_rollout(run):
    run.call("a")
    run.call("x", after="a", outcome=RESET)
    run.ask(commands.Exclude(run.epoch, ["r"]))
    run.round_trip()
    assert run.trained() == {"a"}


def test_a_reply_with_no_mark_is_the_parent_though_a_marked_earlier_turn_had_its_words(run):
    run.call("a")
    run.arrive("b", after="a", marks=(ToolMark("a"),))
    run.ask(
        commands.Record(
            "r", "b", commands.Draft(replace(history_digest("b"), whole=(b"a",)), b"", b"row"), Stamp(1)
        )
    )
    run.settle("b", TAKEN)
    run.call("c", after="b", marks=(ToolMark("a"),))
    assert run.trained() == {"a", "b"}


@pytest.mark.parametrize("old", [True, False])
def test_an_old_key_shows_a_restore_to_have_touched_a_rollout_that_had_never_called(run, old):
    before = key(run, "old")
    run.round_trip()
    run.call("a", sender=before if old else key(run, "new"))
    run.declare(ending="finished")
    assert at_the_users_risk(run) == (set() if old else {"a"})


def test_an_archive_keeps_the_proofs_that_follow_an_ack_of_an_unconfirmed_reply(run):
    run.call("x", outcome=UNKNOWN)
    run.round_trip()
    run.seal()
    run.declare(ack="x")
    thread(run, "new", timeline=run.run.timeline)
    assert run.trained() == {"x", "new1"}
    run.round_trip()
    assert run.trained() == {"x", "new1"}


def test_of_equal_requests_that_became_no_rows_a_restore_keeps_the_earliest(run):
    run.call("a")
    run.call("cut", "q", outcome=RESET)
    run.arrive("dropped", parent="a")
    run.call("x")
    assert isinstance(run.call("again", "q", parent="a", outcome=RESET), commands.Replay)
    run.declare(abandon=True)
    run.round_trip()
    run.declare(ending="finished", ack="x")
    assert run.trained() == {"a", "x"}


@pytest.mark.parametrize("order", [("quoted", "marked"), ("marked", "quoted")], ids=" ".join)
def test_a_likely_reply_makes_no_other_keys_threads_count_in_any_order(run, order):
    run.call("first")
    run.round_trip()
    thread(run, "a", sender=key(run, "a"))
    answer(run, "x", "ok", sender=key(run, "a"))
    for proof in order:
        run.call(proof, **SHOWING_X[proof])
    run.arrive("no row", parent=order[0], sender=key(run, "b"))
    run.call("b", parent=order[1], sender=key(run, "b"))
    run.call("last", sender=key(run, "b"))
    run.declare(ending="finished", ack="last")
    for _ in range(2):
        assert run.trained() == {"x", "quoted", "marked", "last"}
        run.round_trip()


@pytest.mark.parametrize("ending", ["finished", "cancelled"])
@pytest.mark.parametrize("word", [{"ack": "other"}, {"used": ("other",)}])
def test_a_second_ending_adds_nothing_to_the_samples(run, ending, word):
    run.call("other")
    run.call("last")
    for _ in range(2):
        assert run.declare(ending="finished", ack="last").state == "finished"
    assert run.declare(ending=ending, **word).code == "already_ended"
    assert run.trained() == {"last"}


def group_on_one_rollout(run):
    """Three agents, each with a key of its own, are given the same task under one id."""
    for name in "abc":
        run.arrive(f"{name}1", "task", sender=key(run, name))
    for name in "abc":
        run.record(f"{name}1", Stamp(run.epoch), reply=f"{name}1")
        run.settle(f"{name}1", TAKEN)
        run.call(f"{name}2", after=f"{name}1", sender=key(run, name))
    for name in "abc":
        run.call(f"{name}3", after=f"{name}2", sender=key(run, name))


@pytest.mark.parametrize("one_agent", [False, True])
@pytest.mark.parametrize("name", "abc")
def test_agents_that_begin_one_rollout_with_their_own_keys_do_not_share_a_reward(run, name, one_agent):
    group_on_one_rollout(run)
    assert run.declare(ending="finished", latest=True, one_agent=one_agent).code == "latest_unknown"
    run.declare(ending="finished", ack=f"{name}3", one_agent=one_agent)
    for _ in range(2):
        assert run.trained() == {f"{name}{turn}" for turn in (1, 2, 3)}
        run.round_trip()


def test_none_of_them_is_trained_on_if_the_ending_names_no_reply(run):
    group_on_one_rollout(run)
    assert run.declare(ending="finished").unproven == 9


def test_a_sub_agent_with_its_own_key_and_prompt_shares_the_reward(run):
    run.call("main", sender=key(run, "a"))
    thread(run, "sub", sender=key(run, "b"))
    run.call("last", after="main", sender=key(run, "c"))
    run.declare(ending="finished", ack="last")
    assert run.trained() == {"main", "sub1", "last"}


def test_a_first_request_that_failed_may_be_sent_again_with_another_key(run):
    run.arrive("failed", "task", sender=key(run, "a"))
    run.settle("failed", UNSENT)
    run.call("first", "task", sender=key(run, "b"))
    run.call("last", after="first", sender=key(run, "c"))
    run.declare(ending="finished", latest=True)
    assert run.trained() == {"first", "last"}
