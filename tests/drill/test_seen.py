"""Promise 6 on records written by hand. Each story has one right answer, and every other must be caught."""

import pytest

from rollbook.drill.record import Link
from tests.drill.story import Story

CASES = []
LACKED, PROVEN = "lacked reply trained on", "proven reply not trained on"


def answers(*cases, state="live"):
    """Each is the spans, what is left out and why, and the violation if it is wrong."""

    def register(tell):
        CASES.extend(
            pytest.param(tell, state, *each, id=f"{tell.__name__}-{n}") for n, each in enumerate(cases)
        )

    return register


@answers(
    ("a:quoted", {"b": "unproven"}, None),
    ("a:quoted b:socket", {}, LACKED),
    ("a:quoted b:quoted", {}, LACKED),
    ("a:quoted", {}, "wrong reason"),
    ("a:quoted", {"b": "superseded"}, "wrong reason"),
    ("a:quoted", {"a": "unproven", "b": "unproven"}, "wrong reason"),
    ("", {"a": "unproven", "b": "unproven"}, PROVEN),
    ("a:quoted a:quoted", {"b": "unproven"}, "trained on twice"),
    ("a:socket", {"b": "unproven"}, "wrong proof"),
    ("a:acked", {"b": "unproven"}, "wrong proof"),
)
def a_stopped_agent_that_nobody_has_noticed(story):
    story.call("a")
    story.call("b", "a", read=False)


@answers(
    ("a:acked", {"b": "unproven"}, None),
    ("a:acked b:acked", {}, LACKED),
    ("", {"a": "unproven", "b": "unproven"}, PROVEN),
    state="finished",
)
def a_stopped_agent_that_is_rewarded(story):
    story.call("a")
    story.call("b", "a", read=False)
    story.tell("finish", "a")


@answers(
    ("a:quoted", {"b": "unproven"}, None),
    ("a:quoted b:socket", {}, "wrong proof"),
    ("a:quoted b:marked", {}, "wrong proof"),
    ("", {"a": "unproven", "b": "unproven"}, PROVEN),
    state="cancelled",
)
def a_cancel_that_does_not_ack_the_last_reply(story):
    story.call("a")
    story.call("b", "a")
    story.tell("cancel")


@answers(("a:quoted b:acked", {}, None), ("a:quoted", {"b": "unproven"}, PROVEN), state="cancelled")
def a_cancel_that_names_the_last_reply(story):
    story.call("a")
    story.call("b", "a")
    story.tell("cancel", "b")


@answers(
    ("a:quoted side:quoted b:acked", {"end": "unproven"}, None),
    ("a:quoted b:acked", {"side": "unproven", "end": "unproven"}, PROVEN),
    ("a:quoted side:quoted end:socket b:acked", {}, "wrong proof"),
    state="finished",
)
def a_side_thread_that_the_last_call_does_not_lead_to(story):
    story.call("a")
    story.call("side")
    story.call("end", "side")
    story.call("b", "a")
    story.tell("finish", "b")


@answers(
    ("retry:acked", {"first": "superseded"}, None),
    ("retry:acked", {"first": "unproven"}, "wrong reason"),
    ("first:socket retry:acked", {}, LACKED),
    state="finished",
)
def a_first_try_that_is_served_after_its_retry(story):
    story.call("retry", request="q", retry=1)
    story.call("first", request="q", read=False)
    story.tell("finish", "retry")


@answers(
    ("one:quoted three:acked", {"two": "superseded", "next": "unproven"}, None),
    ("one:quoted two:quoted three:acked", {"next": "unproven"}, "wrong proof"),
    ("one:quoted", {"two": "superseded", "three": "superseded", "next": "unproven"}, PROVEN),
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
    ("a:quoted", {"lost": "unproven", "rerun": "unproven"}, None),
    ("a:quoted lost:echoed", {"rerun": "unproven"}, LACKED),
    ("", {"a": "unproven", "lost": "unproven", "rerun": "unproven"}, PROVEN),
)
def an_agent_with_a_new_key_that_reruns_its_tool(story):
    frozen_before_the_checkpoint(story)
    story.call("rerun", "a", from_this_life=True)


def a_memory_image_that_starts_a_new_thread(story, one_agent):
    frozen_before_the_checkpoint(story)
    story.call("new")
    story.tell("finish", "new", one_agent=one_agent)


@answers(("new:acked", {"a": "unproven", "lost": "unproven"}, None), state="finished")
def a_memory_image_that_may_not_be_the_only_agent(story):
    a_memory_image_that_starts_a_new_thread(story, one_agent=False)


@answers(
    ("a:quoted new:acked", {"lost": "unproven"}, None),
    ("new:acked", {"a": "unproven", "lost": "unproven"}, PROVEN),
    state="finished",
)
def a_memory_image_that_its_trainer_vouches_for(story):
    a_memory_image_that_starts_a_new_thread(story, one_agent=True)


@answers(
    ("a:quoted", {"b": "unproven"}, None),
    ("a:quoted b:socket", {}, LACKED),
    ("", {"a": "unproven", "b": "unproven"}, PROVEN),
    state="cancelled",
)
def a_rollout_whose_snapshot_failed(story):
    story.call("a")
    story.call("b", "a", read=False)
    story.checkpoint(without=["only"], listed={})
    story.restore(ended="cancelled")


@answers(
    ("a:quoted b:quoted", {"c": "unproven"}, None),
    ("a:quoted b:quoted c:socket", {}, LACKED),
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


@answers(("", {"a": "unproven"}, "wrong ending"), state="finished")
def a_finish_from_before_a_restore(story):
    story.call("a")
    story.checkpoint()
    story.tell("finish", "a", status=None)
    story.restore("a")


@answers(
    ("a:quoted b:acked", {"stale": "unproven"}, None),
    ("a:quoted stale:quoted b:acked", {}, LACKED),
    state="finished",
)
def a_lost_clusters_agent_beside_the_restored_one(story):
    story.call("a")
    story.checkpoint()
    story.call("lost", "a")
    story.restore("a")
    story.record.restores[-1].new_cluster = True
    story.call("stale", "lost", role="stale")
    story.rows["stale"].parent = Link("unresolved", reason="no_match")
    story.call("b", "a")
    story.tell("finish", "b")


@pytest.mark.parametrize(("tell", "state", "trained", "left_out", "violation"), CASES)
def test_the_samples_of(tell, state, trained, left_out, violation):
    tell(story := Story())
    story.samples(trained, state=state, **left_out)
    assert violation in story.violations() if violation else not story.violations()


@pytest.mark.parametrize(
    ("trained", "left_out", "violations"),
    [("a:quoted", {"b": "unproven"}, set()), ("a:quoted b:quoted", {}, {"wrong proof"}), ("", {}, {PROVEN})],
)
def test_a_checkpoints_samples_go_by_the_proofs_at_its_close(trained, left_out, violations):
    story = Story()
    story.call("a")
    story.call("b", "a")
    story.checkpoint()
    story.call("c", "b")
    story.tell("finish", "c")
    story.samples(trained, checkpoint="c", **left_out)
    assert story.violations() == violations


def test_a_reply_that_only_a_proxy_took_is_trained_on_once_its_replay_is_acked():
    story = Story()
    story.record.start.settings["proxy"] = {"program": "nginx", "hides": True}
    story.call("a")
    gone = story.call("b", "a", read=False, left="close")
    gone.call = None
    story.checkpoint()
    story.samples("a:quoted", b="unproven")
    story.restore("a")
    story.call("b", "a")
    story.tell("finish", "b")
    story.samples("a:quoted b:acked", state="finished")
    assert not story.violations()
