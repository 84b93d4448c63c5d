"""A request that ends in an assistant turn for the model to go on with.

If that turn is an earlier call's reply, that call is the parent. Otherwise the harness wrote it, as the start
of this call's reply, and the parent is the call that the history before it quotes.
"""

from rollbook.core.call import Call
from rollbook.core.lineage import STEP_BYTES, Fingerprint
from rollbook.core.shard.rollout import Branch


def may_be_a_reply(fingerprint: Fingerprint, parent: Call, branch: Branch) -> bool:
    """Whether the client has had another kind of answer to these very turns, which it may have edited.

    Then the true parent may be that call, and not the `parent` that the history before the prefill quotes.
    """
    own = fingerprint.steps_after(parent.mark)
    return parent.has_child and any(
        call.parent.id == parent.id
        and call.maybe_received
        and call.request != fingerprint.request
        and call.steps != own
        and (not call.steps or own[:-STEP_BYTES] in (call.steps, call.steps[:-STEP_BYTES]))
        for call in branch.calls.values()
    )
