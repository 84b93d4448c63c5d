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


def check_cuts(evidence: Evidence, roll: Pause) -> None:
    """It resumes only rollouts that have a snapshot, and has nothing of one that began after it opened."""
    for rollout in roll.rollouts or ():
        if rollout not in roll.cuts:
            raise Violation("rollouts", f"{roll.name} resumes {rollout}, which was never cut.")
    for row in (roll.rows or {}).values():
        if evidence.surely_outside(roll, row.rollout):
            raise Violation("exact", f"{roll.name} holds {row.id}, whose rollout began after it opened.")
