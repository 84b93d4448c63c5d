"""Part of promise 3. A checkpoint lists every rollout that a trainer must resume, and no other."""

from collections import defaultdict

from rollbook.drill.checks import rolls
from rollbook.drill.checks.history import History
from rollbook.drill.checks.moment import Moment
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Pause


def check(history: History, verdict: Verdict) -> None:
    for pause in history.committed:
        if pause.name in history.registers:
            _check_listing(history, pause, verdict)
            if pause.rolling:
                rolls.check_listed(history, pause, verdict)
    for endings in history.record.endings:
        origin = history.origins.get(endings.timeline)
        if not origin:
            continue
        moment = Moment.of_close(history, origin)
        for rollout in origin.without:
            if moment.ended(rollout, surely=False):
                continue
            if endings.states.get(rollout) == "cancelled":
                verdict.count("rollouts cancelled for want of a snapshot")
            else:
                verdict.violate("not cancelled", f"{rollout} has no snapshot in {origin.name}")
        for rollout in endings.states.keys() - origin.without:
            if not moment.ended(rollout, surely=False):
                verdict.violate("restored wrongly", f"{rollout} had not ended when {origin.name} closed")


def _check_listing(history: History, pause: Pause, verdict: Verdict) -> None:
    moment, listed = Moment.of_close(history, pause), history.registers[pause.name].rollouts
    calls: dict[str, list[str | None]] = defaultdict(list)
    for row in history.checkpoints.get(pause.name, {}).values():
        calls[row.rollout].append(row.id)
    begun = {
        *calls,
        *(a.rollout for a in history.attempts[pause.timeline] if history.surely_arrived(a, pause.began)),
        *(
            w.rollout
            for w in history.record.words
            if w.settings and w.timeline == pause.timeline and w.status == 200 and w.ended < pause.began
        ),
        *history.listed(history.origins.get(pause.timeline)),
    }
    for rollout in begun - listed.keys() - set(pause.without):
        if not moment.ended(rollout, surely=False):
            verdict.violate(
                "rollout not listed", f"{pause.name} lacks {rollout}, which began before the close"
            )
    for rollout, last_call in listed.items():
        if (
            rollout in pause.without
            or moment.ended(rollout, surely=True)
            or not (moment.attempts(rollout) or moment.started(rollout, surely=False))
        ):
            verdict.violate("rollout wrongly listed", f"{pause.name} has {rollout}, which cannot be resumed")
        elif last_call not in calls.get(rollout, [None]):
            verdict.violate(
                "rollout wrongly listed", f"{pause.name} gives {rollout} the last call {last_call}"
            )
        else:
            verdict.count("rollouts listed to resume" if last_call else "rollouts listed with no call")
