"""What a timed run measured, and whether the stub or the generator was the limit."""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from statistics import fmean

from rollbook.drill import roll_figures
from rollbook.drill.checks import History
from rollbook.drill.figures import stall_s
from rollbook.drill.record import Attempt, Pause, Record, Rewind, Usage
from rollbook.drill.scale import followed
from rollbook.drill.spread import Spread

SETTLING_S = 5.0
"""Calls sent this soon after a reopening or a restore meet the crowd that was waiting for it."""
Figures = Iterator[tuple[str, float]]


def measure(history: History) -> Figures:
    record = history.record
    settings, attempts = record.start.settings, record.attempts
    yield "hosts", settings["hosts"]
    yield "workers", settings["hosts"] * settings["workers"]
    yield "rollouts", settings["profile"]["rollouts"]
    yield "hold_s", settings["hold_s"]
    yield "replies", sum(attempt.taken for attempt in attempts)
    errors = Counter(each.error for each in attempts if each.error and not each.left and each.role != "stale")
    yield "errors", errors.total()
    for error, count in errors.most_common():
        yield f"errors_{error.lower().replace(' ', '_')}", count
    yield "doubts", len(record.doubts)
    if not attempts:
        return
    yield "request_kb", fmean(attempt.size for attempt in attempts) / 1000
    yield from _rate_and_cost(history)
    if not settings.get("rolling"):
        yield from _checkpoints(history)
    yield from roll_figures.measure(history)
    yield from _rewind(history)
    yield from _restore(history)
    yield from _learning(record)
    yield from _latencies(history)
    yield from _spread("generator_lag", [lag.worst_s for lag in record.lags])
    yield "clock_error_ms", 1000 * max((clock.error_s for clock in record.clocks), default=0)


def _warmed_up(record: Record) -> tuple[float, float]:
    """The second half of the time before the first pause. In the first, each agent stores a whole history."""
    until = record.pauses[0].began if record.pauses else record.attempts[-1].sent
    return (record.start.at + until) / 2, until


def _rate_and_cost(history: History) -> Figures:
    record = history.record
    since, until = _warmed_up(record)
    rate = sum(each.taken and since < each.arrived < until for each in record.attempts) / (until - since)
    yield "calls_per_s", rate
    steady: dict[str, dict[str, list[Usage]]] = defaultdict(lambda: defaultdict(list))
    for usage in record.usages:
        if since < usage.at < until and usage.kind != "other":
            steady[usage.kind][usage.machine].append(usage)
    for kind, machines in sorted(steady.items()):
        if kind != "machine":
            cores = sum(fmean(each.cores for each in usages) for usages in machines.values())
            yield f"{kind}_cpu_ms_per_call", 1000 * cores / max(1, rate)
        yield f"busiest_{kind}", max(fmean(each.busiest for each in usages) for usages in machines.values())
    for kind in ("worker", "keeper", "reader"):
        if sizes := [usage.most_mb for usage in record.usages if usage.kind == kind]:
            yield f"{kind}_memory_max_mb", max(sizes)


def _checkpoints(history: History) -> Figures:
    restored = {restore.checkpoint for restore in history.record.restores}
    timed = [pause for pause in history.committed if pause.name not in restored and not pause.rolling]
    yield "checkpoints", len(timed)
    yield "held_max", max((pause.counts["held"] for pause in timed), default=0)
    kinds: dict[str, Callable[[Pause], float]] = {
        "prepare_and_commit": lambda pause: pause.ended - pause.began - _hold_s(pause),
        "stall": lambda pause: stall_by_stub_s(history, pause),
        "stall_with_stub": lambda pause: stall_s(history, pause) or 0,
    }
    for name, of in kinds.items():
        spread = Spread.of([*map(of, timed)])
        yield f"{name}_median_ms", 1000 * spread.p50
        yield f"{name}_worst_ms", 1000 * spread.max


def _hold_s(pause: Pause) -> float:
    return (pause.released or 0) - (pause.prepared or 0)


def stall_by_stub_s(history: History, pause: Pause) -> float:
    """As `stall_s`, but a queued call counts only until the stub says that it had it."""
    last = max([pause.went_on or pause.ended, *(at for at, _, _ in reopening(history, pause))])
    return last - pause.began - _hold_s(pause)


def reopening(history: History, pause: Pause) -> Iterator[tuple[float, str, Attempt]]:
    """When each call that was open at the reopening stopped waiting for the pause, and what kind it is."""
    released, rows = pause.released or 0, history.checkpoints.get(pause.name, {})
    for attempt in history.attempts[pause.timeline]:
        if attempt.sent < released < attempt.arrived and attempt.taken:
            if attempt.call in rows:
                yield attempt.arrived, "held", attempt
            elif (at := _admitted(history, attempt)) > released:
                yield at, "replayed or adopted" if at == attempt.arrived else "queued", attempt


