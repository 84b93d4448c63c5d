"""A real run with a judge and started rollouts passes, and its checks bite when its record is doctored."""

from msgspec.structs import replace

from rollbook.drill import record as records
from rollbook.drill.checks import History, seen
from rollbook.drill.report import Report


def violations(directory, change):
    record = records.load(directory)
    change(record)
    return seen.check(History(record)).violations


def with_budgets(calls):
    def change(record):
        for word in record.words:
            word.settings = word.settings and replace(word.settings, max_calls=calls)

    return change


def with_nobody_judged(record):
    for attempt in record.attempts:
        attempt.judged = False


def with_untrained_calls_trained(record):
    for account in (each for reading in record.samples for each in reading.accounts.values()):
        account.trained += [
            (call, "quoted") for call, why in account.left_out.items() if why == "not_trained"
        ]


def test_a_judge_and_budgets_keep_every_promise_and_each_lie_about_them_is_caught(kept):
    directory = kept["models"]
    report = Report.of(records.load(directory))
    assert report.passed, "\n".join(report.verdict_lines())
    assert "over its budget" in violations(directory, with_budgets(1))
    assert "refused within its budget" in violations(directory, with_budgets(1000))
    assert "wrong model or settings" in violations(directory, with_nobody_judged)
    assert "untrained call trained on" in violations(directory, with_untrained_calls_trained)
