"""Each checker must fail when its promise is broken. These break them by doctoring a real run's record."""

import shutil

import pytest
from msgspec.structs import replace

from rollbook.drill import record as records
from rollbook.drill.checks import History, durable
from rollbook.drill.record import Doubt, End, Fault, Link, Record, Strike
from rollbook.drill.recovery import Recovery
from rollbook.drill.report import Report

LIES = []


def lie(promise, violation):
    def register(doctor):
        LIES.append(pytest.param(doctor, promise, violation, id=doctor.__name__))

    return register


class Run:
    """A record, with names for its parts."""

    def __init__(self, record):
        self.record, self.history = record, History(record)
        self.pause, self.refused = record.pauses
        self.rows = self.history.checkpoints[self.pause.name]
        self.taken = [
            each
            for each in record.attempts
            if each.taken and len(self.history.tries[each.timeline, each.request]) == 1
        ]

    def attempt(self, wanted):
        return next(filter(wanted, self.taken))

    def of_kind(self, kind):
        return self.attempt(
            lambda each: each.timeline == 1 and each.call in self.rows and self.rows[each.call].kind == kind
        )

    def after_the_pause(self):
        return self.attempt(lambda each: each.timeline == 1 and each.sent > self.pause.ended)

    def listing(self, of, timeline):
        return next(each for each in self.history.listings(of) if each.timeline == timeline)

    def row(self, attempt):
        return self.history.audit(attempt.timeline)[attempt.call]

    def add_to_checkpoint(self, row, kind):
        self.pause.counts[kind] += 1
        for listing in self.history.listings("checkpoint"):
            listing.rows.append(replace(row, kind=kind, fate="delivered"))

    def drop_from_checkpoint(self, call):
        self.pause.counts[self.rows[call].kind] -= 1
        for listing in self.history.listings("checkpoint"):
            listing.rows = [row for row in listing.rows if row.id != call]

    def leave_out(self, *, sent_s, finished_s):
        """Drop a held call, sent and finished that long before the reopening. None: it does not say."""
        attempt, released = self.of_kind("held"), self.pause.released
        attempt.sent, attempt.latency_s = released - sent_s, 1
        if finished_s is None:
            attempt.stub = None
        else:
            self.finish(attempt, before_s=finished_s)
            attempt.arrived = max(attempt.arrived, released - finished_s + 0.1)
        self.drop_from_checkpoint(attempt.call)
        self.pause.counts["carried"] += 1
        return attempt

    def finish(self, attempt, before_s):
        """Have its reply say that the stub finished it that long before the reopening."""
        attempt.generated += self.pause.released - before_s - self.history.generated(attempt)

    def take_in(self, attempt, before_s):
        """Have its row say that its worker had the reply that long before the reopening."""
        began = self.history.generated(attempt) - attempt.latency_s - attempt.stub_late_s
        self.row(attempt).generated_s = self.pause.released - before_s - began

    def another_held(self, than):
        held = {call for call, row in self.rows.items() if row.kind == "held"}
        return self.attempt(lambda each: each is not than and each.timeline == 1 and each.call in held)

    def depart_behind_a_proxy(self, attempt, **changes):
        """Add a client that made the same request and left, unknown to the cluster."""
        self.record.start.settings["proxy"] = {"program": "nginx", "hides": True}
        gone = replace(attempt, call=None, stub=None, taken=False, status=None, left="close", latency_s=0)
        self.record.attempts.append(replace(gone, **changes))

    def unseen_behind_a_proxy(self, attempt, **changes):
        """Add such a client and give its row, in a rollout where no real client that left excuses it."""
        self.depart_behind_a_proxy(attempt, rollout="alone", request="another", **changes)
        return replace(self.row(attempt), id="unseen", rollout="alone")

    def add_stale_try(self, retry, /, *, listed_first=False, at_the_model_s=1, **changes):
        """Before `retry`, add a request that was given up and yet got a call of its own."""
        self.record.faults.clear()
        retry.retry, times = 2, {"sent": retry.sent - 0.01, "gave_up": retry.sent}
        arrived = retry.sent + at_the_model_s + retry.latency_s
        stale = replace(retry, call="unseen", stub=None, taken=False, left="retry", arrived=arrived, **times)
        self.record.attempts.append(replace(stale, **{"retry": 0, "keyed": False} | changes))
        self.record.attempts.sort(key=lambda each: each.sent)
        row, rows = replace(self.row(retry), id="unseen"), self.listing("audit", retry.timeline).rows
        rows.insert(0 if listed_first else len(rows), row)

    def replayed(self):
        held = {call for call, row in self.rows.items() if row.kind == "held"}
        return self.attempt(lambda each: each.timeline == 2 and each.call in held and each.role == "next")

    def turn_away(self, error, status=410):
        failed = replace(
            self.after_the_pause(), call=None, stub=None, taken=False, status=status, error=error
        )
        self.record.attempts.append(failed)
        return failed

    def violations(self):
        return {kind for verdict in Report.of(self.record).verdicts for kind in verdict.violations}


