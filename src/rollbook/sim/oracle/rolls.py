"""What only a rolling checkpoint must do. The checks of its rows are a pause's, made rollout by rollout."""

from rollbook.protocol import timing
from rollbook.sim.history import NEVER, Hold, Pause
from rollbook.sim.oracle.evidence import Evidence, Violation

_TIMER_ERROR_S = 0.01


def check_silence(evidence: Evidence, roll: Pause) -> None:
    """From the answer to `hold` until the release or a lapse, no reply reaches the rollout's clients."""
    if roll.began_at < evidence.history.founded_at:
        return  # The cluster that took it has judged this, by its own clocks and timers.
    for rollout, holds in roll.holds.items():
        for hold in holds:
            start, end = hold.held_at, _surely_held_until(evidence, roll, rollout, hold)
            for exchange in evidence.by_rollout[roll.timeline, rollout]:
                if start < exchange.taken_at < end or start < exchange.written_at < end:
                    raise Violation("silence", f"The reply to {exchange} was sent while {roll.name} held it.")


def _surely_held_until(evidence: Evidence, roll: Pause, rollout: str, hold: Hold) -> float:
    if roll.cuts.get(rollout) is hold:
        return hold.release_asked_at
    lapse_s = timing.HOLD_LAPSE / (1 + evidence.clock_skew) - _TIMER_ERROR_S
    waits = (each for each in evidence.by_rollout[roll.timeline, rollout] if each.withheld)
    lapse = min(
        (e.generated_at + lapse_s for e in waits if e.written_at > e.generated_at + lapse_s), default=NEVER
    )
    later = min(each.release_asked_at for each in roll.holds[rollout] if each.token == hold.token)
    return min(later, lapse, roll.commit_asked_at, roll.ended_at)


def check_cuts(evidence: Evidence, roll: Pause) -> None:
    """It resumes only rollouts that have a snapshot, and has nothing of one that began after it opened."""
    for rollout in roll.rollouts or ():
        if rollout not in roll.cuts:
            raise Violation("rollouts", f"{roll.name} resumes {rollout}, which was never cut.")
    for row in (roll.rows or {}).values():
        if evidence.surely_outside(roll, row.rollout):
            raise Violation("exact", f"{roll.name} holds {row.id}, whose rollout began after it opened.")
    if roll.committed and (progress := roll.committed.progress):
        cut = sum(rollout not in roll.without for rollout in roll.cuts)
        if (progress.uncut, progress.held, progress.cut) != (0, 0, cut):
            raise Violation("exact", f"{roll.name} had {cut} rollouts cut, but says {progress}.")
