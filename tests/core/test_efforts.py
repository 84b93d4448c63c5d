"""What a shard keeps of a call's times, server and failure."""

from types import SimpleNamespace

import pytest
from msgspec import msgpack

from rollbook.core import commands, facts, limits
from rollbook.core.call import TAKEN, UNSENT, Stamp
from rollbook.core.effort import Effort, Failure, pack_effort, unpack_effort
from rollbook.core.errors import ApiError
from rollbook.core.lineage import Fingerprint
from rollbook.core.request import CallRequest
from rollbook.core.saved import SavedCall
from rollbook.core.worker.particulars import particulars
from rollbook.protocol.workers import attempt
from tests.core.shard import A, history_digest

EFFORT = pack_effort(Effort(7250, 1500, "http://a/v1", (30, 4)))
FAILURE = Failure(400, "upstream_rejected", "Too long.", b"request")


def arrive(run, id):
    run.ask(commands.Arrive(id, CallRequest("r", Fingerprint(id.encode(), None)), run.epoch, arrived_ms=7000))


def fail(run, id, failure=FAILURE):
    run.ask(commands.Settle("r", id, UNSENT, failure.code, failure=failure, effort=EFFORT))


def test_a_row_keeps_its_particulars_through_restores(run):
    arrive(run, "a")
    run.ask(
        commands.Record("r", "a", commands.Draft(history_digest("a"), b"", b"row", effort=EFFORT), Stamp(1))
    )
    run.ask(commands.Settle("r", "a", TAKEN, "taken", failure=FAILURE))
    for _ in range(3):
        assert particulars(*run.rows()) == {
            "arrived_at": 7,
            "started_at": 7.25,
            "generated_s": 1.5,
            "engine": "http://a/v1",
            "usage": {"prompt_tokens": 30, "completion_tokens": 4},
            "failure": None,
        }
        run.round_trip()


def test_only_the_latest_failures_keep_their_requests(run):
    for id in "abcde":
        arrive(run, id)
        fail(run, id)
    fail(run, "a", Failure(500, "other", "A late copy.", b"request"))
    rows = run.ask(commands.ListCalls(None, "r", True)).items
    assert [row.failure for row in rows] == [FAILURE.brief] * 2 + [FAILURE] * 3


def test_a_cancelled_call_still_says_where_it_was_and_a_deleted_one_is_left_alone(run):
    for id in "ab":
        arrive(run, id)
    run.declare(ending="cancelled")
    fail(run, "a")
    assert [(row.cause, row.effort) for row in run.rows()] == [("cancelled", EFFORT), ("cancelled", b"")]
    run.ask(commands.Delete("r", 1))
    fail(run, "b")
    assert run.book.branch("r").calls["b"].failure is None


@pytest.mark.parametrize("reason", ["x" * 10**6, "€" * 1000, "\ud800"], ids=["long", "wide", "surrogate"])
def test_any_message_can_be_stored(reason):
    error = ApiError(400, "code", "It said:")
    error.reason = reason
    kept = msgpack.decode(msgpack.encode(Failure.of(error, b"")), type=Failure)
    assert kept.message.startswith("It said: ")
    assert len(kept.message.encode()) <= limits.ERROR_BYTES


def test_what_was_stored_without_them_has_nulls(run):
    run.call("a", retry=0)
    call = run.book.branch("r").calls["a"]
    for stored, first in (
        (call, "arrived_ms"),
        (SavedCall.of(call, 1), "arrived_ms"),
        (facts.Arrived("r", "a", A, 1, b"q", None, call.parent, None), "arrived_ms"),
        (facts.Recorded("r", "a", history_digest("a"), b"", 3, 0), "effort"),
    ):
        fields = msgpack.decode(msgpack.encode(stored))[: stored.__struct_fields__.index(first)]
        assert msgpack.decode(msgpack.encode(fields), type=type(stored)) == stored
    assert set(particulars(*run.rows()).values()) == {None}


def test_a_clock_that_counts_milliseconds_loses_none_of_them(monkeypatch):
    """A worker's loop has such a clock, and the difference of two readings can be just under a whole one."""
    drawing = SimpleNamespace(engine="", usage=None, unrecorded=False)
    for began_ms in range(20_000_000, 20_000_100):
        monkeypatch.setattr(attempt, "now", lambda at=(began_ms + 1) / 1000: at)
        call = SimpleNamespace(_admitted_at=began_ms / 1000, _drawing=drawing, clock_s=1_800_000_000.0)
        effort = unpack_effort(attempt.Attempt._effort(call))
        assert (effort.started_ms, effort.generated_ms) == (1_800_000_000_000 + began_ms, 1)
