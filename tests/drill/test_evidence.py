"""Unconfirmed calls, the rollouts to resume, and retries with no key, on records written by hand."""

import pytest
from msgspec.structs import replace

from rollbook.drill.checks import History, exact
from rollbook.drill.record import Fault, Hold, Link, Row
from tests.drill.story import ROLLOUT, Story


@pytest.fixture
def story():
    story = Story()
    story.call("a")
    return story


def read_and_reset(story):
    story.call("b", "a", fate="abandoned", reset=True)


def restored_unconfirmed(story):
    read_and_reset(story)
    story.checkpoint(unconfirmed=["b"])
    cut_off = story.rows["b"]
    story.restore("b")
    return cut_off


@pytest.mark.parametrize(("unconfirmed", "violations"), [(["b"], set()), ([], {"missing"})])
def test_a_reply_that_was_read_and_reset_is_not_guessed_out(story, unconfirmed, violations):
    read_and_reset(story)
    story.checkpoint(unconfirmed=unconfirmed)
    assert story.violations() == violations


def test_a_reply_that_was_read_and_closed_is_not_unconfirmed(story):
    story.call("b", "a", fate="abandoned")
    story.checkpoint(unconfirmed=["b"])
    assert story.violations() == {"wrongly unconfirmed", "taken but not delivered"}


@pytest.mark.parametrize("named", [False, True])
def test_a_held_reply_that_was_taken_and_is_no_row_fails_and_says_if_it_is_unconfirmed(story, named):
    (prompt,) = story.record.attempts
    prompt.stub, prompt.generated = "s", prompt.arrived
    held = story.call("b", "a", fate="in_doubt", stub="s")
    pause = story.checkpoint(unconfirmed=["b"] * named)
    held.generated = held.arrived
    held.arrived = held.ended = pause.released + 0.5
    verdict = exact.check(History(story.record))
    assert verdict.violations["missing"]
    assert ("names the call as unconfirmed" in str(verdict)) == named


@pytest.mark.parametrize("proof", ["quote", "ack"])
def test_a_proven_reply_is_not_unconfirmed(story, proof):
    read_and_reset(story)
    story.call("c", "b") if proof == "quote" else story.tell("ack", "b")
    story.checkpoint(unconfirmed=["b"])
    assert {"wrongly unconfirmed", "taken but not delivered"} <= story.violations()


@pytest.mark.parametrize(("left", "violations"), [("silent", set()), (None, {"wrongly unconfirmed"})])
def test_a_call_that_reached_no_socket_is_unconfirmed_only_if_a_client_went(story, left, violations):
    story.ask("b", "a", left=left)
    story.checkpoint(unconfirmed=["unknown"])
    assert story.violations() == violations


@pytest.mark.parametrize(("on_doubt", "violations"), [("keep", set()), ("refuse", {"wrongly unconfirmed"})])
def test_a_lost_workers_doubt_is_committed_only_if_the_trainer_keeps_it(story, on_doubt, violations):
    story.ask("b", "a", error="Connection reset by peer")
    story.fault()
    story.checkpoint(unconfirmed=["unknown"], on_doubt=on_doubt)
    assert story.violations() == violations


@pytest.mark.parametrize(("worker", "violations"), [("w", set()), ("spared", {"taken but not delivered"})])
def test_a_side_call_with_no_ack_may_be_abandoned_only_if_its_own_worker_was_lost(story, worker, violations):
    story.call("side", "a", fate="abandoned").worker = worker
    story.fault()
    story.tell("finish", "a")
    assert story.violations() == violations


