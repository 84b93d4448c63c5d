"""Promise 6 on records written by hand. Each story has one right answer, and every other must be caught."""

import pytest
from msgspec.structs import replace

from rollbook.drill.record import Link
from tests.drill.story import Story

CASES = []
UNREAD, AGAINST = "unread reply trained on", "trained on against the evidence"
USED, NO_REASON = "used reply not trained on", "left out for no reason"


def answers(*cases, state="live"):
    """Each is the spans, what is left out and why, and the violation if it is wrong."""

    def register(tell):
        CASES.extend(
            pytest.param(tell, state, *each, id=f"{tell.__name__}-{n}") for n, each in enumerate(cases)
        )

    return register


@answers(
    ("a:quoted b:socket", {}, None),
    ("a:quoted", {"b": "unproven"}, NO_REASON),
    ("a:quoted", {}, NO_REASON),
    ("b:socket", {"a": "superseded"}, USED),
    ("a:quoted a:quoted b:socket", {}, "trained on twice"),
    ("a:socket b:socket", {}, "wrong proof"),
    ("a:acked b:socket", {}, "wrong proof"),
    ("a:quoted b:quoted", {}, "wrong proof"),
    ("a:quoted b:socket", {"b": "unproven"}, "wrong reason"),
)
def a_stopped_agent_that_nobody_has_noticed(story):
    story.call("a")
    story.call("b", "a", read=False)


@answers(
    ("a:acked", {"b": "unproven"}, None),
    ("a:quoted", {"b": "unproven"}, None),
    ("a:acked b:socket", {}, UNREAD),
    ("a:acked", {"b": "superseded"}, "wrong reason"),
    ("a:acked", {}, "wrong reason"),
    ("", {"a": "unproven", "b": "unproven"}, USED),
    state="finished",
)
def a_stopped_agent_that_is_rewarded(story):
    story.call("a")
    story.call("b", "a", read=False)
    story.tell("finish", "a")


@answers(("a:quoted", {"b": "unproven"}, None), ("a:quoted b:socket", {}, AGAINST), state="cancelled")
def a_cancel_that_does_not_ack_the_last_reply(story):
    story.call("a")
    story.call("b", "a")
    story.tell("cancel")


@answers(
    ("a:quoted b:acked", {}, None),
    ("a:quoted", {"b": "unproven"}, USED),
    ("a:quoted b:socket", {}, "wrong proof"),
    state="cancelled",
)
def a_cancel_that_names_the_last_reply(story):
    story.call("a")
    story.call("b", "a")
    story.tell("cancel", "b")


@answers(
    ("a:quoted side:socket b:acked", {}, None),
    ("a:quoted b:acked", {"side": "unproven"}, NO_REASON),
    state="finished",
)
def a_side_call_before_the_last_proven_one(story):
    story.call("a")
    story.call("side", "a")
    story.call("b", "a")
    story.tell("finish", "b")


@answers(("a:quoted side:socket b:acked", {}, UNREAD), state="finished")
def an_unread_reply_that_no_rule_leaves_out(story):
    story.call("a")
    story.call("side", "a", read=False)
    story.call("b", "a")
    story.tell("finish", "b")


@answers(
    ("retry:socket", {"first": "superseded"}, None),
    ("first:socket", {"retry": "superseded"}, NO_REASON),
    ("first:socket retry:socket", {}, UNREAD),
    ("", {"first": "superseded", "retry": "superseded"}, NO_REASON),
)
def a_first_try_that_is_served_after_its_retry(story):
    story.call("retry", request="q", retry=1)
    story.call("first", request="q", read=False)


@answers(("two:socket", {"one": "superseded"}, None), ("one:socket", {"two": "superseded"}, NO_REASON))
def two_samples_with_equal_counts(story):
    story.call("one", request="q")
    story.call("two", request="q")


@answers(
    ("one:quoted three:acked next:socket", {"two": "superseded"}, None),
    ("one:quoted two:socket three:acked next:socket", {}, AGAINST),
    ("one:quoted next:socket", {"two": "superseded", "three": "superseded"}, USED),
)
def best_of_three_with_one_loser_acked(story):
    for call in ("one", "two", "three"):
        story.call(call, request="q")
    story.call("next", "one")
    story.tell("ack", "three")


def frozen_before_the_checkpoint(story):
    story.call("a")
    story.call("lost", "a", read=False)
    story.checkpoint()
    story.restore("a")


@answers(
    ("a:quoted rerun:socket", {"lost": "left_behind"}, None),
    ("a:quoted lost:socket rerun:socket", {}, UNREAD),
    ("a:quoted lost:socket", {"rerun": "left_behind"}, NO_REASON),
    ("rerun:socket", {"a": "left_behind", "lost": "left_behind"}, USED),
)
def an_agent_that_reruns_its_tool(story):
    frozen_before_the_checkpoint(story)
    story.call("rerun", "a")


@answers(
    ("a:quoted rerun:socket", {"lost": "left_behind"}, None),
    ("a:quoted lost:socket rerun:socket", {}, UNREAD),
)
def a_reply_left_behind_through_another_restore(story):
    frozen_before_the_checkpoint(story)
    story.call("rerun", "a")
    story.checkpoint("later")
    story.restore("rerun")