@lie("Exact", "phantom")
def keeps_an_abandoned_call(run):
    rows = run.listing("audit", 1).rows
    gone = next(row for row in rows if row.fate == "abandoned" and row.id not in run.history.first_receipt)
    run.add_to_checkpoint(gone, "held")


@lie("Exact", "phantom")
def calls_an_abandoned_call_delivered(run):
    rows = run.listing("audit", 1).rows
    next(row for row in rows if row.id not in run.history.first_receipt).fate = "delivered"


@lie("Exact", "missing")
def drops_a_delivered_call(run):
    run.drop_from_checkpoint(run.of_kind("delivered").call)


@lie("Exact", "missing")
def drops_a_held_call_whose_client_stayed(run):
    run.leave_out(sent_s=61, finished_s=60)  # Whatever the delays on this machine, it was ready in time.


@lie("Exact", "missing")
def takes_a_call_that_the_model_had_before_the_prepare_for_one_generated_ahead(run):
    run.pause.ahead = True
    run.leave_out(sent_s=61, finished_s=60)


@lie("Exact", "late")
def holds_a_call_that_was_generated_ahead(run):
    run.pause.ahead = True
    run.of_kind("held").sent = (run.pause.prepared + run.pause.released) / 2


@lie("Exact", "missing")
def drops_a_held_call_whose_reply_has_no_time(run):
    run.leave_out(sent_s=61, finished_s=None)


@lie("Exact", "missing")
def drops_a_held_call_of_a_stub_whose_clock_is_ahead(run):
    run.leave_out(sent_s=61, finished_s=60)
    for attempt in run.record.attempts:
        attempt.generated += 3600


@lie("Exact", "missing")
def drops_a_held_call_while_the_stub_is_slow_for_others(run):
    held = run.leave_out(sent_s=61, finished_s=60)
    run.attempt(lambda each: each is not held and each.sent > run.pause.ended).latency_s = -100


@lie("Exact", "missing")
def drops_a_held_call_while_another_worker_is_frozen(run):
    run.leave_out(sent_s=61, finished_s=60)
    run.record.faults.append(Fault("frozen", run.pause.began - 70, run.pause.ended, frozen=["another"]))


@lie("Exact", "missing")
def drops_a_call_sent_in_time_during_a_fault_that_takes_no_worker(run):
    run.leave_out(sent_s=61, finished_s=-1.1)
    run.record.faults.append(Fault("flipped a bit", run.pause.began - 1, run.pause.ended))


@lie("Exact", "missing")
def drops_a_call_that_its_worker_had_just_in_time(run):
    run.take_in(run.leave_out(sent_s=1.6, finished_s=0.5), before_s=0.2)


@lie("Exact", "missing")
def leaves_every_reply_unread_until_the_reopening(run):
    run.take_in(run.leave_out(sent_s=61, finished_s=60), before_s=-0.1)


@lie("Exact", "missing")
def reads_one_late_reply_and_then_none_until_the_reopening(run):
    run.take_in(unread := run.leave_out(sent_s=61, finished_s=60), before_s=-0.1)
    run.finish(other := run.another_held(than=unread), before_s=130)
    run.take_in(other, before_s=59.9)
    other.worker = unread.worker


@lie("Exact", "missing")
def keeps_a_call_from_the_model_long_after_a_fault(run):
    sent = run.leave_out(sent_s=61, finished_s=-1.1).sent
    run.record.faults.append(Fault("killed", sent, sent + 1, killed=["another"]))


@lie("Exact", "missing")
def keeps_an_early_call_from_the_model_until_the_reopening(run):
    run.leave_out(sent_s=61, finished_s=-1.1)


