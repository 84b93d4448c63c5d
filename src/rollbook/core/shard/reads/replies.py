"""The replies that a rollout's client may have, for a worker to look for in a prompt of token ids.

A long rollout has too many to send. The worker is then told at which places to take its prompt's digests, and
asks again with those. It gets the calls that they show to bear on the link, and the latest few.
"""

from collections.abc import Iterable, Reversible
from itertools import islice

from rollbook.core import limits
from rollbook.core.basis import DIGEST_BYTES, decode_basis
from rollbook.core.call import DISCARDED, Call
from rollbook.core.commands import ListReplies, Refused, Replies, SentReply, rollout_ended
from rollbook.core.shard.state.branch import Branch
from rollbook.core.shard.state.lookup import Lookup

_FEW = 32
"""Of each kind of call. Two equal ones say as much as any number."""


def sent(book: Lookup, query: ListReplies) -> Replies | Refused:
    known, branch = book.find(query.rollout), book.branch(query.rollout)
    if branch.ended:
        return rollout_ended(branch.ended.ending)
    echoes = known.echoes if known else b""
    if len(branch.calls) <= limits.TOKEN_PARENTS:
        discarded = {call.id: call for call in book.discarded(query.rollout)}
        if len(branch.calls) + len(discarded) <= 2 * limits.TOKEN_PARENTS:
            calls = (
                call
                for call in (branch.calls | discarded).values()
                if call.history_digest and call.maybe_received
            )
            return Replies([_reply(call, call.id in discarded) for call in calls], echoes)
    search = _Search(branch, book.served_before(query.rollout))
    if query.digests is None or not search.complete:
        return Replies([], too_many=True, sizes=search.sizes() if search.complete else None)
    return Replies(search.bearing_on(query.digests), echoes)


def _reply(call: Call, discarded: bool) -> SentReply:
    assert call.history_digest
    root, owed = call.parent.link == "root", call.beyond_restored_client
    return SentReply(
        call.id, call.history_digest, call.basis, root, discarded, call.sources, owed, call.source
    )


class _Search:
    def __init__(self, present: Branch, past: list[Branch]) -> None:
        self._present, self._branches = present, [present, *past]
        self._indexes = [branch.prefixes() for branch in self._branches]
        self.complete = all(index.complete for index in self._indexes)

    def sizes(self) -> bytes:
        return b"".join(index.sizes.tobytes() for index in self._indexes)

    def bearing_on(self, packed: bytes) -> list[SentReply]:
        """`packed` has the prompt's digests, the longest first."""
        digests = (packed[at : at + DIGEST_BYTES] for at in range(0, len(packed), DIGEST_BYTES))
        chosen, longest, begun, start = list[Call](), list[Call](), 0, b""
        for digest in digests:
            if digest == start:
                break  # What ends inside the longest one's prompt is only its history.
            # The prompt itself may be that of a call. The next longest may be one whose reply was edited.
            if (
                not longest
                and begun < 2
                and (asked := self._latest(i.asked.get(digest) for i in self._indexes))
            ):
                chosen, begun = chosen + asked, begun + 1
            chosen += (whole := self._latest(index.whole.get(digest) for index in self._indexes))
            if whole and not longest:
                prompts = (decode_basis(call.basis[1:]).prefixes[-2] for call in whole)
                longest, start = whole, min(prompts, key=lambda prompt: prompt.size).digest
        for call in longest:
            chosen += self._latest(index.following.get(call.id) for index in self._indexes)
        latest = self._latest(branch.calls.values() for branch in self._branches)
        calls = {call.id: call for call in (*chosen, *latest)}
        return [_reply(call, self._is_discarded(call)) for call in sorted(calls.values(), key=self._place)]

    def _latest(self, lists: Iterable[Reversible[Call] | None]) -> list[Call]:
        """Of each branch's list, the last few that a client may have. A past one gives only its own."""
        found = list[Call]()
        for branch, calls in zip(self._branches, lists, strict=True):
            had = (call for call in reversed(calls or ()) if call.basis and call.maybe_received)
            found += islice(had if branch is self._present else filter(self._is_discarded, had), _FEW)
        return found

    def _is_discarded(self, call: Call) -> bool:
        return not (same := self._present.calls.get(call.id)) or same.state is DISCARDED

    def _place(self, call: Call) -> tuple[int, int]:
        indexes = islice(enumerate(self._indexes), self._is_discarded(call), None)
        return next((at, index.places[call.id]) for at, index in indexes if call.id in index.places)
