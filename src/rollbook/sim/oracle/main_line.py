"""A trainer that ends a rollout as the guide says loses no reply of its agent's main line.

That is each reply which the agent sent back in a later request, and its last if the trainer names it. This
goes by what the agent sent and was answered, and knows nothing of keys, chains or what the ledger kept.
"""

from collections.abc import Iterator

from rollbook.sim.history import Exchange
from rollbook.sim.oracle.evidence import Evidence, Violation
from rollbook.sim.oracle.proofs import Life, Proofs

_TURNED_AWAY = "agent_replaced", "discarded_history", "timeline_ended", "rollout_ended"


def check_main_line(evidence: Evidence, name: str, proofs: Proofs, kept: set[str]) -> int:
    """Returns its length, or 0 unless any agent before a restored one was gone or refused."""
    if not (ending := proofs.ending()):
        return 0
    heard = [each for life in proofs.lives for each in life.timely if each.refusal not in _TURNED_AWAY]
    went_back = any(each.timeline > 1 for each in heard)
    if any(each.stale for each in heard) or (went_back and not ending.one_agent):
        return 0
    line = {call for call in (ending.ack, ending.latest) if call}
    for life in proofs.lives:
        for request in _answered(life):
            line.update(_sent_back(evidence, request))
    if lost := line - kept:
        raise Violation("main_line", f"{name} does not train on {min(lost)}, which was sent back.")
    return len(line)


def _answered(life: Life) -> Iterator[Exchange]:
    """Those that got a reply, or a refusal which no client retries, and came before the life's close."""
    by = life.moment.hold[0] if life.moment.hold else life.moment.began_at
    yield from life.sure
    yield from (each for each in life.timely if each.refusal == "budget_spent" and each.served_until < by)


def _sent_back(evidence: Evidence, request: Exchange) -> Iterator[str]:
    """No request shows which of equal replies, or a likely one."""
    prompt, calls, life = request.prompt, evidence.history.calls, request.timeline
    by = min(request.admitted_at, request.served_until)
    sent = [
        calls[call].history_digest
        for call in evidence.made[prompt.rollout]
        if evidence.may_have(call, life)
        if any(each.ready_at < by for each in evidence.sends[call])
    ]
    found = list(prompt.by_id)
    if prompt.parent and sum(each.chain == calls[prompt.parent].history_digest.chain for each in sent) == 1:
        found.append(prompt.parent)
    for call in prompt.echoes:
        if (
            calls[call].history_digest.telling
            and sum(each.whole == calls[call].history_digest.whole for each in sent) == 1
        ):
            found.append(call)
    return (call for call in found if evidence.surely_has(call, life, by))
