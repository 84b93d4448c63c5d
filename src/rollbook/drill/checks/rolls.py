"""What promises 1, 3 and 5 ask of a rolling checkpoint alone: its holds, and that it waits for every cut."""

from collections.abc import Iterator

from rollbook.drill.checks.history import LONGEST_WAIT_S, RECOVERY_S, History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Attempt, Hold, Pause

LETTING_GO_S = 2.0
SETTLES_S = 1.0
"""How long a shard may take a request to be open after it has failed."""


def check_silence(history: History, roll: Pause, verdict: Verdict) -> None:
    """No reply reaches a held rollout. Only a hold that did not count may have let go by itself."""
    for hold in history.cuts(roll).holds:
        if hold.state != "held":
            continue
        until = hold.released or roll.released or roll.ended
        if hold.outcome != "cut":
            until = min(until, hold.began + roll.hold_limit_s - 0.1, roll.began + roll.limit_s - 0.1)
        verdict.count("silent holds")
        for attempt in history.of_rollout.get(hold.rollout, ()):
            if attempt.call and hold.answered < attempt.arrived < until:
                verdict.violate("reply during a hold", f"{roll.name}: {history.describe(attempt)}")


def check_listed(history: History, roll: Pause, verdict: Verdict) -> None:
    """The rollouts to resume are those that were cut, each with the snapshot that counted."""
    register, cut = history.registers[roll.name], history.cuts(roll).cut
    for rollout in register.rollouts.keys() - cut.keys():
        verdict.violate("rollout wrongly listed", f"{roll.name} has {rollout}, which was never cut")
    for rollout, hold in cut.items():
        if rollout not in register.rollouts:
            verdict.violate("rollout not listed", f"{roll.name} lacks {rollout}, which was cut")
        elif register.snapshots.get(rollout) != hold.snapshot:
            found = register.snapshots.get(rollout)
            verdict.violate("wrong snapshot", f"{roll.name} gives {rollout} {found}, not {hold.snapshot}")
        else:
            verdict.count("rollouts listed with their snapshots")


def check_holds(history: History, roll: Pause, verdict: Verdict) -> None:
    for hold in history.cuts(roll).holds:
        verdict.count(f"holds {(hold.outcome if hold.ok else 'failed') or hold.state or 'unanswered'}")
        if hold.ok and hold.outcome == "lapsed" and hold.ended - hold.began < roll.hold_limit_s:
            verdict.violate(
                "lapsed early", f"{roll.name} let go of {hold.rollout} within {roll.hold_limit_s:g} s"
            )
        if hold.in_call and hold.outcome == "cut":
            if any(_was_waiting(each, hold) for each in history.of_rollout.get(hold.rollout, ())):
                verdict.count("cuts at safe points")
            else:
                verdict.violate(
                    "no safe point", f"{roll.name} held {hold.rollout} while it waited for no reply"
                )
        if hold.state == "in_doubt" and not history.follows_a_fault(hold.answered):
            verdict.violate(
                "refused for a doubt", f"{roll.name} would not hold {hold.rollout}, with no fault"
            )
        for held_s, attempt in held_replies(history, roll, hold):
            if held_s <= LONGEST_WAIT_S:
                verdict.count("replies held for under 30 s")
            elif held_s <= roll.hold_limit_s + LETTING_GO_S:
                verdict.count("replies held for longer, within the roll's own limit")
            elif _worker_was_frozen(history, attempt):
                verdict.pass_over_for_a_fault("replies held longer by a worker that was frozen")
            else:
                verdict.violate("held too long", f"{held_s:.1f} s: {history.describe(attempt)}")


def _was_waiting(attempt: Attempt, hold: Hold) -> bool:
    """The cluster may be slow to learn of a client that left with no answer, or of a worker's death."""
    if attempt.call:
        return attempt.sent < hold.answered < attempt.arrived
    unnoticed_s = SETTLES_S if attempt.arrived else LONGEST_WAIT_S
    return attempt.sent < hold.answered and hold.began < attempt.ended + unnoticed_s


def held_replies(history: History, roll: Pause, hold: Hold) -> Iterator[tuple[float, Attempt]]:
    """How long each reply that was ready during this hold then took to arrive."""
    until = hold.released or roll.ended
    for attempt in history.of_rollout.get(hold.rollout, ()) if hold.state == "held" else ():
        if attempt.call and attempt.sent < until and hold.answered < attempt.arrived:
            ready = max(history.generated(attempt) or attempt.sent + attempt.latency_s, attempt.sent)
            if ready < until:
                yield attempt.arrived - max(ready, hold.began), attempt


def _worker_was_frozen(history: History, attempt: Attempt) -> bool:
    return any(
        attempt.worker in fault.frozen and fault.began < attempt.arrived < fault.ended + RECOVERY_S
        for fault in history.record.faults
    )
