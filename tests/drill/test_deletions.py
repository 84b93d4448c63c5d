"""A real run with deletions passes, and fails once its record is doctored."""

from msgspec.structs import replace

from rollbook.drill import record as records
from rollbook.drill.report import Report


def rows_of(record, deletion):
    listings = (each for each in record.listings if each.of == "ended" and each.timeline == deletion.timeline)
    return [row for each in listings for row in each.rows if row.rollout in deletion.rollouts]


def readings(record):
    return [each for each in record.listings if each.checkpoint == record.pauses[1].name]


def a_later_checkpoint_keeps_one(record):
    row = next(row for row in rows_of(record, record.deletions[0]) if row.fate == "delivered")
    for listing in readings(record):
        listing.rows.append(replace(row, kind="delivered"))


def the_paused_checkpoint_loses_them(record):
    for listing in readings(record):
        listing.rows = [row for row in listing.rows if row.rollout not in record.deletions[1].rollouts]


def nobody_asked_for_a_deletion(record):
    del record.deletions[0]


def the_ledger_keeps_them(record):
    next(each for each in record.listings if each.of == "audit").rows += rows_of(record, record.deletions[0])


def the_restore_leaves_them_deleted(record):
    listing = next(each for each in record.listings if each.of == "restore")
    listing.rows = [row for row in listing.rows if row.rollout not in record.deletions[1].rollouts]


def a_reply_was_lost_before_its_deletion(record):
    next(each for each in record.listings if each.of == "ended").rows.clear()


def a_deleted_checkpoint_is_listed(record):
    record.catalogues[-1].states[record.pauses[0].name] = "committed"


LIES = {
    a_later_checkpoint_keeps_one: "not deleted",
    the_paused_checkpoint_loses_them: "missing",
    nobody_asked_for_a_deletion: "missing",
    the_ledger_keeps_them: "not deleted",
    the_restore_leaves_them_deleted: "restored wrongly",
    a_reply_was_lost_before_its_deletion: "lost",
    a_deleted_checkpoint_is_listed: "two outcomes",
}


def test_the_checkers_know_what_a_deletion_may_and_may_not_change(kept):
    directory = kept["deletions"]
    report = Report.of(records.load(directory))
    assert report.passed, "\n".join(report.verdict_lines())
    for counted in "deleted rollouts left out", "deleted rollouts that a restore brought back":
        assert report.verdicts[0].counts[counted]
    for lie, violation in LIES.items():
        record = records.load(directory)
        record.samples.clear()  # Playing them again is most of a check's time.
        lie(record)
        assert any(violation in verdict.violations for verdict in Report.of(record).verdicts), lie.__name__