@lie("Exact", "phantom")
def keeps_a_call_made_after_the_close_behind_a_proxy(run):
    row = run.unseen_behind_a_proxy(run.of_kind("held"), sent=run.pause.prepared + 0.001)
    run.add_to_checkpoint(row, "held")


@lie("Exact", "phantom")
def delivers_a_call_whose_client_got_an_error_behind_a_proxy(run):
    run.listing("audit", 1).rows.append(run.unseen_behind_a_proxy(run.after_the_pause(), status=503))


@lie("Exact", "late")
def keeps_a_late_retry_in_place_of_the_call_that_a_proxy_took(run):
    retry = run.after_the_pause()
    run.depart_behind_a_proxy(retry, sent=run.pause.began - 1)
    run.add_to_checkpoint(run.row(retry), "held")


@lie("Exact", "late")
def keeps_a_call_made_after_the_close(run):
    queued = run.attempt(lambda each: run.pause.prepared < each.sent < run.pause.released)
    queued.arrived = run.pause.ended
    run.add_to_checkpoint(run.row(queued), "held")


@lie("Exact", "late")
def keeps_a_carried_call(run):
    run.of_kind("held").arrived = run.pause.ended + 1


@lie("Exact", "reply during a pause")
def replies_during_a_pause(run):
    run.of_kind("held").arrived = run.pause.prepared + 0.001


@lie("Exact", "changed")
def changes_a_committed_checkpoint(run):
    _, second = run.history.listings("checkpoint")
    second.rows[0].fate = "abandoned"


@lie("Exact", "miscounted")
def miscounts(run):
    run.pause.counts["held"] += 1


@lie("Exact", "sent after it was called off")
def ignores_a_cancel(run):
    run.record.faults.clear()
    held = run.of_kind("held")
    held.left, held.taken, held.gave_up = "cancel", False, held.arrived - 60


@lie("Exact", "sent after it was called off")
def answers_a_cancel_only_after_the_hold(run):
    run.record.faults.clear()
    held = run.of_kind("held")
    held.left, held.taken, held.gave_up, held.cancel_s = "cancel", False, held.arrived - 60, None


@lie("Exact", "sent after it was called off")
def ignores_a_retry(run):
    run.add_stale_try(run.after_the_pause(), listed_first=True)


@lie("Exact", "sent after it was called off")
def ignores_a_retry_and_lists_the_first_try_last(run):
    run.add_stale_try(run.after_the_pause(), at_the_model_s=-0.005)


@lie("Exact", "sent after it was called off")
def ignores_a_retry_whose_client_then_leaves(run):
    retry = run.after_the_pause()
    run.add_stale_try(retry, at_the_model_s=60, upload_s=0)
    retry.call, retry.taken, retry.stub, retry.left, retry.gave_up = (
        None,
        False,
        None,
        "close",
        retry.sent + 50,
    )


@lie("Exact", "sent after it was called off")
def serves_a_try_long_after_its_retry_and_then_replays_that(run):
    retry = run.after_the_pause()
    run.add_stale_try(retry, at_the_model_s=60, upload_s=0, call=retry.call)
    retry.arrived += 70


@lie("Exact", "sent after it was called off")
def serves_an_overtaken_try_with_a_key(run):
    run.add_stale_try(run.after_the_pause(), keyed=True)


@lie("Exact", "sent after it was called off")
def serves_an_overtaken_retry(run):
    run.add_stale_try(run.replayed(), retry=1)


@lie("Continuous", "not replayed")
def gives_an_overtaken_try_with_a_key_a_row_beside_the_held_one(run):
    run.add_stale_try(run.replayed(), keyed=True, left="close")


@lie("Continuous", "not replayed")
def gives_an_overtaken_retry_a_row_beside_the_held_one(run):
    run.add_stale_try(run.replayed(), retry=1, left="close")


@lie("Exact", "sent after it was called off")
def serves_an_overtaken_try_with_a_key_among_three(run):
    retry = run.after_the_pause()
    run.add_stale_try(retry, keyed=True, at_the_model_s=0.01)
    run.record.attempts.append(replace(retry, call=None, stub=None, taken=False, left="close", retry=1))


@lie("Continuous", "not replayed")
def replays_a_held_reply_only_to_the_second_try(run):
    run.add_stale_try(run.replayed(), at_the_model_s=-0.005)


@lie("Continuous", "not replayed")
def gives_a_waiting_client_another_call_and_its_repeat_the_held_one(run):
    run.add_stale_try(run.replayed(), left=None, taken=True)


