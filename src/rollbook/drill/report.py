"""A run's verdicts and figures, for people and as JSON."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import msgspec

from rollbook.drill.checks import History, Verdict, check
from rollbook.drill.figures import Figures, PauseFigures, measure
from rollbook.drill.record import Record


@dataclass
class Report:
    scenario: str
    failure: str | None
    verdicts: list[Verdict]
    figures: Figures

    @classmethod
    def of(cls, record: Record) -> "Report":
        history = History(record)
        failure = record.end.failure if record.end else "The run was interrupted."
        return cls(record.start.scenario, failure, check(history), measure(history))

    @property
    def faultless(self) -> bool:
        return not self.failure and not any(verdict.violations for verdict in self.verdicts)

    @property
    def passed(self) -> bool:
        """Faultless, and every promise was put to the test."""
        return self.faultless and all(verdict.outcome == "held" for verdict in self.verdicts)

    def as_json(self) -> dict[str, Any]:
        fields: dict[str, Any] = msgspec.to_builtins(self)
        for entry, verdict in zip(fields["verdicts"], self.verdicts, strict=True):
            entry["outcome"] = verdict.outcome
        return {"passed": self.passed, **fields}

    def figure_lines(self) -> Iterator[str]:
        figures, added, doubt = self.figures, self.figures.added_latency_s, self.figures.in_doubt_s
        yield (
            f"calls          {figures.replies:,} replies to {figures.requests:,} requests "
            f"in {figures.seconds:.0f} s, {figures.calls_per_s:,.0f} calls/s between pauses, "
            f"{figures.mean_request_kb:.0f} KB a request"
        )
        yield f"added latency  p50 {_ms(added.p50)}, p99 {_ms(added.p99)}, max {_ms(added.max)}"
        yield f"longest wait   {figures.longest_wait_s:.2f} s"
        yield f"hasty calls    {figures.followed_within_1_ms:,} followed within 1 ms, on another worker"
        yield f"clients left   {_tally(figures.left)}"
        yield f"  of which     {figures.left_with_reply_unread:,} had a whole reply unread"
        yield f"errors         {_tally(figures.errors)}"
        if figures.errors:
            yield f"  by worker    {_tally(figures.errors_by_worker, most=8)}"
        yield f"in doubt       {doubt.count} calls" + bool(doubt.count) * (
            f", for {doubt.p50:.1f} s at the median and {doubt.max:.1f} s at most; "
            f"settled by {_tally(figures.doubts_settled_by)}"
        )
        for pause in figures.pauses:
            yield f"checkpoint     {_describe(pause)}"
        for name, value in figures.rolls.items():
            yield f"rolling        {name} {round(value, 3):g}"
        for seconds in figures.restore_s:
            yield f"restore        {_ms(seconds)}"
        for recovery in figures.recoveries:
            yield f"struck         {recovery.describe()}"

    def verdict_lines(self) -> Iterator[str]:
        return verdict_lines(self.verdicts, self.failure, passed=self.passed)


def verdict_lines(verdicts: list[Verdict], failure: str | None, *, passed: bool) -> Iterator[str]:
    for number, verdict in enumerate(verdicts, 1):
        yield f"{number}. {verdict.promise}: {verdict.outcome.upper()}"
        yield f"   {_tally(+verdict.counts)}"
        if +verdict.unjudged:
            yield f"   not judged: {_tally(+verdict.unjudged)}"
        if verdict.outcome == "untested":
            yield from (f"   {gap}" for gap in verdict.gaps)
        if verdict.violations:
            yield f"   violations: {_tally(verdict.violations)}"
            yield from (f"   - {example}" for example in verdict.examples)
    if failure:
        yield f"The scenario did not finish. {failure}"
    yield "PASSED: all six promises held." if passed else "FAILED"


def _describe(pause: PauseFigures) -> str:
    spans = {
        "prepare": pause.prepare_s,
        "hold": pause.hold_s,
        "commit": pause.commit_s,
        "stall": pause.stall_s,
        "reopened in": pause.reopening_s,
    }
    times = ", ".join(f"{name} {_ms(seconds)}" for name, seconds in spans.items() if seconds is not None)
    outcome = _tally(pause.counts) if pause.state == "committed" else pause.reason
    return f"{pause.name} {pause.state} ({outcome}): {times}; {pause.clients_left:,} clients left"


def _ms(seconds: float) -> str:
    return f"{seconds:.2f} s" if seconds >= 1 else f"{seconds * 1000:.1f} ms"


def _tally(counts: Mapping[str, int], most: int = 20) -> str:
    parts = [f"{name} {count:,}" for name, count in counts.items()]
    return ", ".join(parts[:most] + [f"and {len(parts) - most} more"] * (len(parts) > most)) or "none"
