"""What a run measured. Like the checks, these come from the record alone."""

from collections import Counter
from dataclasses import dataclass

from rollbook.drill import roll_figures
from rollbook.drill.checks import History
from rollbook.drill.checks.refused import reopening_s
from rollbook.drill.record import Attempt, Pause
from rollbook.drill.recovery import Recovery
from rollbook.drill.spread import Spread


@dataclass
class PauseFigures:
    name: str
    state: str
    reason: str | None
    counts: dict[str, int]
    prepare_s: float | None
    hold_s: float | None
    commit_s: float | None
    stall_s: float | None
    reopening_s: float | None
    clients_left: int


@dataclass
class Figures:
    seconds: float
    requests: int
    replies: int
    calls_per_s: float
    """The median over the whole seconds in which calls flowed with no pause or restore."""
    mean_request_kb: float
    added_latency_s: Spread
    """Beyond what the stub was told to take, so with its lateness, for calls that met no pause."""
    longest_wait_s: float
    followed_within_1_ms: int
    """Continuations sent to another worker within a millisecond of their parent's arrival."""
    pauses: list[PauseFigures]
    restore_s: list[float]
    left: dict[str, int]
    left_with_reply_unread: int
    errors: dict[str, int]
    errors_by_worker: dict[str, int]
    in_doubt_s: Spread
    doubts_settled_by: dict[str, int]
    recoveries: list[Recovery]
    rolls: dict[str, float]


def measure(history: History) -> Figures:
    record = history.record
    attempts = record.attempts
    taken = [attempt for attempt in attempts if attempt.taken]
    failed = [
        attempt for attempt in attempts if attempt.error and not attempt.left and attempt.role != "stale"
    ]
    return Figures(
        seconds=max((attempt.ended for attempt in attempts), default=record.start.at) - record.start.at,
        requests=len(attempts),
        replies=len(taken),
        calls_per_s=_steady_rate(history, taken),
        mean_request_kb=sum(attempt.size for attempt in attempts) / max(1, len(attempts)) / 1000,
        added_latency_s=added_latency(history, taken),
        longest_wait_s=max([0.0, *map(history.wait_s, attempts)]),
        followed_within_1_ms=sum(_follows_at_once(history, attempt) for attempt in attempts),
        pauses=[_measure_pause(history, pause) for pause in record.pauses],
        restore_s=[restore.ended - restore.began for restore in record.restores],
        left=dict(Counter(str(attempt.left) for attempt in attempts if attempt.left)),
        left_with_reply_unread=sum(bool(attempt.call) and not attempt.taken for attempt in attempts),
        errors=dict(Counter(str(attempt.error) for attempt in failed)),
        errors_by_worker=dict(Counter(attempt.worker for attempt in failed).most_common()),
        in_doubt_s=Spread.of([doubt.gone - doubt.seen for doubt in record.doubts]),
        doubts_settled_by=dict(Counter(str(doubt.settled_by) for doubt in record.doubts)),
        recoveries=[Recovery.of(history, strike) for strike in record.strikes],
        rolls=dict(roll_figures.measure(history)),
    )


def added_latency(history: History, taken: list[Attempt]) -> Spread:
    return Spread.of(
        [
            attempt.arrived - attempt.sent - attempt.latency_s
            for attempt in taken
            if not history.meets_pause(attempt) and not history.may_be_replay(attempt)
        ]
    )


def stall_s(history: History, pause: Pause) -> float | None:
    """From the prepare request until the commit has answered, the last held reply has arrived and the last
    queued call has reached the model, less the trainer's own hold.

    A client cannot see its call reach the model, so this counts until its reply, less the generation.
    """
    if pause.rolling or pause.state != "committed" or pause.prepared is None or pause.released is None:
        return None
    last = pause.went_on or pause.ended
    for attempt in history.attempts[pause.timeline]:
        if attempt.taken and attempt.sent < pause.released < attempt.arrived:
            if attempt.call in history.checkpoints.get(pause.name, ()):
                last = max(last, attempt.arrived)
            elif not history.meets_pause(attempt, besides=pause):
                last = max(last, attempt.arrived - attempt.latency_s)
    return last - pause.began - (pause.released - pause.prepared)


def _measure_pause(history: History, pause: Pause) -> PauseFigures:
    prepared, released = pause.prepared, pause.released
    return PauseFigures(
        name=pause.name,
        state=pause.state,
        reason=pause.reason,
        counts=pause.counts,
        prepare_s=(prepared or pause.ended) - pause.began,
        hold_s=released - prepared if prepared and released else None,
        commit_s=pause.ended - released if released else None,
        stall_s=stall_s(history, pause),
        reopening_s=reopening_s(history, pause),
        clients_left=sum(
            bool(attempt.left) and pause.began < attempt.ended < pause.ended
            for attempt in history.attempts[pause.timeline]
        ),
    )


def _steady_rate(history: History, taken: list[Attempt]) -> float:
    per_second = Counter(int(attempt.arrived) for attempt in taken)
    for pause in history.pauses:
        for second in range(int(pause.began), int(pause.ended) + 1):
            del per_second[second]
    whole = [
        count for second, count in per_second.items() if per_second[second - 1] and per_second[second + 1]
    ]
    return Spread.of([*map(float, whole or per_second.values())]).p50


def _follows_at_once(history: History, attempt: Attempt) -> bool:
    parent = history.first_receipt.get(attempt.parent or "")
    return parent is not None and parent.worker != attempt.worker and attempt.sent - parent.arrived < 0.001