@lie("Continuous", "wrongly turned away")
def abandons_a_call_whose_client_waits(run):
    failed = run.turn_away("410 call_abandoned")
    run.record.doubts = [Doubt(failed.rollout, "long settled", 0, failed.sent - 1, "abandon")]


@lie("Continuous", "wrongly turned away")
def ends_a_live_rollout_in_mid_stream(run):
    run.turn_away("stream rollout_ended", status=200)


@lie("Continuous", "wrongly turned away")
def ends_a_timeline_before_its_restore(run):
    run.turn_away("410 timeline_ended")


@lie("Durable", "lost")
def loses_a_reply(run):
    run.listing("audit", 1).rows.remove(run.row(run.after_the_pause()))


@lie("Durable", "lost")
def loses_a_reply_that_races_a_restore(run):
    attempt, [restore] = run.after_the_pause(), run.record.restores
    run.listing("audit", 1).rows.remove(run.row(attempt))
    attempt.arrived = restore.ended


@lie("Durable", "taken but not delivered")
def replies_in_a_timeline_long_after_its_restore(run):
    run.record.faults.clear()
    attempt, [restore] = run.after_the_pause(), run.record.restores
    run.row(attempt).fate, attempt.arrived = "open", restore.ended + 60


@lie("Durable", "taken but not delivered")
def abandons_a_reply_that_was_taken(run):
    run.row(run.after_the_pause()).fate = "abandoned"


@lie("Durable", "altered reply")
def records_another_reply(run):
    run.row(run.after_the_pause()).reply = records.digest("something else")


def misstate(row, **fields):
    row.effort = replace(row.effort, **fields)


@lie("Durable", "wrong times")
def generates_for_longer_than_its_client_waited(run):
    attempt = run.after_the_pause()
    misstate(run.row(attempt), generated_s=attempt.arrived - attempt.sent + 1)


@lie("Durable", "wrong server, usage or failure")
def miscounts_tokens(run):
    misstate(next(row for row in run.listing("tokens", 1).rows if row.lengths), usage=(1, 1))


@lie("Durable", "altered times or usage")
def dates_a_call_anew_in_a_restore(run):
    misstate(run.listing("restore", 2).rows[0], arrived_at=run.record.restores[0].ended)


def audited_without_replies(run):
    """Returns the sample of rollouts that is read with them."""
    audit = run.listing("audit", 1)
    run.record.listings.append(sample := replace(audit, of="replies"))
    audit.bare, audit.rows = True, [replace(row, reply="") for row in audit.rows]
    return sample


@lie("Durable", "unreadable")
def lists_no_reply_beside_a_bare_audit(run):
    audited_without_replies(run).rows.clear()


@lie("Durable", "lost")
def omits_a_reply_beside_a_bare_audit(run):
    sample, call = audited_without_replies(run), run.attempt(lambda each: each.parent).call
    sample.rows = [row for row in sample.rows if row.id != call]


@lie("Durable", "altered tokens")
def records_other_tokens(run):
    for row in run.listing("tokens", 1).rows:
        row.tokens = records.tokens_digest([1], [2], [0.0])


@lie("Continuous", "broken link")
def cannot_link_after_a_restore(run):
    for row in run.listing("audit", 2).rows:
        if row.parent.id in run.rows and row.id not in run.rows:
            row.parent = Link("unresolved", None, "no_match")


@lie("Continuous", "not replayed")
def generates_a_held_reply_again(run):
    for attempt in run.history.attempts[2]:
        if attempt.call in run.rows:
            attempt.call += "-again"


@lie("Continuous", "reappeared")
def lists_a_discarded_call(run):
    run.listing("audit", 2).rows.append(run.row(run.after_the_pause()))


@lie("Continuous", "restored wrongly")
def restores_too_little(run):
    run.listing("restore", 2).rows.pop()


@lie("Continuous", "discarded history served")
def serves_a_stale_client(run):
    run.attempt(lambda each: each.timeline == 2 and each.call not in run.rows).role = "stale"


def stale_in_a_new_cluster(run, link):
    run.record.restores[0].new_cluster = True
    stale = run.attempt(lambda each: each.timeline == 2 and each.parent and each.call not in run.rows)
    stale.role, run.row(stale).parent = "stale", link or run.row(stale).parent
    return stale