@pytest.mark.parametrize(
    ("lost", "fault", "retried_s", "excused"),
    [
        ("w", (0, 99), 8, True),
        ("spared", (0, 99), 8, False),
        ("w", (-2, -1), 8, False),
        ("w", (9, 99), 8, False),
        ("w", (0, 99), 21, False),
    ],
)
def test_a_roll_commits_a_released_replys_doubt_only_if_a_retry_ended_it(
    story, lost, fault, retried_s, excused
):
    held = story.ask("b", "a", left="timeout")
    roll = story.checkpoint(unconfirmed=["b"], rolling=True)
    cut, roll.released, roll.ended = roll.released, roll.released + 19, roll.released + 20
    story.record.holds.append(
        Hold("c", ROLLOUT, cut - 1, cut - 0.9, "held", cut, ended=cut + 0.1, outcome="cut")
    )
    story.record.faults.append(Fault("cut off", cut + fault[0], cut + fault[1], frozen=[lost]))
    retry = story.call("b", "a", retry=1)
    held.gave_up = held.ended = retry.sent = cut + retried_s
    retry.arrived = retry.ended = retry.sent + 1
    assert ("wrongly unconfirmed" not in story.violations()) == excused


@pytest.mark.parametrize("adopted", [False, True])
@pytest.mark.parametrize(
    ("before_s", "after_s", "held", "late"),
    [
        (20, 9, False, False),
        (22, 9, False, True),
        (22, 10, True, False),
        (31, 1, True, True),
        (1, 32, True, True),
    ],
)
def test_the_waits_before_and_after_the_model_add_up_unless_the_reply_was_held(
    story, before_s, after_s, held, late, adopted
):
    (prompt,) = story.record.attempts
    prompt.stub, prompt.generated = "s", prompt.arrived
    first = story.ask("b", "a", left="timeout") if adopted else None
    answered = story.call("b", "a", stub="s", retry=int(adopted))
    answered.generated = (first or answered).sent + before_s + answered.latency_s
    answered.arrived = answered.ended = answered.generated + after_s
    if first:
        first.gave_up = first.ended = answered.sent = answered.arrived
    if held:
        story.checkpoint(
            state="aborted", prepared=None, began=answered.generated, ended=answered.generated + 0.5
        )
    assert ("waited too long" in story.violations()) == late


@pytest.mark.parametrize(
    ("before_s", "after_s", "rows", "late"),
    [(25, 12, 1, True), (31, 1, 1, True), (1, 31, 1, True), (25, 12, 0, True), (25, 4, 1, False)],
)
def test_its_workers_own_times_do_not_split_the_wait_of_a_call_that_failed(
    story, before_s, after_s, rows, late
):
    failed = story.ask("b", "a", status=503, error="503 ledger_unavailable")
    failed.arrived = failed.ended = failed.sent + before_s + failed.latency_s + after_s
    for id in "bc"[:rows]:
        story.rows[id] = row = Row(id, ROLLOUT, "abandoned", Link("verified", "a"))
        row.arrived_at, row.started_at = failed.sent, failed.sent + before_s
    assert ("waited too long" in story.violations()) == late


def test_the_row_of_a_request_beside_it_splits_no_wait(story):
    failed, beside = (story.ask(name, "a", status=503, error="503 ledger_unavailable") for name in "bc")
    failed.arrived = failed.ended = failed.sent + 37
    beside.sent, beside.arrived, beside.ended = failed.sent + 20, failed.sent + 26, failed.sent + 26
    story.rows["c"] = row = Row("c", ROLLOUT, "abandoned", Link("verified", "a"))
    row.arrived_at, row.started_at = beside.sent, beside.sent + 5
    assert "waited too long" in story.violations()


@pytest.mark.parametrize(
    ("before_s", "after_s", "late"), [(45, 9, False), (47, 9, True), (56, 0, True), (25, 31, True)]
)
def test_a_frozen_worker_excuses_only_the_time_until_it_woke(story, before_s, after_s, late):
    (prompt,) = story.record.attempts
    prompt.stub, prompt.generated = "s", prompt.arrived
    call = story.call("b", "a", stub="s")
    call.generated = call.sent + before_s + call.latency_s
    call.arrived = call.ended = call.generated + after_s
    story.record.faults.append(Fault("freeze", call.sent, call.sent + 25, frozen=[call.worker]))
    assert ("waited too long" in story.violations()) == late


