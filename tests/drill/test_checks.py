"""Each checker must fail when its promise is broken. These break them by doctoring a real run's record."""

import pytest
from msgspec.structs import replace

from rollbook.drill import record as records
from rollbook.drill.checks import History
from rollbook.drill.record import End, Link, Record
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
    held = run.of_kind("held")
    held.sent = run.pause.began - 60  # Whatever the delays on this machine, it was ready in time.
    run.drop_from_checkpoint(held.call)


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


@lie("Durable", "lost")
def loses_a_reply(run):
    run.listing("audit", 1).rows.remove(run.row(run.after_the_pause()))


@lie("Durable", "taken but not delivered")
def abandons_a_reply_that_was_taken(run):
    run.row(run.after_the_pause()).fate = "abandoned"


@lie("Durable", "altered reply")
def records_another_reply(run):
    run.row(run.after_the_pause()).reply = records.digest("something else")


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
    assert [verdict.outcome for verdict in report.verdicts] == ["untested"] * 5
    assert not report.passed


def test_an_interrupted_run_does_not_pass(real_run):
    record = records.load(real_run)
    record.end = None
    assert not Report.of(record).passed
