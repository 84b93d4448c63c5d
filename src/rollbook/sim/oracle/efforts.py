"""Wherever a call is listed, it has the times, server, usage and error that it really had."""

from collections import Counter

from rollbook.core.commands import Row
from rollbook.core.effort import Failure, unpack_effort
from rollbook.sim import engine
from rollbook.sim.history import Exchange, Generated
from rollbook.sim.oracle.evidence import Evidence, Violation

_ROUNDING_S = 0.002


def check_efforts(evidence: Evidence, counts: Counter[str]) -> None:
    history = evidence.history
    rows = [row for listing in history.listings for row in listing.rows]
    rows += (row for pause in history.pauses.values() for row in (pause.rows or {}).values())
    for row in rows:
        if made := history.calls.get(row.id):
            reached_at = made.exchange.arrived_at - made.exchange.waited_s
            _check_date(row, row.arrived_ms or 0, reached_at, made.exchange)
            _check_failure(row, made.exchange)
            if row.data:
                _check_reply(row, made)
            counts["effort.checked"] += bool(row.data)
            counts["effort.failure_checked"] += bool(row.failure)


def _check_reply(row: Row, made: Generated) -> None:
    source, effort = made.exchange, unpack_effort(row.effort)
    while source.adopted_from:
        source = source.adopted_from
    if not effort or (effort.engine, effort.usage) != (engine.server_of(source.call), engine.usage_of(made)):
        raise Violation("effort", f"{row.id} was generated for {source}, and has {effort}.")
    _check_date(row, effort.started_ms, source.admitted_at, source)
    _check_date(row, effort.started_ms + effort.generated_ms, source.generated_at, source)


def _check_date(row: Row, ms: int, truth: float, exchange: Exchange) -> None:
    """A worker reads the date once for a call, and goes by its own clock from there."""
    drift = abs(exchange.clock_rate - 1) * (max(truth, exchange.admitted_at) - exchange.arrived_at)
    if abs(ms / 1000 - exchange.date_ahead_s - truth) > _ROUNDING_S + drift:
        raise Violation("effort", f"{row.id} has {ms} ms for what happened at {truth:.3f} s.")


def _check_failure(row: Row, exchange: Exchange) -> None:
    overtaken = exchange.model_failed and row.failure and row.failure.code == "model_failed"
    if row.cause == "model_failed" or overtaken:  # A retry may reach the ledger before that failure does.
        effort, error = (
            unpack_effort(row.effort),
            Failure.of(engine.failure_of(row.id), exchange.prompt.digest),
        )
        right = (
            row.failure in (error, error.brief)
            and (row.fate, row.data) == ("abandoned", None)
            and effort is not None
            and effort.engine == engine.server_of(row.id)
        )
    elif row.failure:
        right = row.fate == "abandoned" and not row.data and exchange.refusal in (None, row.failure.code)
    else:
        return
    if not right:
        raise Violation("effort", f"{exchange} is {row.fate} for {row.cause!r}, and has {row.failure}.")
