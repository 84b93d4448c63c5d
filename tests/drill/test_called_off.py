"""Which replies after a retry or a cancel an overloaded cluster excuses, on records written by hand."""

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


@pytest.mark.parametrize(("worker", "wrong"), [("w", True), ("another", False)])
def test_a_retry_that_is_refused_unread_counts_only_at_the_worker_that_has_its_try(worker, wrong):
    late = given_up(story := Story(), "retry", late_s=4)
    retry = story.ask("late", retry=1, status=503, error="503 worker_busy")
    retry.worker, retry.sent, retry.ended = worker, late.gave_up, late.gave_up + 2
    assert is_wrong(story) == wrong


@pytest.mark.parametrize(("others_late_s", "wrong"), [(0, True), (3, False)])
def test_calls_that_a_pause_has_let_go_on_show_how_slow_the_cluster_is(others_late_s, wrong):
    late = given_up(story := Story(), "cancel", late_s=3, cancel_s=None)
    other = story.call("other")
    other.sent, other.arrived, other.ended = late.sent, *[late.sent + 1 + others_late_s] * 2
    late.arrived += 2 * wrong
    pause_around(story, late, released=30, reopened=3)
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


@pytest.mark.parametrize(("answered_s", "wrong"), [(1, True), (6, False), (None, False)])
def test_no_load_excuses_a_reply_once_the_ledger_has_its_cancel_and_its_permit_is_old(answered_s, wrong):
    late = given_up(story := Story(), "cancel", late_s=8, cancel_s=answered_s)
    slow_call_in_a_pause(story, late, late_s=10)
    assert is_wrong(story) == wrong


@pytest.mark.parametrize(("slow", "wrong"), [("w", False), ("the retry's", False), ("a third", True)])
def test_only_the_load_of_its_own_workers_excuses_a_reply_after_a_retry_in_a_pause(slow, wrong):
    late = given_up(story := Story(), "retry", late_s=8)
    retry = story.ask("late", retry=1, left="close")
    retry.worker, retry.sent, retry.ended = "the retry's", late.gave_up, late.gave_up + 7
    slow_call_in_a_pause(story, late, late_s=10, worker=slow)
    called_off.check(History(story.record), verdict := Verdict("Exact", needs=""))
    assert (verdict.violations.total(), verdict.unjudged.total()) == (wrong, not wrong)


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
    story.record.start.outside_faults = True
    assert is_wrong(story)