@answers(("a:quoted lost:socket", {}, None), ("a:quoted", {"lost": "left_behind"}, NO_REASON))
def a_restored_agent_that_gets_its_replay(story):
    frozen_before_the_checkpoint(story)
    story.call("lost", "a")


@answers(
    ("a:quoted kept:quoted side:socket next:socket", {}, None),
    ("a:quoted side:socket next:socket", {"kept": "left_behind"}, USED),
)
def a_restored_agent_that_forks_and_comes_back(story):
    story.call("a")
    story.call("kept", "a")
    story.checkpoint()
    story.restore("kept")
    story.call("side", "a")
    story.call("next", "kept")


@answers(("a:quoted", {"b": "unproven"}, None), ("a:quoted b:socket", {}, UNREAD), state="cancelled")
def a_rollout_whose_snapshot_failed(story):
    story.call("a")
    story.call("b", "a", read=False)
    story.checkpoint(without=["only"], listed={})
    story.restore(ended="cancelled")


@answers(
    ("a:quoted b:quoted", {"c": "unproven"}, None),
    ("a:quoted b:quoted c:socket", {}, UNREAD),
    state="cancelled",
)
def an_uncut_rollout_that_goes_on_while_its_roll_is_committed(story):
    first = story.call("a")
    story.call("b", "a")
    story.call("c", "b", read=False)
    opened = {"began": first.ended + 1, "prepared": first.ended + 2}
    story.checkpoint(rolling=True, without=["only"], listed={}, released=first.ended + 3, **opened)
    story.restore(ended="cancelled")


@answers(("a:quoted", {"b": "abandoned"}, None), ("a:quoted b:socket", {}, "undelivered call trained on"))
def a_reply_that_was_cut_off(story):
    story.call("a")
    story.call("b", "a", fate="abandoned", reset=True)


@answers(("a:socket", {}, "wrong ending"), state="finished")
def a_finish_from_before_a_restore(story):
    story.call("a")
    story.checkpoint()
    story.tell("finish", "a", status=None)
    story.restore("a")


@pytest.mark.parametrize(("tell", "state", "trained", "left_out", "violation"), CASES)
def test_the_samples_of(tell, state, trained, left_out, violation):
    tell(story := Story())
    story.samples(trained, state=state, **left_out)
    assert violation in story.violations() if violation else not story.violations()


@pytest.mark.parametrize(
    ("trained", "violations"),
    [("a:quoted b:socket", set()), ("a:quoted b:quoted", {"wrong proof"}), ("", {USED, NO_REASON})],
)
def test_a_checkpoints_samples_go_by_the_evidence_at_its_close(trained, violations):
    story = Story()
    story.call("a")
    story.call("b", "a")
    story.checkpoint()
    story.call("c", "b")
    story.tell("finish", "c")
    story.samples(trained, checkpoint="c")
    assert story.violations() == violations


def test_a_reply_that_only_a_proxy_took_is_not_judged_by_its_replay_after_a_restore():
    story = Story()
    story.record.start.settings["proxy"] = {"program": "nginx", "hides": True}
    story.call("a")
    gone = story.call("b", "a", read=False, left="close")
    gone.call = None
    story.checkpoint()
    story.samples("a:quoted b:socket")
    story.restore("a")
    story.call("b", "a")
    story.samples("a:quoted b:socket")
    assert not story.violations()


@pytest.mark.parametrize(
    ("count", "replayed", "wrong"), [(0, False, False), (1, False, True), (0, True, True)]
)
def test_an_owed_reply_supersedes_only_one_that_it_beat_and_that_was_not_replayed(count, replayed, wrong):
    story = Story()
    story.call("a")
    story.call("b", "a", request="q", retry=count)
    story.call("held", "a", request="q")
    story.checkpoint()
    story.record.listings[-1].rows[-1].kind = "held"
    story.restore("a")
    story.rows["held"] = replace(story.rows["held"], fate="owed")
    if replayed:
        story.call("b", "a", request="q")
    story.samples("a:quoted", b="superseded")
    assert (NO_REASON in story.violations()) == wrong


@pytest.mark.parametrize("parallel", [False, True])
def test_only_a_sibling_that_was_asked_after_a_reply_excuses_it(parallel):
    story = Story()
    story.call("a")
    lost, sibling = story.call("lost", "a", read=False), story.call("sibling", "a")
    if parallel:
        sibling.sent, sibling.arrived, sibling.ended = lost.sent + 0.1, lost.ended + 0.1, lost.ended + 0.1
    story.call("next", "sibling")
    story.checkpoint()
    story.restore("next")
    story.call("rerun", "a")
    story.samples("a:quoted lost:socket sibling:quoted next:socket rerun:socket")
    assert story.violations() == ({UNREAD} if parallel else set())


@pytest.mark.parametrize("trained", [False, True])
def test_a_lost_clusters_agent_is_left_behind_once_the_restored_one_has_ended(trained):
    story = Story()
    story.call("a")
    story.checkpoint()
    story.call("lost", "a")
    story.restore("a")
    story.record.restores[-1].new_cluster = True
    story.call("stale", "lost", role="stale")
    story.rows["stale"].parent = Link("unresolved", reason="no_match")
    story.call("b", "a")
    story.tell("finish", "b")
    left_out = {} if trained else {"stale": "left_behind"}
    story.samples("a:quoted b:acked" + trained * " stale:socket", state="finished", **left_out)
    assert story.violations() == ({AGAINST} if trained else set())
