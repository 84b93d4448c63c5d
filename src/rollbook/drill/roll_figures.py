"""What rolling checkpoints cost the rollouts and the engines. Like the checks, it comes from the record."""

from bisect import bisect
from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean

from rollbook.drill.checks import History
from rollbook.drill.checks.rolls import held_replies
from rollbook.drill.record import Attempt, Hold, Pause
from rollbook.drill.spread import Spread

INTERVAL_S = 600
SETTLING_S = 5.0
"""Calls this soon after a roll's last snapshot began may still show it."""
Figures = Iterator[tuple[str, float]]


def measure(history: History) -> Figures:
    rolls = [pause for pause in history.record.pauses if pause.rolling]
    if not rolls:
        return
    committed = [roll for roll in rolls if roll.state == "committed"]
    holds = [(roll, hold) for roll in rolls for hold in history.cuts(roll).holds]
    yield "rolls", len(rolls)
    yield "rolls_committed", len(committed)
    yield "roll_median_s", Spread.of([roll.ended - roll.began for roll in committed]).p50
    yield "roll_open_worst_ms", 1000 * max((roll.prepared or roll.ended) - roll.began for roll in rolls)
    yield "roll_commit_worst_ms", 1000 * Spread.of([r.ended - (r.released or 0) for r in committed]).max
    yield "rollouts_cut", sum(len(history.cuts(roll).cut) for roll in committed)
    yield "rollouts_without", sum(len(roll.without) for roll in committed)
    yield "snapshots_failed", sum(not hold.ok for _, hold in holds)
    yield "holds_lapsed", sum(hold.ok and hold.outcome == "lapsed" for _, hold in holds)
    for state in ("sending", "in_doubt"):
        yield f"holds_{state}", sum(hold.state == state for _, hold in holds)

    released = [hold for _, hold in holds if hold.ended]
    steps = {
        "hold": [each.answered - each.began for each in released],
        "release": [each.ended - each.released for each in released],
        "hold_and_release": [each.answered - each.began + each.ended - each.released for each in released],
    }
    steps["release_until_reply"] = [
        attempt.arrived - hold.released
        for roll, hold in holds
        for _, attempt in held_replies(history, roll, hold)
        if hold.outcome == "cut" and attempt.call in history.checkpoints.get(roll.name, ())
    ]
    for name, times in steps.items():
        spread = Spread.of(times)
        yield from ((f"{name}_{at}_ms", 1000 * getattr(spread, at)) for at in ("p50", "p99", "max"))
    yield (
        "longest_held_reply_s",
        max((s for each in holds for s, _ in held_replies(history, *each)), default=0),
    )
    yield from _time_lost(history, [hold for hold in released if hold.has_agent])
    yield from _drops(history, [hold for hold in released if hold.dropped])
    yield from _engines(history, committed)


def _time_lost(history: History, holds: list[Hold]) -> Figures:
    """For each rollout that needed a snapshot, over all of its tries in one roll."""
    lost: dict[tuple[str, str], float] = defaultdict(float)
    for hold in holds:
        lost[hold.checkpoint, hold.rollout] += _lost_s(history, hold)
    mean_s = fmean(lost.values()) if lost else 0
    yield "lost_per_rollout_s", mean_s
    yield "lost_percent_of_10_min", 100 * mean_s / INTERVAL_S


def _lost_s(history: History, hold: Hold) -> float:
    """An agent that was running a tool loses the whole hold. One that was waiting for the model loses what
    remained of it once the reply was due, or with a dropped connection, until its retry was answered."""
    if not (waiting := _waiting(history, hold)):
        return hold.ended - hold.began
    due, resumed = waiting.sent + waiting.latency_s + waiting.stub_late_s, hold.ended
    if hold.dropped and (retry := _answered_retry(history, waiting)):
        resumed = retry.ended - retry.stub_late_s
    elif waiting.taken and due < hold.ended:
        resumed = max(resumed, waiting.arrived)
    return max(0, resumed - max(due, hold.began))


def _waiting(history: History, hold: Hold) -> Attempt | None:
    for attempt in history.of_rollout.get(hold.rollout, ()):
        if attempt.sent < hold.answered < (attempt.gave_up or attempt.ended):
            return attempt
    return None


def _answered_retry(history: History, first: Attempt) -> Attempt | None:
    tries = history.tries[first.timeline, first.request] if first.left else []
    return next((each for each in tries if each.sent > first.sent and each.taken), None)


def _drops(history: History, holds: list[Hold]) -> Figures:
    firsts = filter(None, (_waiting(history, hold) for hold in holds))
    retries = [retry for first in firsts if (retry := _answered_retry(history, first))]
    if retries:
        yield "dropped_calls", len(retries)
        yield "dropped_calls_generated_again", sum(_reached_engine(history, r) is not None for r in retries)


def _reached_engine(history: History, attempt: Attempt) -> float | None:
    """None if it took a reply that was begun for an earlier request, or was turned away."""
    if (made := history.generated(attempt)) is None:
        return None if attempt.error and not attempt.left else attempt.sent
    at = made - attempt.latency_s - attempt.stub_late_s
    return None if at < attempt.sent - 0.05 and history.may_be_replay(attempt) else at


def _engines(history: History, rolls: list[Pause]) -> Figures:
    """While snapshots were being started, against the time between rolls and the second half of the time
    before each timeline's first. The wait for the last few snapshots is in neither."""
    times = sorted(filter(None, (_reached_engine(history, each) for each in history.record.attempts)))
    during: list[tuple[float, float]] = []
    normal: list[tuple[float, float]] = []
    for timeline, attempts in history.attempts.items():
        ours = [roll for roll in rolls if roll.timeline == timeline]
        since = (attempts[0].sent + ours[0].began) / 2 if ours and attempts else 0
        for roll in ours:
            firsts = {hold.rollout: hold.began for hold in reversed(history.cuts(roll).holds)}
            last = max(firsts.values(), default=roll.began)
            normal.append((since, roll.began))
            during.append((roll.began, last))
            since = max(roll.ended, last + SETTLING_S)
        normal += [(since, attempts[-1].sent)] if since else []

    def rate(spans: list[tuple[float, float]]) -> float:
        calls = sum(bisect(times, end) - bisect(times, start) for start, end in spans if start < end)
        return calls / (sum(end - start for start, end in spans if start < end) or 1)

    yield "engine_calls_per_s_normal", rate(normal)
    yield "engine_calls_per_s_rolling", rate(during)
    yield "engine_calls_percent_of_normal", 100 * rate(during) / (rate(normal) or 1)