def test_a_doubt_that_is_kept_is_named(story):
    story.ask("b", "a", error="Connection reset by peer")
    story.fault()
    story.checkpoint(on_doubt="keep", doubted=[ROLLOUT])
    assert story.violations() == {"missing"}


@pytest.mark.parametrize(
    ("fault", "on_doubt", "wrong"), [(True, "refuse", False), (False, "refuse", True), (True, "keep", True)]
)
def test_only_a_lost_workers_doubt_refuses_a_checkpoint(story, fault, on_doubt, wrong):
    if fault:
        story.fault()
    story.checkpoint(state="refused", reason="in_doubt", on_doubt=on_doubt)
    assert story.violations() == ({"refused for a doubt"} if wrong else set())


def test_the_unconfirmed_calls_are_counted_and_never_change(story):
    read_and_reset(story)
    story.checkpoint(unconfirmed=["b"])
    [first] = story.record.registers
    story.record.registers.append(replace(first, unconfirmed={}))
    assert story.violations() == {"changed", "miscounted"}


def test_a_quote_after_a_restore_confirms_a_call(story):
    story.rows["b"] = restored_unconfirmed(story)
    story.rows["b"].fate = "delivered"
    story.call("c", "b")
    story.checkpoint("later")
    assert not story.violations()


def test_an_unconfirmed_call_does_not_return_without_evidence(story):
    story.rows["b"] = restored_unconfirmed(story)
    story.rows["b"].fate = "delivered"
    assert story.violations() == {"phantom", "reappeared"}


@pytest.mark.parametrize(("marked", "violations"), [(True, set()), (False, {"phantom", "reappeared"})])
def test_a_lost_clusters_client_confirms_an_earlier_reply_only_by_its_mark(story, marked, violations):
    story.call("b", "a", fate="abandoned", reset=True, marked=marked)
    story.checkpoint(unconfirmed=["b"])
    story.call("lost", "b")
    confirmed = story.rows["b"]
    confirmed.fate = "delivered"
    story.restore("a")
    story.record.restores[-1].new_cluster = True
    story.call("stale", "lost", role="stale")
    story.rows["b"], story.rows["stale"].parent = confirmed, Link("unresolved", reason="no_match")
    assert story.violations() == violations


@pytest.mark.parametrize("miss", [None, "unmarked", "same cluster", "too late", "other branch"])
def test_a_replay_is_owed_unless_a_lost_clusters_client_first_showed_the_replys_mark(story, miss):
    story.call("b", "a", marked=miss != "unmarked")
    story.checkpoint()
    story.call("lost", "a" if miss == "other branch" else "b")
    story.restore("a", "b")
    story.record.restores[-1].new_cluster = miss != "same cluster"
    if miss != "too late":
        story.call("stale", "lost", role="stale")
    request = next(each.request for each in story.record.attempts if each.call == "b")
    story.call("again", "a")
    story.record.attempts[-1].request = request
    if miss == "too late":
        story.call("stale", "lost", role="stale")
    assert ("not replayed" in story.violations()) == bool(miss)


def test_an_unconfirmed_call_is_not_replayed(story):
    restored_unconfirmed(story)
    story.call("b", "a")
    assert "reappeared" in story.violations()


@pytest.mark.parametrize(("asked_again", "violations"), [(False, {"wrongly turned away"}), (True, set())])
def test_an_agent_goes_on_from_an_unconfirmed_call_unless_it_asked_again(story, asked_again, violations):
    restored_unconfirmed(story)
    if asked_again:
        story.call("lookalike", "a", request="b")
    story.ask("c", "b", status=410, error="410 discarded_history")
    assert story.violations() == violations


def test_an_ack_of_an_unconfirmed_call_is_accepted(story):
    restored_unconfirmed(story)
    story.tell("ack", "b", status=404)
    assert story.violations() == {"ack refused"}


