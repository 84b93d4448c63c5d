"""How releases before frame format 6 judged a rollout: a reply was trained on unless a sign spoke against it.

This is frozen, so that what they stored gives the samples that it gave. See `verdicts.py` for today's rule.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from rollbook.core import facts
from rollbook.core.asked import Proof
from rollbook.core.call import DELIVERED, Call
from rollbook.core.epochs import count_in, is_set


class Verdict(NamedTuple):
    proof: Proof
    left_out: str | None = None
    detail: str | None = None
    """The call that superseded it."""


def judge(calls: Sequence[Call], ended: facts.Ended | None, epoch: int | None) -> dict[str, Verdict]:
    """On each delivered one of a rollout's calls, which are those of checkpoint `epoch` or of the present.

    A call is never left out unless all that descend from it are.
    """
    delivered = [call for call in calls if call.state is DELIVERED]
    proofs = _proofs(delivered, epoch)
    behind = _left_behind(delivered, proofs, epoch)
    # A receipt speaks for its own reply alone, and not for those that were delivered before it.
    last_proven = max((call.delivery for call in delivered if proofs[call.id] != "socket"), default=-1)
    for call in delivered:
        if proofs[call.id] == "socket" and _by_then(call.read_in, epoch):
            proofs[call.id] = "acked"
    best: dict[bytes, tuple[tuple[bool, int, int], str]] = {}
    for call in delivered:
        rank = proofs[call.id] != "socket", count_in(call.tries, epoch), call.delivery
        out = call.id in behind or (
            proofs[call.id] == "socket" and call.superseded_in(epoch) not in (None, call.id)
        )
        if not out and (call.request not in best or rank > best[call.request][0]):
            best[call.request] = rank, call.id
    # Otherwise the trainer has not said where the agent stopped, and a last reply is never quoted.
    tail_is_suspect = ended and (ended.ending == "cancelled" or ended.named_last_call)

    def verdict(call: Call, proof: Proof) -> Verdict:
        if call.id in behind:
            return Verdict(proof, "left_behind")
        instead = best[call.request][1] if call.request in best else call.superseded_by
        if proof == "socket" and call.id not in (instead, call.superseded_in(epoch)):
            return Verdict(proof, "superseded", instead)
        if proof == "socket" and tail_is_suspect and call.delivery > last_proven:
            return Verdict(proof, "unproven")
        return Verdict(proof)

    return {call.id: verdict(call, proofs[call.id]) for call in delivered}


def superseded(rows: Sequence[Call], epoch: int) -> dict[str, str | None]:
    """By which call, for those rows of checkpoint `epoch` whose rival a restore would otherwise disarm.

    A held call becomes owed, and a receipt is forgotten. Neither says anything for the calls that they beat.
    One that its receipt kept beside its equals names itself, and is superseded by none.
    """
    found = {call.id: call.superseded_in(epoch) for call in rows if call.superseded_by}
    rivals = {call.id for call in rows if call.held_in(epoch) or _by_then(call.read_in, epoch)}
    if rivals and len({call.request for call in rows}) < len(rows):
        judged = judge(rows, None, epoch)
        kept = Counter(call.request for call in rows if not judged[call.id].left_out)
        found |= {id: each.detail for id, each in judged.items() if each.detail in rivals}
        found |= {c.id: c.id for c in rows if _by_then(c.read_in, epoch) and kept[c.request] > 1}
    return found


def _by_then(since: int, epoch: int | None) -> bool:
    return 0 < since <= (epoch or since)


def _proofs(delivered: list[Call], epoch: int | None) -> dict[str, Proof]:
    """A child is itself a quote. Stored checkpoints have some whose quote is dated an epoch after them."""
    parents = {call.parent.id for call in delivered}

    def proof(call: Call) -> Proof:
        if _by_then(call.acked_in, epoch):
            return "acked"
        return "quoted" if _by_then(call.quoted_in, epoch) or call.id in parents else "socket"

    return {call.id: proof(call) for call in delivered}


def _left_behind(delivered: list[Call], proofs: dict[str, Proof], epoch: int | None) -> set[str]:
    behind, needed = set[str](), set[str | None]()
    for call in reversed(delivered):
        if is_set(call.left_behind, epoch) and proofs[call.id] != "acked" and call.id not in needed:
            behind.add(call.id)
        else:
            needed.add(call.parent.id)
    return behind
