"""What happened when in a timed run, so that figures near a fault can be told from the others."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from urllib.parse import urlsplit

from rollbook.drill.checks import History
from rollbook.drill.record import Attempt, Fault, Pause
from rollbook.drill.scale import figures, followed
from rollbook.drill.spread import Spread

STEP_S = 5
Entries = Iterator[tuple[float, str]]


def stamp(at: float, start: float) -> str:
    return f"{time.strftime('%H:%M:%S', time.gmtime(at))}Z {at - start:+7.1f} s"


def lines(history: History) -> Iterator[str]:
    for at, what in sorted([*_checkpoints(history), *_steps(history), *_faults(history), *_traffic(history)]):
        yield f"{stamp(at, history.record.start.at)}  {what}"


def _checkpoints(history: History) -> Entries:
    tries: list[Pause] = []
    for pause in history.record.pauses:
        tries.append(pause)
        what = f"{'roll' if pause.rolling else 'pause'} {pause.name} {pause.state} at try {len(tries)}"
        what += f", {pause.ended - tries[0].began:.2f} s after the first began"
        if pause.state != "committed":
            yield pause.began, f"{what}: {pause.reason}"
            continue
        tries.clear()
        opening_s, commit_s = (pause.prepared or 0) - pause.began, pause.ended - (pause.released or 0)
        if pause.rolling:
            what += f": {len(history.cuts(pause).cut):,} cut, {len(pause.without):,} without, open"
        else:
            stall_s = figures.stall_by_stub_s(history, pause)
            what += f": stall {stall_s:.3f} s, {pause.counts['held']:,} held, prepare"
        what += f" {opening_s:.3f} s, commit {commit_s:.3f} s"
        yield pause.began, "\n    ".join([what, *pause.rounds, *_last_calls(history, pause)])


def _last_calls(history: History, pause: Pause) -> Iterator[str]:
    kinds, released = defaultdict(list), pause.released or 0
    for at, kind, attempt in () if pause.rolling else figures.reopening(history, pause):
        kinds[kind].append((1000 * (at - released), attempt.worker, released - attempt.sent))
    for kind, calls in sorted(kinds.items()):
        spread, (last, worker, sent_s) = Spread.of([each[0] for each in calls]), max(calls)
        yield (
            f"{len(calls):,} {kind}, in ms from the commit's start: p50 {spread.p50:.0f}, "
            f"p99 {spread.p99:.0f}, last {last:.0f} at {worker}, sent {sent_s:.2f} s before"
        )


def _steps(history: History) -> Entries:
    record = history.record
    for restore in record.restores:
        yield restore.began, f"restore of {restore.checkpoint} in {restore.ended - restore.began:.3f} s"
    for save in record.saves:
        took_s = save.ended - save.began
        yield save.began, f"save of {save.checkpoint} in {took_s:.1f} s: {save.new_bytes / 1e6:,.0f} MB new"
    for rewind in record.rewinds:
        before, during = map(_added, figures.beside_rewind_s(history, rewind))
        what = f"rewind of {len(rewind.states):,} rollouts in {rewind.ended - rewind.began:.3f} s"
        yield rewind.began, f"{what}: others {during}; just before, {before}"


def _faults(history: History) -> Entries:
    """Those of one host that overlap are told as one."""
    last: dict[tuple[str | None, str], list[Fault]] = {}
    groups = []
    for fault in sorted(history.record.faults, key=lambda each: each.began):
        key = urlsplit((fault.killed + fault.frozen)[0]).hostname, fault.what
        if key not in last or last[key][-1].ended < fault.began:
            last[key] = []
            groups.append((key, last[key]))
        last[key].append(fault)
    for (host, what), faults in groups:
        until = stamp(max(each.ended for each in faults), history.record.start.at)
        yield faults[0].began, f"fault: {len(faults)} of {host}'s workers {what} between now and {until}"


def _traffic(history: History) -> Entries:
    """Of the requests that ended in each step. The latency is of those that met no pause or hold."""
    start, steps = history.record.start.at, defaultdict[int, list[Attempt]](list)
    for attempt in history.record.attempts:
        steps[int((attempt.ended - start) // STEP_S)].append(attempt)
    behind_s: dict[int, float] = defaultdict(float)
    for at, lag_s in followed.readings(history.record):
        step = int((at - start) // STEP_S)
        behind_s[step] = max(behind_s[step], lag_s)
    for step, attempts in steps.items():
        taken = [each for each in attempts if each.taken]
        added_s = [figures.added_s(each) for each in taken if figures.is_undisturbed(history, each)]
        errors = Counter(e.error for e in attempts if e.error and not e.left and e.role != "stale")
        parts = [f"{len(taken) / STEP_S:,.0f}/s", _added(added_s), f"readers {behind_s[step]:.1f} s behind"]
        parts += (f"{count:,} x {error}" for error, count in errors.most_common())
        yield start + step * STEP_S, f"calls {'; '.join(parts)}"


def _added(values_s: list[float]) -> str:
    spread = Spread.of(values_s)
    return f"added p50 {1000 * spread.p50:.0f} ms, p99 {1000 * spread.p99:.0f} ms"