@pytest.mark.parametrize(
    ("abandoned", "unconfirmed", "violations"),
    [(False, ["b"], set()), (False, [], {"missing"}), (True, [], set())],
)
def test_an_unconfirmed_call_lasts_through_later_checkpoints(story, abandoned, unconfirmed, violations):
    restored_unconfirmed(story)
    if abandoned:
        story.tell("abandon")
    story.checkpoint("later", unconfirmed=unconfirmed)
    assert story.violations() == violations


@pytest.mark.parametrize(
    ("listed", "violations"),
    [({ROLLOUT: None}, set()), ({}, {"rollout not listed"}), ({ROLLOUT: "a"}, {"rollout wrongly listed"})],
)
def test_a_rollout_whose_first_call_is_carried_is_listed(listed, violations):
    story = Story()
    carried = story.call("a", fate="open")
    story.checkpoint(listed=listed).counts["carried"] = 1
    carried.latency_s, carried.arrived, story.rows["a"].fate = 15, carried.sent + 15, "delivered"
    assert story.violations() == violations


def test_a_rollout_with_rows_is_listed_with_one_of_them(story):
    story.checkpoint(listed={ROLLOUT: None})
    assert story.violations() == {"rollout wrongly listed"}


def test_an_ended_rollout_is_not_listed(story):
    story.tell("finish", "a")
    story.checkpoint()
    assert story.violations() == {"rollout wrongly listed"}


@pytest.mark.parametrize(
    ("listed", "ended", "violations"),
    [
        ({}, "cancelled", set()),
        (None, "cancelled", {"rollout wrongly listed"}),
        ({}, None, {"not cancelled"}),
    ],
)
def test_a_rollout_with_no_snapshot_is_not_resumed(story, listed, ended, violations):
    story.checkpoint(without=[ROLLOUT], listed=listed)
    story.restore(ended=ended)
    assert story.violations() == violations


@pytest.mark.parametrize(("status", "violations"), [(410, set()), (200, {"stale ending obeyed"})])
def test_an_ending_from_before_a_restore_is_turned_away(story, status, violations):
    story.checkpoint()
    story.restore("a")
    story.tell("cancel", status=status)
    story.record.words[-1].timeline = 1
    assert story.violations() == violations


def test_a_restore_undoes_a_later_ending(story):
    story.checkpoint()
    story.tell("cancel")
    story.restore(ended="cancelled")
    assert story.violations() == {"restored wrongly"}


@pytest.mark.parametrize(
    ("keyed", "error", "violations"),
    [
        (False, "503 call_replaced", set()),
        (False, "410 call_abandoned", {"wrongly turned away"}),
        (True, "410 call_abandoned", set()),
    ],
)
def test_a_try_with_no_key_that_is_replaced_may_try_again(story, keyed, error, violations):
    first = story.ask("b", "a", keyed=keyed, left="retry", status=int(error[:3]), error=error)
    first.ended = story.call("b", "a", keyed=keyed, retry=1).ended
    assert story.violations() == violations


@pytest.mark.parametrize(
    ("second", "violations"),
    [
        ({"call": "two"}, set()),
        ({"call": "one"}, {"parallel samples mixed up"}),
        ({"status": 410, "error": "410 call_abandoned"}, {"wrongly turned away"}),
        (
            {"status": 503, "error": "503 call_replaced"},
            {"parallel samples mixed up", "displaced by no retry"},
        ),
    ],
)
def test_parallel_retries_with_equal_counts_each_get_a_reply(story, second, violations):
    lane = {"request": "q", "parent": "a", "role": "parallel", "retry": 1}
    story.call("one", **lane)
    (story.call if "call" in second else story.ask)(**lane, **second)
    assert story.violations() == violations


@pytest.mark.parametrize("late_s", [0.5, 5])
def test_a_first_try_is_never_served_after_its_retry(story, late_s):
    first = story.ask("q", "a", left="retry", status=200, call="first", reply="first")
    retry = story.call("retry", "a", request="q", retry=1)
    first.gave_up, first.arrived = retry.sent, retry.sent + late_s + first.latency_s
    story.rows["first"] = replace(story.rows["retry"], id="first")
    assert story.violations() == {"sent after it was called off"}


