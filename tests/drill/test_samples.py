"""The drill's check of samples must fail on doctored ones."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from rollbook.client import Sample
from rollbook.drill import record as records
from rollbook.drill.checks import History, Verdict, samples
from rollbook.drill.report import Report
from rollbook.drill.samples import digest_of

LIES = []


def lie(violation):
    def register(doctor):
        LIES.append(pytest.param(doctor, violation, id=doctor.__name__))

    return register


def lone_sample(record):
    """The list of a rollout that has one sample, of several calls."""
    return next(
        each for each in record.samples[0].rollouts.values() if len(each) == 1 and len(each[0].calls) > 2
    )


def forked(record):
    return next(
        each
        for reading in record.samples
        for each in reading.rollouts.values()
        if len(each) == 2 and each[0].calls[0] == each[1].calls[0]
    )


@lie("altered sample tokens")
def gives_other_tokens(record):
    lone_sample(record)[0].tokens = records.digest([1, 2, 3])


@lie("altered mask or logprobs")
def shifts_the_mask_by_one(record):
    runs = lone_sample(record)[0].trained
    runs[1] = replace(runs[1], start=runs[1].start - 1, end=runs[1].end - 1)


@lie("altered mask or logprobs")
def gives_one_call_the_logprobs_of_another(record):
    runs = lone_sample(record)[0].trained
    runs[1] = replace(runs[1], logprobs=runs[0].logprobs)


@lie("not trained on exactly once")
def masks_a_reply(record):
    lone_sample(record)[0].trained.pop()


@lie("not trained on exactly once")
def trains_twice_on_what_a_fork_shares(record):
    first, second = sorted(forked(record), key=lambda sample: sample.trained[0].start)
    second.trained.insert(0, first.trained[0])


@lie("sample is no longest run")
def starts_a_sample_late(record):
    del lone_sample(record)[0].calls[0]


@lie("sample is no longest run")
def repeats_a_sample_with_its_mask_cleared(record):
    found = lone_sample(record)
    found.append(replace(found[0], trained=[]))


@lie("undelivered call in a sample")
def trains_on_an_abandoned_call(record):
    reading = record.samples[0]
    rows = History(record).audit(reading.timeline).values()
    row = next(row for row in rows if row.fate == "abandoned" and reading.rollouts[row.rollout])
    reading.rollouts[row.rollout][0].calls.append(row.id)


def read_earlier(record):
    """Adds a copy of the first audit and of its samples, just before them. Returns the copies."""
    audit = next(History(record).listings("audit"))
    audit = replace(audit, at=audit.at - 0.002, rows=list(audit.rows))
    reading = replace(record.samples[0], at=audit.at + 0.001, rollouts=dict(record.samples[0].rollouts))
    record.listings.insert(0, audit)
    record.samples.insert(0, reading)
    return audit, reading


@lie("not delivered when samples were read")
def lists_nothing_until_a_later_audit(record):
    audit, reading = read_earlier(record)
    audit.rows, reading.rollouts = [], {}


@lie("not delivered when samples were read")
def leaves_a_rollout_out_until_a_later_audit(record):
    audit, reading = read_earlier(record)
    rollout = next(each.rollout for each in record.attempts if each.taken)
    audit.rows = [row for row in audit.rows if row.rollout != rollout]
    del reading.rollouts[rollout]


@lie("undelivered call in a sample")
def gives_samples_of_a_ledger_that_was_not_read(record):
    audit, _ = read_earlier(record)
    record.listings.remove(audit)


@pytest.mark.parametrize(("doctor", "violation"), LIES)
def test_a_cluster_that(real_run, doctor, violation):
    record = records.load(real_run)
    doctor(record)
    report = Report.of(record)
    assert violation in report.verdicts[1].violations
    assert not report.passed


def test_a_cluster_that_drops_a_sample(real_run):
    record = records.load(real_run)
    [sample] = lone_sample(record)
    record.samples[0].accounts[History(record).first_receipt[sample.calls[0]].rollout].trained.clear()
    assert "proven reply not trained on" in Report.of(record).verdicts[5].violations


def test_a_cluster_that_keeps_a_reply_that_no_agent_read(real_run):
    """The ledger gains a lookalike of a call, as a retry would leave, and a sample trains on it."""
    record = records.load(real_run)
    history, call = History(record), lone_sample(record)[0].calls[-1]
    audit, made = next(history.listings("audit")), history.first_receipt[call]
    audit.rows.append(replace(history.audit(audit.timeline)[call], id="lookalike"))
    record.attempts.append(replace(made, call="lookalike", reply="another", taken=False))
    record.samples[0].accounts[made.rollout].trained.append(("lookalike", "socket"))
    assert "lacked reply trained on" in Report.of(record).verdicts[5].violations


def test_a_reply_that_only_a_proxy_got_leaves_the_rollouts_samples_judged(real_run):
    record = records.load(real_run)
    history, [sample] = History(record), lone_sample(record)
    audit = next(history.listings("audit"))
    audit.rows.append(replace(history.audit(audit.timeline)[sample.calls[-1]], id="only a proxy got it"))
    sample.tokens = records.digest([1, 2, 3])
    assert "altered sample tokens" in Report.of(record).verdicts[1].violations


def test_a_cluster_that_alters_a_checkpoints_sample(real_run):
    record = records.load(real_run)
    [reading] = [each for each in record.samples if each.checkpoint]
    next(iter(reading.rollouts.values()))[0].tokens = records.digest([1, 2, 3])
    assert "altered sample tokens" in Report.of(record).verdicts[1].violations


def test_two_honest_readings_of_one_timeline_pass(real_run):
    record = records.load(real_run)
    read_earlier(record)
    assert Report.of(record).passed


def test_every_sample_of_a_real_run_is_checked_and_right(real_run):
    record, verdict = records.load(real_run), Verdict("Samples", needs="samples checked")
    samples.check(History(record), verdict)
    assert verdict.outcome == "held", verdict.examples
    served = sum(len(found) for reading in record.samples for found in reading.rollouts.values())
    assert verdict.counts["samples checked"] == served
    assert [reading.unread for reading in record.samples] == [0, 0, 0]


@pytest.mark.parametrize("array", ["token_ids", "loss_mask", "logprobs"])
@pytest.mark.parametrize("position", range(5))
def test_the_record_notices_any_one_changed_value(array, position):
    arrays = np.arange(5), np.array([0, 1, 1, 0, 1], np.uint8), np.array([0, -1.5, -2, 0, -3])
    sample = Sample("r", "live", {}, ["c"], *arrays, [], [], None, [])
    changed = getattr(sample, array).copy()
    changed[position] += 1
    assert digest_of(dataclasses.replace(sample, **{array: changed})) != digest_of(sample)
