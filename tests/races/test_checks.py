"""The drill's allowance for a proxy, and its check of pauses in a row, on records written by hand."""

import pytest
from msgspec.structs import replace

from rollbook.drill.checks import History, exact, refused
from rollbook.drill.record import FORMAT, Attempt, Link, Listing, Pause, Record, Row, Start

HELD = Attempt("r", 1, "proxy", "request", None, latency_s=2, sent=9)
ROW = Row("call", "r", "delivered", Link("root"), "held")


def pause(name, began, released, **counts):
    return Pause(
        name, 1, "committed", 28, began, began + 0.1, released, released + 0.1, "committed", counts=counts
    )


def history(attempts, rows_by_pause, proxy=None):
    start = Start(FORMAT, "test", 0, 1, {"proxy": proxy}, outside_faults=False)
    listings = [Listing("checkpoint", 1, 99, rows, each.name) for each, rows in rows_by_pause]
    return History(Record(start, None, attempts, [each for each, _ in rows_by_pause], listings=listings))


def left(way, at):
    return replace(HELD, left=way, gave_up=at, ended=at)


def retry(at):
    return replace(HELD, retry=1, sent=at, ended=30, status=503)


@pytest.mark.parametrize(
    ("proxy", "attempts", "rows", "phantoms"),
    [
        pytest.param(None, [left("close", 19.999)], 1, 1, id="no proxy"),
        pytest.param({"hides": False}, [left("close", 19.999)], 1, 0, id="left at the release"),
        pytest.param({"hides": False}, [left("close", 15)], 1, 1, id="left long before"),
        pytest.param({"hides": False}, [left("silent", 18)], 1, 0, id="vanished lately"),
        pytest.param({"hides": False}, [left("silent", 12)], 1, 1, id="vanished long before"),
        pytest.param({"hides": True}, [left("close", 15)], 1, 0, id="hidden"),
        pytest.param({"hides": True}, [left("close", 15)], 2, 1, id="hidden, two rows"),
        pytest.param({"hides": True}, [left("timeout", 15), retry(15)], 1, 1, id="hidden, retried"),
        pytest.param({"hides": True}, [left("cancel", 15)], 1, 1, id="hidden, cancelled"),
        pytest.param({"hides": True}, [], 1, 1, id="nobody left"),
    ],
)
def test_a_proxy_excuses_only_what_nothing_could_have_told_the_cluster(proxy, attempts, rows, phantoms):
    listed = [replace(ROW, id=f"call-{number}") for number in range(rows)]
    verdict = exact.check(history(attempts, [(pause("step", 10, 20, held=rows), listed)], proxy))
    assert verdict.violations.total() == verdict.violations["phantom"] == phantoms


@pytest.mark.parametrize(("arrived", "rows", "violations"), [(30.05, [ROW], 0), (32.05, [], 1)])
def test_a_call_queued_by_one_pause_must_be_held_by_the_next(arrived, rows, violations):
    queued = replace(HELD, sent=12, status=200, call="call", taken=True, arrived=arrived, ended=arrived)
    verdict = refused.check(history([queued], [(pause("one", 10, 20), []), (pause("two", 20.1, 30), rows)]))
    assert verdict.violations.total() == verdict.violations["waited through two pauses"] == violations
