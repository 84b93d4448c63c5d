"""Every check of a finished history."""

from collections import Counter

from rollbook.sim.oracle import (
    adoption,
    calls,
    checkpoints,
    deletions,
    efforts,
    forks,
    lives,
    rewinds,
    rolls,
    samples,
    saving,
    settings,
)
from rollbook.sim.oracle.evidence import Evidence, Violation
from rollbook.sim.world import World

_COUNTED = "anothers_retry", "anothers_unread", "equal_parent", "quoted_while_owed"


def judge(world: World, *, count_known_bugs: bool = False) -> None:
    """With `count_known_bugs`, some bugs that the manual lists only show in the counts."""
    history, shape, known_bugs = world.history, world.shape, list[Violation]()
    try:
        lives.place(history, world.logs)
        rewinds.check_rewinds(history)
        if history.families:
            forks.check_answers(Evidence(history, shape))
        for pause in history.pauses.values():
            checkpoints.check_totals(pause)
        for view in lives.views(history):
            evidence = Evidence(view, shape)
            _check(evidence, world.counts)
            known_bugs += evidence.known_bugs
        for bug in known_bugs:
            if not (count_known_bugs and bug.check in _COUNTED):
                raise bug
        world.counts.update({f"known_bug.{each.check}": 1 for each in known_bugs})
    except Violation as violation:
        world.fail(violation.check, str(violation))


def _check(evidence: Evidence, counts: Counter[str]) -> None:
    for pause in evidence.history.pauses.values():
        if pause.rolling:
            rolls.check_silence(evidence, pause)
            rolls.check_safe_points(evidence, pause)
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
    saving.check_saving(evidence, counts)
    deletions.check_omissions(evidence)
    deletions.check_late_calls(evidence)
    deletions.check_endings(evidence)
    rewinds.check_endings(evidence)
    settings.check_settings(evidence, counts)
    forks.check_listed(evidence)
    samples.check_samples(evidence, counts)
    efforts.check_efforts(evidence, counts)
