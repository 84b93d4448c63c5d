"""Why a history matches no call, and where it first differs. This explains a link and never makes one."""

from rollbook.core import limits
from rollbook.core.call import Call
from rollbook.core.lineage import ROLES, STEP_BYTES, Fingerprint, HistoryDigest, Link, step
from rollbook.core.shard.state.branch import Branch

_STEPS_PER_CALL = 8
"""Looking at a call takes as long as looking at this many steps."""


def explainable(branch: Branch) -> bool:
    """Whether a search of its calls is quick enough for an arrival. Once false, this stays false."""
    index = branch.indexed()
    size = index.step_bytes if index else sum(len(call.steps) for call in branch.calls.values())
    return size // STEP_BYTES + _STEPS_PER_CALL * len(branch.calls) <= limits.EXPLAINED_STEPS


def explain(fingerprint: Fingerprint, branch: Branch) -> Link:
    """The link for a request that has an assistant turn, but no parent in its rollout's `branch`.

    Each step hashes all that came before it, so a step that any call has is a prefix that it shares.
    """
    steps = split_steps(fingerprint.steps[: fingerprint.quoted_size])
    if not steps or not fingerprint.quote or not explainable(branch) or lacks_its_start(branch):
        return Link("unresolved", reason="no_match")
    others = [call for call in branch.calls.values() if call.request != fingerprint.request]
    replies: dict[bytes, list[Call]] = {}
    for call in others:
        for chain in call.history_digest.chains if call.history_digest else ():
            replies.setdefault(step("assistant", chain), []).append(call)
    known = {own for call in others for own in split_steps(call.steps)}.union(replies)
    turn = next((at for at, own in enumerate(steps) if own not in known), len(steps) - 1)
    parents = {call.parent.id for call in branch.calls.values()}
    if (heads := replies.get(steps[turn - 1])) and turn and not any(call.id in parents for call in heads):
        # No call goes on from that reply, so what follows is merely new, up to the next assistant turn.
        turn = next(at for at in range(turn, len(steps)) if ROLES.get(steps[at][:1]) == "assistant")
    role = ROLES.get(steps[turn][:1], "other")

    if not others:
        detail = "no_earlier_call"
    elif role == "tools":
        detail = "tools_changed"
    elif role != "assistant":
        detail = "turn_changed"
    elif steps[turn] in replies:
        detail = _unusable(fingerprint.quote, replies[steps[turn]])
    elif any(call.maybe_received and call.steps.endswith(steps[turn - 1]) for call in others):
        detail = "reply_edited"
    else:
        detail = "reply_unknown"

    intact = next((replies[own] for own in reversed(steps[:turn]) if own in replies), [])
    received = [call.id for call in intact if call.maybe_received]
    after = received[0] if len(received) == 1 else None
    return Link("unresolved", reason="no_match", detail=detail, turn=turn, role=role, after=after)


def lacks_its_start(branch: Branch) -> bool:
    """A prefix has only the steps that its parent kept. Without the first, every history differs there."""
    return (prefix := branch.prefix) is not None and ROLES.get(prefix.steps[:1]) != "tools"


def _unusable(quote: HistoryDigest, equal: list[Call]) -> str:
    """Why none of these calls is the parent, although each has the very turns that were quoted."""
    received = [call.history_digest for call in equal if call.maybe_received and call.history_digest]
    if not received:
        return "reply_never_sent"
    if all(
        history_digest.tidied == quote.chain and history_digest.ids != quote.ids
        for history_digest in received
    ):
        return "reply_edited"
    return (
        "other_call" if any(quote.reasoning in (b"", m.reasoning) for m in received) else "reasoning_changed"
    )


def split_steps(steps: bytes) -> list[bytes]:
    return [steps[at : at + STEP_BYTES] for at in range(0, len(steps), STEP_BYTES)]
