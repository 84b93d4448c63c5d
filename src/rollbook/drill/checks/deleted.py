"""Part of promise 1. A deleted rollout leaves the ledger and later checkpoints, and stays in earlier ones."""

from rollbook.drill.checks.history import History
from rollbook.drill.checks.verdict import Verdict
from rollbook.drill.record import Pause


def check(history: History, verdict: Verdict) -> None:
    audits = [(each, {row.rollout for row in each.rows}) for each in history.listings("audit")]
    for deletion in history.record.deletions:
        rollouts = set(deletion.rollouts)
        verdict.count("rollouts deleted", len(rollouts))
        for listing, listed in audits:
            if listing.timeline == deletion.timeline and listing.at > deletion.ended:
                for rollout in rollouts & listed:
                    verdict.violate("not deleted", f"timeline {listing.timeline} still lists {rollout}")
    for restore in history.record.restores:
        earlier = (each for each in history.record.deletions if each.timeline < restore.timeline)
        back = {row.rollout for row in history.base(restore.timeline).values()}
        back.intersection_update(rollout for each in earlier for rollout in each.rollouts)
        verdict.count("deleted rollouts that a restore brought back", len(back))


def omitted(history: History, pause: Pause, verdict: Verdict) -> set[str]:
    """The rollouts that this checkpoint rightly lacks. One deleted around its close is whole or absent."""
    present, gone = {row.rollout for row in history.checkpoints[pause.name].values()}, set[str]()
    for deletion in history.record.deletions:
        rollouts = set(deletion.rollouts) if deletion.timeline == pause.timeline else set()
        if deletion.ended < pause.began:
            verdict.count("deleted rollouts left out", len(rollouts - present))
            for rollout in rollouts & present:
                verdict.violate("not deleted", f"{pause.name} has {rollout}, which was deleted before it")
        if deletion.began < (pause.prepared or pause.ended):
            gone |= rollouts - present
        elif deletion.began < (pause.released or pause.ended):
            verdict.count("rollouts deleted in a pause", len(rollouts))
    return gone