@lie("Continuous", "discarded history linked")
def links_a_lost_clusters_client(run):
    stale_in_a_new_cluster(run, None)


@lie("Continuous", "discarded history linked")
def finds_candidates_for_a_lost_clusters_client(run):
    stale_in_a_new_cluster(run, Link("unresolved", reason="ambiguous"))


@lie("Continuous", "stale client's call replayed")
def replays_a_lost_clusters_call_to_a_restored_client(run):
    stale = stale_in_a_new_cluster(run, Link("unresolved", reason="no_match"))
    run.record.attempts.append(replace(stale, role=run.taken[0].role))


@lie("Continuous", "stale client's call replayed")
def replays_a_stale_call_that_the_checkpoint_holds(run):
    run.history.first_receipt[run.of_kind("held").call].role = "stale"


@lie("Never wrong", "wrong parent")
def links_to_the_grandparent(run):
    rows = run.history.audit(1)
    row = next(row for row in rows.values() if row.parent.id and rows[row.parent.id].parent.id)
    row.parent = rows[row.parent.id].parent


@lie("Never wrong", "wrong parent")
def calls_a_continuation_a_root(run):
    run.row(run.attempt(lambda each: each.parent)).parent = Link("root")


@lie("Never wrong", "too few verified")
def gives_up_on_one_link_in_twenty(run):
    for attempt in [each for each in run.taken if run.history.is_plain(each)][::20]:
        run.row(attempt).parent = Link("unresolved", None, "no_match")


@lie("Refused, not guessed", "guessed")
def commits_without_a_worker(run):
    run.refused.state, run.refused.expect = "committed", "any"


@lie("Refused, not guessed", "two outcomes")
def lists_a_refused_checkpoint_as_committed(run):
    run.record.catalogues[0].states[run.refused.name] = "committed"


@lie("Refused, not guessed", "unexpected outcome")
def refuses_for_no_cause(run):
    run.refused.expect = "committed"


@lie("Refused, not guessed", "slow to reopen")
def stays_closed_after_a_refusal(run):
    for attempt in run.history.attempts[2]:
        attempt.arrived += 6 * (attempt.arrived > run.refused.prepared)


@lie("Refused, not guessed", "waited too long")
def keeps_a_call_waiting(run):
    run.taken[-1].arrived += 31


@lie("Refused, not guessed", "waited too long")
def keeps_a_call_waiting_long_after_a_short_freeze(run):
    attempt = run.taken[-1]
    attempt.arrived = attempt.ended = attempt.arrived + 40
    run.record.faults.append(Fault("frozen", attempt.sent, attempt.sent + 1, frozen=[attempt.worker]))


def never_answer(run, *, others_served_at):
    served, start = run.taken[-1], run.record.end.at + 100
    hung = replace(served, sent=start, ended=start + 40, status=None, call=None, stub=None, taken=False)
    others = [replace(served, sent=start + at - 1, arrived=start + at) for at in others_served_at]
    run.record.attempts += [hung, *others]


@lie("Refused, not guessed", "waited too long")
def never_answers_one_call_while_it_serves_others(run):
    never_answer(run, others_served_at=range(40))


@lie("Refused, not guessed", "waited too long")
def answers_nobody_though_no_fault_was_seen(run):
    never_answer(run, others_served_at=())


def test_a_call_that_a_slow_stub_had_not_finished_is_not_missing(real_run):
    run = Run(records.load(real_run))
    run.leave_out(sent_s=20, finished_s=-0.5)
    assert "missing" not in run.violations()


def test_a_call_that_finished_while_its_worker_was_frozen_is_not_missing(real_run):
    run = Run(records.load(real_run))
    attempt = run.leave_out(sent_s=61, finished_s=60)
    run.record.faults.append(Fault("frozen", attempt.sent, run.pause.released, frozen=[attempt.worker]))
    assert "missing" not in run.violations()


def test_a_proxy_excuses_one_row_for_a_client_that_left(real_run):
    run = Run(records.load(real_run))
    run.add_to_checkpoint(run.unseen_behind_a_proxy(run.of_kind("held"), sent=run.pause.began), "held")
    run.listing("audit", 1).rows.append(run.unseen_behind_a_proxy(run.after_the_pause()))
    assert "phantom" not in run.violations()