@pytest.mark.parametrize(
    ("after_s", "sent_s", "answered_s", "others_late_s", "wrong"),
    [
        pytest.param(5, 0, 0.1, 0, True, id="long after the answer"),
        pytest.param(1.5, 0, 1.4, 0, False, id="a cancel that takes a moment"),
        pytest.param(5, 0, 4.9, 0, True, id="a slow cancel among quick calls"),
        pytest.param(5, 0, None, 0, True, id="an unanswered cancel among quick calls"),
        pytest.param(5, 0, 4.9, 2.5, False, id="a slow cancel among slow calls"),
        pytest.param(5, 4.8, 4.9, 0, False, id="a cancel that waited for its acks"),
        pytest.param(20, None, None, 0, True, id="acks that never end"),
    ],
)
def test_a_slow_cancel_is_excused_only_as_far_as_calls_were_slow(
    story, after_s, sent_s, answered_s, others_late_s, wrong
):
    story.call("other").sent -= others_late_s
    late = story.call("b", "a", read=False, left="cancel", cancel_sent_s=sent_s, cancel_s=answered_s)
    late.sent = late.gave_up = late.sent - 9
    late.arrived = late.gave_up + after_s
    assert story.violations() == ({"sent after it was called off"} if wrong else set())


@pytest.mark.parametrize("arrived", [False, True])
@pytest.mark.parametrize(("asked", "wrong"), [("q", False), ("another", True)])
def test_an_unconfirmed_call_makes_a_link_ambiguous_only_if_it_is_a_lookalike(story, arrived, asked, wrong):
    story.call("b", "a", request="q")
    if arrived:
        story.call("x", "a", request=asked, reply="b", reset=True, fate="abandoned")
    else:
        story.ask(asked, "a", left="silent")
    story.checkpoint(unconfirmed=["x"])
    story.restore("b")
    story.call("c", "b")
    story.rows["c"].parent = Link("unresolved", reason="ambiguous")
    assert ("broken link" in story.violations()) == wrong


@pytest.mark.parametrize(
    ("role", "ended", "wrong"), [("stale", True, False), ("stale", False, True), ("next", True, True)]
)
def test_only_an_ending_disowns_a_reply_that_an_old_agent_read_and_reset(story, role, ended, wrong):
    story.call("x", "a", role=role, reset=True, fate="abandoned")
    if ended:
        story.tell("finish", "a")
    story.checkpoint()
    assert ("missing" in story.violations()) == wrong


def test_a_client_may_be_cancelled_long_after_its_reply_came(story):
    call = story.call("b", "a", read=False, left="cancel")
    call.gave_up = call.ended = call.arrived + 15
    assert story.violations() == set()


def test_a_checker_that_crashes_fails_the_run_and_hides_no_other_verdict(story, monkeypatch):
    monkeypatch.setattr(exact, "check", lambda _: max(()))
    story.call("b", "a", fate="abandoned")
    assert story.violations() == {"its checker crashed", "taken but not delivered"}


@pytest.mark.parametrize(
    ("left_s", "commit_s", "excused"),
    [(0.002, 5, True), (1.5, 5, False), (0.5, 0.4, False), (None, 5, False)],
)
def test_a_reset_may_meet_a_reply_that_leaves_just_after_its_release_answered(left_s, commit_s, excused):
    story = Story()
    story.call("a")
    asked, roll = story.ask("b", "a"), story.checkpoint(unconfirmed=["b"], rolling=True)
    answered = roll.began + 3
    times = {"answered": roll.began + 2, "released": answered - 0.01, "ended": answered}
    story.record.holds.append(Hold(roll.name, ROLLOUT, roll.began + 1, state="held", outcome="cut", **times))
    roll.released, roll.ended = answered + 0.1, answered + commit_s
    asked.ended = answered + (left_s or 10)
    if left_s:
        asked.left, asked.gave_up = "reset", asked.ended
    assert ("wrongly unconfirmed" not in story.violations()) == excused
