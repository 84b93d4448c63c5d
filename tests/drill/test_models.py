"""A real run with a judge and started rollouts passes, and its checks bite when its record is doctored."""

import asyncio

from msgspec.structs import replace

from rollbook.drill import record as records
from rollbook.drill import runner
from rollbook.drill.checks import History, seen
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from tests.drill.conftest import TINY
from tests.drill.support import roll_and_restore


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


def test_a_judge_and_budgets_keep_every_promise_and_each_lie_about_them_is_caught(tmp_path):
    settings = Settings(replace(TINY, judged=0.25, started=0.7), workers=1, processes=1, hold_s=0.5)
    asyncio.run(runner.run(Scenario("test", roll_and_restore, settings), tmp_path, print))
    report = Report.of(records.load(tmp_path))
    assert report.passed, "\n".join(report.verdict_lines())
    assert "over its budget" in violations(tmp_path, with_budgets(1))
    assert "refused within its budget" in violations(tmp_path, with_budgets(1000))
    assert "wrong model or settings" in violations(tmp_path, with_nobody_judged)
    assert "untrained call trained on" in violations(tmp_path, with_untrained_calls_trained)
