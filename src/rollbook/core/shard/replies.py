"""The replies that a rollout's client may have, for a worker to look for in a prompt of token ids."""

from rollbook.core import limits
from rollbook.core.call import Call
from rollbook.core.commands import Refused, Replies, SentReply, rollout_ended
from rollbook.core.shard.lookup import Lookup


def sent(book: Lookup, rollout: str) -> Replies | Refused:
    known, calls = book.find(rollout), (branch := book.branch(rollout)).calls
    if branch.ended:
        return rollout_ended(branch.ended.ending)
    if len(calls) > limits.TOKEN_PARENTS:
        return Replies([], too_many=True)
    discarded = {call.id: call for call in book.discarded(rollout)}
    if len(calls) + len(discarded) > 2 * limits.TOKEN_PARENTS:
        return Replies([], too_many=True)
    replies = [
        SentReply(
            call.id, call.mark, call.basis, call.parent.link == "root", call.id in discarded, _after(call)
        )
        for call in (calls | discarded).values()
        if call.mark and call.maybe_received
    ]
    return Replies(replies, known.echoes if known else b"")


def _after(call: Call) -> tuple[str, ...]:
    one = call.parent.id or (call.quote and call.quote.call)
    return (one,) if one else call.parent.candidates or ()