def _admitted(history: History, attempt: Attempt) -> float:
    """When it reached the model, or was answered by a replay."""
    made = history.generated(attempt)
    if made is None:  # It was given up. It had waited until then if it should have been ready.
        return (attempt.gave_up or attempt.ended) - attempt.latency_s
    at = made - attempt.latency_s - attempt.stub_late_s
    return attempt.arrived if made < attempt.sent else at


def _rewind(history: History) -> Figures:
    for rewind in history.record.rewinds:
        yield "rewind_rollouts", len(rewind.states)
        yield "rewind_ms", 1000 * (rewind.ended - rewind.began)
        for name, values_s in zip(("before", "during"), beside_rewind_s(history, rewind), strict=True):
            yield from _spread(f"{name}_rewind_added", values_s)


def beside_rewind_s(history: History, rewind: Rewind) -> tuple[list[float], list[float]]:
    """The added latency of other rollouts' calls that were sent or due in it, or in the second after it
    when its agents return. First, that of as long a time just before it."""

    def between(since: float, until: float) -> list[float]:
        return [
            added_s(each)
            for each in history.attempts[rewind.timeline]
            if since < each.sent < until or since < each.sent + each.latency_s < until
            if each.rollout not in rewind.states and is_undisturbed(history, each)
        ]

    span_s = rewind.ended + 1 - rewind.began
    return between(rewind.began - span_s, rewind.began), between(rewind.began, rewind.began + span_s)


def is_undisturbed(history: History, attempt: Attempt) -> bool:
    return attempt.taken and not history.may_be_replay(attempt) and not history.meets_pause(attempt)


def _restore(history: History) -> Figures:
    for restore in history.record.restores:
        firsts: dict[str, Attempt] = {}
        for attempt in history.attempts[restore.timeline]:
            if attempt.role != "stale" and (attempt.left or not attempt.error):
                firsts.setdefault(attempt.rollout.rpartition("-")[0], attempt)
        if firsts:
            sent = [attempt.sent for attempt in firsts.values()]
            last = max(
                _admitted(history, each)
                for each in firsts.values()
                if each.call or not history.meets_pause(each)
            )
            yield "restore_request_ms", 1000 * (restore.ended - restore.began)
            yield "restore_until_admitted_ms", 1000 * (restore.ended - restore.began + last - min(sent))
            yield "restore_sending_ms", 1000 * (Spread.of(sent).p99 - min(sent))


def _learning(record: Record) -> Figures:
    yield "followed_calls", sum(len(each.rows) for each in record.listings if each.of == "ended")
    yield "readers", record.start.settings.get("readers", 0)
    for name, lags_s in zip(("ended_to_read", "ended_to_deleted"), followed.lags_s(record), strict=True):
        yield from _spread(name, lags_s)
    yield "saves", len(record.saves)
    yield "save_worst_ms", 1000 * max((each.ended - each.began for each in record.saves), default=0)


def _latencies(history: History) -> Figures:
    """Of calls that met no pause, less the time that the stub owns up to."""
    record = history.record
    crowds = [each[0].sent for each in history.attempts.values() if each]
    crowds = sorted(crowds + [pause.ended for pause in history.pauses])
    warm, _ = _warmed_up(record)
    phases: dict[str, list[Attempt]] = {"steady": [], "crowded": [], "starting": []}
    for attempt in record.attempts:
        if is_undisturbed(history, attempt):
            since_s = attempt.sent - crowds[bisect(crowds, attempt.sent) - 1]
            phase = "starting" if attempt.sent < warm else "crowded" if since_s < SETTLING_S else "steady"
            phases[phase].append(attempt)
    yield from _spread("reopened_added", [*map(added_s, _just_after_reopenings(history))])
    for name, calls in phases.items():
        yield from _spread(f"{name}_added", [*map(added_s, calls)])
        yield from _spread(f"{name}_stub_late", [attempt.stub_late_s for attempt in calls])
        slowest = sorted(calls, key=added_s)[int(0.99 * len(calls)) :]
        returns_s = sum(each.arrived - (history.generated(each) or each.arrived) for each in slowest)
        yield f"{name}_slowest_share_after_model", returns_s / (sum(map(added_s, slowest)) or 1)


def _just_after_reopenings(history: History) -> Iterator[Attempt]:
    """The calls that a reopening's own work can keep waiting. The stall does not count them."""
    for pause in history.committed:
        for attempt in [] if pause.rolling else history.attempts[pause.timeline]:
            sent_then = (pause.released or 0) < attempt.sent < pause.ended + 1
            if not sent_then or not attempt.taken or history.may_be_replay(attempt):
                continue
            if not any(attempt.sent < other.began < attempt.arrived for other in history.record.pauses):
                yield attempt


def added_s(attempt: Attempt) -> float:
    return attempt.arrived - attempt.sent - attempt.latency_s - attempt.stub_late_s


def _spread(name: str, values_s: list[float]) -> Figures:
    spread = Spread.of(values_s)
    for point in ("p50", "p99", "p999", "max"):
        yield f"{name}_{point}_ms", 1000 * getattr(spread, point)
