"""Every check of a finished history."""

from rollbook.sim.oracle import adoption, calls, checkpoints, deletions, rolls, samples
from rollbook.sim.oracle.evidence import Evidence, Violation
from rollbook.sim.world import World


def judge(world: World, *, count_known_bugs: bool = False) -> None:
    """With `count_known_bugs`, those that the README lists show in the counts and do not end the run."""
    evidence = Evidence(world.history, world.shape.clock_skew, calm=world.shape.weather == "calm")
    try:
        for pause in world.history.pauses.values():
            if pause.rolling:
                rolls.check_silence(evidence, pause)
                rolls.check_cuts(evidence, pause)
            else:
                checkpoints.check_silence(evidence, pause)
                checkpoints.check_roster(evidence, pause)
            checkpoints.check_rows(evidence, pause)
            checkpoints.check_unconfirmed(evidence, pause)
            checkpoints.check_rollouts(evidence, pause)
            if not pause.rolling:
                checkpoints.check_admission(evidence, pause)
        calls.check_rows(evidence)
        calls.check_restores(evidence)
        calls.check_evictions(evidence)
        calls.check_final(evidence)
        adoption.check_adoptions(evidence)
        deletions.check_omissions(evidence)
        deletions.check_late_calls(evidence)
        deletions.check_endings(evidence)
        samples.check_samples(evidence, world.counts)
        if evidence.known_bugs and not count_known_bugs:
            raise evidence.known_bugs[0]
        world.counts.update({f"known_bug.{each.check}": 1 for each in evidence.known_bugs})
    except Violation as violation:
        world.fail(violation.check, str(violation))