@pytest.mark.parametrize(("ended_s", "errors"), [(5, [1, 0]), (15, [1, 0]), (25, [0, 1])])
def test_an_error_elsewhere_counts_in_exactly_one_round(real_run, ended_s, errors):
    real = records.load(real_run)
    failed = replace(real.attempts[0], sent=1, ended=ended_s, error="503", left=None, role="next")
    strikes = [Strike("open", [], 0, at, at + 10) for at in (0, 20)]
    history = History(Record(real.start, attempts=[failed], strikes=strikes))
    assert [sum(Recovery.of(history, each).errors_elsewhere.values()) for each in strikes] == errors


@pytest.mark.parametrize(
    ("ended", "count", "keyed", "errors"),
    [(2, 1, False, 0), (2, 1, True, 1), (2, 0, False, 1), (5, 1, False, 1)],
)
def test_only_an_agent_that_counts_afresh_may_be_overtaken(real_run, ended, count, keyed, errors):
    real = records.load(real_run)
    earlier = replace(
        real.attempts[0], sent=1, ended=ended, error=None, left="close", role="next", retry=count
    )
    late = replace(earlier, sent=3, ended=4, error="503 overtaken", left=None, retry=0, keyed=keyed)
    strike = Strike("open", [], 0, 0, 10)
    history = History(Record(real.start, attempts=[earlier, late], strikes=[strike]))
    assert sum(Recovery.of(history, strike).errors_elsewhere.values()) == errors


@pytest.mark.parametrize("count", [0, 1])
@pytest.mark.parametrize("retry", [Run.after_the_pause, Run.replayed])
def test_a_keyless_try_must_not_be_served_after_its_retry_was_answered(real_run, retry, count):
    run = Run(records.load(real_run))
    run.add_stale_try(retry(run), at_the_model_s=20, retry=count)
    assert "sent after it was called off" in run.violations()
    assert ("not replayed" in run.violations()) == (retry is Run.replayed)


@pytest.mark.parametrize("row_says_unread", [False, True])
@pytest.mark.parametrize("witnessed", [False, True])
def test_a_call_that_was_ready_just_in_time_is_missing_if_its_worker_held_a_later_one(
    real_run, witnessed, row_says_unread
):
    run = Run(records.load(real_run))
    dropped = run.leave_out(sent_s=1.6, finished_s=0.5)
    if row_says_unread:
        run.take_in(dropped, before_s=-0.1)
    later = run.another_held(than=dropped)
    later.stub, later.generated = dropped.stub, dropped.generated + 0.3
    dropped.worker = "alone"
    later.worker = "alone" if witnessed else "another"
    run.record.faults.clear()
    assert ("missing" in run.violations()) == witnessed


@pytest.mark.parametrize("others_late_s", [59.5, 30, 0])
def test_a_reply_may_not_stay_unread_however_late_its_worker_is_with_others(real_run, others_late_s):
    run = Run(records.load(real_run))
    run.take_in(unread := run.leave_out(sent_s=61, finished_s=60), before_s=-0.5)
    run.finish(later := run.another_held(than=unread), before_s=0.5 + others_late_s)
    run.take_in(later, before_s=0.5)
    later.worker = unread.worker
    unread.arrived = min(unread.arrived, run.pause.ended - 0.001)
    assert "missing" in run.violations()


@pytest.mark.parametrize("near_a_fault", [False, True])
@pytest.mark.parametrize(("share", "enough"), [(0.05, True), (0.15, False)])
def test_a_run_must_judge_nine_in_ten_of_a_rules_cases_away_from_faults(
    real_run, share, enough, near_a_fault
):
    run = Run(records.load(real_run))
    taken, restore = [each for each in run.taken if each.timeline == 1], run.record.restores[0]
    for each in taken[: int(share * sum(each.taken for each in run.record.attempts))]:
        each.arrived, each.call, each.stub = restore.began + 0.001, "made after the last reading", None
    run.record.faults = [Fault("flipped a bit", restore.began, restore.began)] * near_a_fault
    run.record.samples.clear()
    verdict = durable.check(History(run.record))
    assert bool(verdict.gaps) == (not enough and not near_a_fault)
    verdict.violations.clear()
    assert verdict.outcome == ("untested" if verdict.gaps else "held")


def test_an_earlier_record_of_outside_faults_has_one_fault_that_covers_it(real_run, tmp_path):
    shutil.copytree(real_run, tmp_path, dirs_exist_ok=True)
    file = tmp_path / records.TRAINER_FILE
    file.write_text(file.read_text().replace('"outside_faults":false', '"outside_faults":true'))
    history = History(records.load(tmp_path))
    assert all(map(history.was_struck, history.record.attempts))


