"""Which replies after a retry or a cancel an overloaded cluster excuses, on records written by hand."""

from collections import Counter

import pytest

from rollbook.drill.checks import History, called_off
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Fault, Pause
from tests.drill.story import ROLLOUT, Story


def is_wrong(story):
    called_off.check(History(story.record), verdict := Verdict("Exact", needs=""))
    return bool(verdict.violations)


def given_up(story, way, *, late_s, **fields):
    late = story.call("late", read=False, left=way, **fields)
    late.gave_up = late.sent + 0.5
    late.arrived = late.ended = late.gave_up + late_s
    return late


def pause_around(story, late, *, released, reopened=None):
    story.record.start.settings["early"] = "calls"
    early = {ROLLOUT: (reopened, reopened)} if reopened else {}
    times = {"began": 1, "prepared": 2, "released": released, "ended": max(released, late.arrived) + 9}
    story.record.pauses.append(Pause("c", 1, "any", 28, reopened=early, **times))


@pytest.mark.parametrize(
    ("worker", "replayed", "wrong"), [("w", True, True), ("another", False, True), ("another", True, False)]
)
def test_a_retry_that_is_refused_unread_counts_unless_the_agent_took_that_reply_later(
    worker, replayed, wrong
):
    late = given_up(story := Story(), "retry", late_s=4)
    retry = story.ask("late", retry=1, status=503, error="503 worker_busy")
    retry.worker, retry.sent, retry.ended = worker, late.gave_up, late.gave_up + 2
    if replayed:
        story.call("late", retry=2)
    assert is_wrong(story) == wrong


@pytest.mark.parametrize(("reopened", "wrong"), [(None, True), (3, False)])
def test_a_cancel_is_taken_to_have_waited_for_a_pause_only_if_that_held_its_rollout(reopened, wrong):
    late = given_up(story := Story(), "cancel", late_s=1.8, cancel_s=None)
    pause_around(story, late, released=late.arrived - 0.3, reopened=reopened)
    assert is_wrong(story) == wrong


@pytest.mark.parametrize(("answered_s", "wrong"), [(0.4, True), (0.6, False)])
def test_no_reply_is_excused_that_was_made_after_its_cancel_was_answered(answered_s, wrong):
    given_up(story := Story(), "cancel", late_s=0.7, cancel_s=answered_s)
    assert is_wrong(story) == wrong


def slow_call_in_a_pause(story, late, *, late_s, worker="w"):
    other = story.call("other")
    other.worker, other.sent = worker, late.sent
    other.arrived = other.ended = late.sent + 1 + late_s
    pause_around(story, late, released=50, reopened=3)


@pytest.mark.parametrize("answered_s", [1, 6, None])
def test_slow_calls_in_a_pause_excuse_no_reply_after_a_cancel(answered_s):
    late = given_up(story := Story(), "cancel", late_s=8, cancel_s=answered_s)
    slow_call_in_a_pause(story, late, late_s=10)
    assert is_wrong(story)


@pytest.mark.parametrize("slow", ["w", "the retry's", "a third"])
def test_slow_calls_in_a_pause_excuse_no_reply_after_a_retry(slow):
    late = given_up(story := Story(), "retry", late_s=8)
    retry = story.ask("late", retry=1, left="close")
    retry.worker, retry.sent, retry.ended = "the retry's", late.gave_up, late.gave_up + 7
    slow_call_in_a_pause(story, late, late_s=10, worker=slow)
    assert is_wrong(story)


@pytest.mark.parametrize("prompt_ones", [0, 20])
def test_a_run_whose_load_excuses_most_late_replies_has_not_tested_the_rule(prompt_ones):
    """A reply within a second of its cancel may be sent or not, so it shows nothing."""
    late = given_up(story := Story(), "cancel", late_s=3, cancel_s=0.6)
    for _ in range(prompt_ones):
        given_up(story, "cancel", late_s=0.5, cancel_s=0.6)
    other = story.call("other")
    other.sent, other.arrived = late.sent, late.sent + 6
    called_off.check(History(story.record), verdict := Verdict("Exact", needs="rows", counts=Counter(rows=1)))
    assert verdict.outcome == "untested" and "only 0 of 1 tries" in verdict.gaps[0]


@pytest.mark.parametrize(
    "fault", [Fault("frozen", 0, 1000, frozen=["w"]), Fault("killed", 9, 9, killed=["w"])]
)
def test_a_try_and_its_retry_make_one_call_near_a_fault_too(fault):
    given_up(story := Story(), "retry", late_s=0.1)
    story.call("second", request="late", retry=1)
    story.record.faults.append(fault)
    assert is_wrong(story)


def test_a_fault_that_takes_no_worker_excuses_no_reply():
    given_up(story := Story(), "cancel", late_s=3, cancel_s=0.6)
    story.record.faults.append(Fault("flipped a bit", 0, 1000))
    assert is_wrong(story)


@pytest.mark.parametrize(("lost_at", "wrong"), [(-100, True), (0, False)])
def test_a_worker_that_was_lost_long_ago_excuses_no_reply_of_another(lost_at, wrong):
    given_up(story := Story(), "cancel", late_s=3, cancel_s=0.6)
    story.record.faults.append(Fault("did not answer", lost_at, 1000, frozen=["another"]))
    assert is_wrong(story) == wrong


@pytest.mark.parametrize(("frozen", "wrong"), [("another", True), ("w", False)])
def test_only_its_own_workers_fault_excuses_a_reply_under_an_old_permit(frozen, wrong):
    given_up(story := Story(), "cancel", late_s=8, cancel_s=0.6)
    story.record.faults.append(Fault("frozen", 0, 1000, frozen=[frozen]))
    assert is_wrong(story) == wrong


def test_nor_does_one_that_began_after_the_reply():
    late = given_up(story := Story(), "cancel", late_s=8, cancel_s=0.6)
    story.record.faults.append(Fault("frozen", late.arrived + 1, 1000, frozen=["w"]))
    slow_call_in_a_pause(story, late, late_s=10)
    assert is_wrong(story)


def test_no_fault_excuses_a_reply_that_was_made_after_its_cancel_was_answered():
    given_up(story := Story(), "cancel", late_s=0.7, cancel_s=0.4)
    story.record.faults.append(Fault("frozen", 0, 1000, frozen=["w"]))
    assert is_wrong(story)
