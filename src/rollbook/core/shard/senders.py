"""Whose a request is, by its key and its URL.

A request is *from this life* if no agent from before the rollout's present life can have sent it. A memory
image keeps its old key, so such a key is served, until one that was made for a later life shows that the
agent is another. A checkpoint keeps that.

In a rollout's first life, one agent may use many keys, such as one for each sub-agent, so they count as one.
The exception is a key that begins the rollout over again: it opens with the very request that another key
opened with. That is a second agent, and neither is trained on with the other's reward.
"""

import sys
from collections.abc import Sequence

from rollbook.core import facts
from rollbook.core.asked import Asked
from rollbook.core.call import Call
from rollbook.core.commands import Arrive, Declare, Refused
from rollbook.core.request import CallRequest, Sender
from rollbook.core.shard.inference.proofs import Shown
from rollbook.core.shard.state.book import Book
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.entry import Entry

_REPLACED = Refused(
    410,
    "agent_replaced",
    "This key was made for an earlier life of the rollout, and another agent has taken it over.",
)


def refusal(book: Book, branch: Branch, sender: Sender | None) -> Refused | None:
    """The answer to a key that is for a later life, or that a later life's key has replaced.

    None serves it.
    """
    if not sender or _is_present(book, branch, sender):
        return None
    if sender.timeline > book.summary.timeline:
        message = f"This key was made for timeline {sender.timeline}, and the run is in an earlier one."
        return Refused(401, "invalid_api_key", message)
    if sender.timeline == book.summary.timeline and sender.life > branch.life:
        message = f"This key was made for life {sender.life}, and the rollout is in life {branch.life}."
        return Refused(401, "invalid_api_key", message)
    if branch.rewound and branch.rewound.refuses_old_keys:
        return _REPLACED
    # A key with no random part is the same in every life, so the new agent may have it too.
    return _REPLACED if sender.name and (branch.rekeyed or sender.made_for < branch.newest_key) else None


def note_key(entry: Entry, rollout: str, asked: Asked) -> None:
    """Records the first use of a key that was made for this life. From then on, older keys are refused."""
    if asked.new_key and not entry.book.branch(rollout).rekeyed:
        entry.add(facts.Rekeyed(rollout))


def asked(
    book: Book,
    arrival: Arrive,
    epoch: int,
    shown: Shown,
    *,
    replay: bool = False,
    unlinked: bool = False,
    opens_like: Sequence[Call] | None = None,
) -> Asked:
    """What the ledger keeps of this request.

    `opens_like` is given for a request that makes a call with no parent. It has the other calls with an equal
    request.
    """
    request = arrival.request
    branch, shard = book.branch(request.rollout), book.summary
    name = request.sender.name if request.sender else ""
    had_a_life = name and request.sender and not _is_present(book, branch, request.sender)
    key = None if not had_a_life and _is_first_life(book, request.rollout) else sys.intern(name)
    opened_by = sys.intern(name) if key is None and opens_like is not None else ""
    if name in branch.other_agents or (opened_by and opens_like and _begins_again(opened_by, opens_like)):
        key = sys.intern(name)
    base = max(1, start.base_epoch) if (start := branch.rewound or book.present.base) else 0
    from_this_life, unlinked = is_from_this_life(book, branch, request), unlinked and base > 0
    overlaps = _overlaps(branch, arrival.unwritten) if arrival.unwritten else ()
    new_key = bool(base and request.sender and _is_present(book, branch, request.sender))
    return Asked(
        epoch=epoch,
        tick=shard.ticks + 1,
        timeline=shard.timeline,
        life=branch.life,
        from_this_life=from_this_life,
        key=key,
        quoted=shown.quoted,
        marked=shown.marked,
        echoed=shown.echoed,
        replay=replay,
        base=base,
        unlinked=unlinked,
        overlaps=overlaps,
        new_key=new_key,
        matched=shown.matched,
        opened_by=opened_by,
        contested=shown.contested,
    )


def _begins_again(key: str, equal: Sequence[Call]) -> bool:
    """Whether another key, and not this one, has the reply to an equal request or is waiting for it."""
    openers = {
        call.asked[0].opened_by for call in equal if call.asked and (call.claim or call.maybe_received)
    }
    return key not in openers and any(openers)


def _overlaps(branch: Branch, unwritten: tuple[str, ...]) -> tuple[str, ...]:
    """The calls among `unwritten` whose replies the request's sender cannot have had yet.

    Only a call's one send counts. If it has had another claim, that may have brought the reply earlier.
    """
    calls = (branch.calls[attempt] for attempt in unwritten if attempt in branch.calls)
    return tuple(call.id for call in calls if call.maybe_received and not (call.trail or call.went_back))


def _is_present(book: Book, branch: Branch, sender: Sender) -> bool:
    """Whether the key was made for the present timeline and life."""
    return (sender.timeline, sender.life) == (book.summary.timeline, branch.life)


def is_from_this_life(book: Book, branch: Branch, request: CallRequest | Declare) -> bool:
    """Whether the URL or the key shows that no agent of an earlier life can have sent the request."""
    if (request.timeline, 1) == (book.summary.timeline, branch.life):
        return True
    return _is_present(book, branch, request.sender) if request.sender else not book.restored_in(branch)


def _is_first_life(book: Book, rollout: str) -> bool:
    """Whether no restore or rewind has touched the rollout since it began.

    The life's first request settles that, since the ledger may forget earlier lives.
    """
    known, branch = book.find(rollout), book.branch(rollout)
    if not known or not (restored_in := book.restored_in(branch)):
        return True
    first = next((call for call in branch.calls.values() if not call.forked_from), None)
    if first and (first.went_back or first.asked):
        return not first.went_back and first.asked[0].key is None
    earlier = any(each.calls or each.begun_in for each in book.served_before(rollout))
    return not (earlier or known.echoes or branch.life > 1 or 0 < branch.begun_in < restored_in)
