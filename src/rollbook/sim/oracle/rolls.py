"""What only a rolling checkpoint must do. The checks of its rows are a pause's, made rollout by rollout."""

from rollbook.sim.history import Pause
from rollbook.sim.oracle.evidence import Evidence, Violation


def check_silence(evidence: Evidence, roll: Pause) -> None:
    """From the answer to `hold` until the release or a lapse, no reply reaches the rollout's clients."""
    if roll.began_at < evidence.history.founded_at:
        return  # The cluster that took it has judged this, by its own clocks and timers.
    for rollout, holds in roll.holds.items():
        for hold in holds:
            start, end = hold.held_at, evidence.surely_held_until(roll, rollout, hold)
            for exchange in evidence.by_rollout[hold.timeline, rollout]:
                if start < exchange.taken_at < end or start < exchange.written_at < end:
                    raise Violation("silence", f"The reply to {exchange} was sent while {roll.name} held it.")


def check_safe_points(evidence: Evidence, roll: Pause) -> None:
    """A rollout that was cut `in_call` had a request whose client was there, and whose reply had not left."""
    if roll.began_at < evidence.history.founded_at:
        return
    for rollout, cut in roll.cuts.items():
        since = roll.first_holds[rollout]
        if cut.in_call and not any(
            each.arrived_at < cut.held_at < each.written_at
            and min(each.served_until, each.hung_up_at) > since
            for each in evidence.by_rollout[cut.timeline, rollout]
        ):
            raise Violation("safe_point", f"{roll.name} held {rollout} while it waited for no reply.")


def check_cuts(evidence: Evidence, roll: Pause) -> None:
    """It resumes only rollouts that have a snapshot, and has nothing of one that began after it opened."""
    for rollout in roll.rollouts or ():
        if rollout not in roll.cuts:
            raise Violation("rollouts", f"{roll.name} resumes {rollout}, which was never cut.")
    for row in (roll.rows or {}).values():
        if evidence.surely_outside(roll, row.rollout):
            raise Violation("exact", f"{roll.name} holds {row.id}, whose rollout began after it opened.")
