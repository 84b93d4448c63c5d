"""Today's cluster passes each small drill, and today's record has all that the checks live on."""

from collections import Counter

import msgspec
import pytest

from rollbook.drill import record as records
from rollbook.drill.report import Report
from tests.drill.runs import RUNS, run

USUAL = 20
"""What a kept run has this often, every run has."""


def fields(value, path=""):
    """The path of each value that is not empty."""
    if isinstance(value, msgspec.Struct):
        for name, each in msgspec.structs.asdict(value).items():
            yield from fields(each, f"{path}.{name}")
    elif isinstance(value, dict | list | tuple):
        for each in value.values() if isinstance(value, dict) else value:
            yield from fields(each, path)
    elif value:
        yield path


def contents(record, report):
    found = Counter(path for name, events in vars(record).items() for path in fields(events, name))
    for late in "stuck_s", "unprobed_s", "stub_late_s":  # Only a busy machine has these.
        del found[f"attempts.{late}"]
    return sum((verdict.counts for verdict in report.verdicts), found)


@pytest.mark.parametrize("name", RUNS)
def test_every_promise_holds(name, kept, tmp_path):
    run(name, tmp_path)
    record, earlier = records.load(tmp_path), records.load(kept[name])
    report = Report.of(record)
    assert report.passed, "\n".join(report.verdict_lines())

    found, usual = contents(record, report), contents(earlier, Report.of(earlier))
    assert {each for each, times in usual.items() if times >= USUAL} <= found.keys()
    assert [pause.state for pause in record.pauses] == [pause.state for pause in earlier.pauses]
    if name == "everything":
        assert [reading.unread for reading in record.samples] == [0, 0, 0]
        served = sum(len(each) for reading in record.samples for each in reading.rollouts.values())
        assert found["samples checked"] == served
        assert found["stale clients turned away"]
    if name == "safe-points":
        assert {hold.in_call for hold in record.holds if hold.outcome == "cut"} == {True}
    if name == "deletions":
        assert found["deleted rollouts left out"] and found["deleted rollouts that a restore brought back"]