@pytest.mark.parametrize(
    ("own", "lost_s", "back_s", "wrong"),
    [(False, 100, 100, True), (True, 100, 100, False), (False, 20, 100, False), (False, 100, 0, False)],
)
def test_a_worker_that_stays_lost_excuses_others_only_as_it_goes_and_returns(
    real_run, own, lost_s, back_s, wrong
):
    run = Run(records.load(real_run))
    late, released = run.leave_out(sent_s=61, finished_s=-1.1), run.pause.released
    lost = [late.worker if own else "another"]
    run.record.faults = [Fault("did not answer", released - lost_s, released + back_s, frozen=lost)]
    exact = Report.of(run.record).verdicts[0]
    assert ("missing" in exact.violations) == wrong
    assert exact.unjudged["sent in time, but near a fault"] == (not wrong)


@pytest.mark.parametrize(
    ("after_s", "cancel_s", "wrong"),
    [(14, 0.01, True), (14, 13.9, False), (14, None, False), (60, 59.9, True), (60, None, True)],
)
def test_a_cancel_counts_from_its_answer_while_calls_are_slow_too(real_run, after_s, cancel_s, wrong):
    run = Run(records.load(real_run))
    run.record.faults.clear()
    late = run.after_the_pause()
    late.left, late.taken, late.cancel_s = "cancel", False, cancel_s
    late.gave_up, late.arrived = late.arrived, late.arrived + after_s
    run.of_kind("held").arrived = late.arrived
    run.refused.released = None
    assert ("sent after it was called off" in run.violations()) == wrong


def test_a_restore_or_the_trainer_may_turn_a_waiting_client_away(real_run):
    run = Run(records.load(real_run))
    run.turn_away("410 timeline_ended").ended = run.record.restores[0].ended
    failed = run.turn_away("410 call_abandoned")
    run.record.doubts.append(Doubt(failed.rollout, "another", failed.sent, failed.ended, "abandon"))
    assert "wrongly turned away" not in run.violations()


def test_the_real_run_passes(real_run):
    report = Report.of(records.load(real_run))
    assert report.passed, "\n".join(report.verdict_lines())


@pytest.mark.parametrize(("doctor", "promise", "violation"), LIES)
def test_a_cluster_that(real_run, doctor, promise, violation):
    record = records.load(real_run)
    doctor(Run(record))
    report = Report.of(record)
    assert violation in {each.promise: each for each in report.verdicts}[promise].violations
    assert not report.passed


def test_a_run_that_did_nothing_does_not_pass(real_run):
    start = records.load(real_run).start
    report = Report.of(Record(start, End(start.at)))
    assert [verdict.outcome for verdict in report.verdicts] == ["untested"] * 6
    assert not report.passed


def test_an_interrupted_run_does_not_pass(real_run):
    record = records.load(real_run)
    record.end = None
    assert not Report.of(record).passed


@pytest.mark.parametrize(
    ("timeline", "restarted", "wrong"), [(2, True, False), (2, False, True), (1, True, True)]
)
def test_only_a_worker_that_is_joining_a_later_timeline_may_ask_for_a_retry(
    real_run, timeline, restarted, wrong
):
    run = Run(records.load(real_run))
    failed = run.turn_away("503 timeline_ended", status=503)
    failed.timeline = timeline
    if timeline == 2:  # Long after the run's own kill, which may have turned a real call away.
        failed.sent = failed.ended = max(each.ended for each in run.record.attempts) + 60
    if restarted:
        run.record.faults.append(Fault("killed", failed.sent - 1, failed.sent - 1, killed=[failed.worker]))
    assert ("wrongly turned away" in run.violations()) == wrong


def test_a_worker_that_has_answered_since_it_started_may_not_ask_for_a_retry(real_run):
    run = Run(records.load(real_run))
    served = run.attempt(lambda each: each.timeline == 2)
    failed = run.turn_away("503 timeline_ended", status=503)
    failed.timeline, failed.worker = 2, served.worker
    failed.sent = failed.ended = served.arrived + 0.01
    run.record.faults = [Fault("killed", served.sent - 1, served.sent - 1, killed=[served.worker])]
    assert "wrongly turned away" in run.violations()
