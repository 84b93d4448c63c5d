"""A branch's saved tokens: whose they are, which a checkpoint has, and how facts change them."""

from collections.abc import Iterator, Mapping

from msgspec.structs import replace

from rollbook.core import facts
from rollbook.core.call import Call
from rollbook.core.saved_tokens import Chunk, SavedTokens

Calls = Mapping[str, Call]


def successors(calls: Calls, id: str) -> Iterator[Call]:
    """That call, and each that has in turn adopted its generation. The last one has the reply, if any has."""
    call = calls.get(id)
    while call:
        yield call
        call = calls.get(call.adoption.adopter or "") if call.adoption else None


def owner(calls: Calls, writer: str) -> Call | None:
    return [None, *successors(calls, writer)][-1]


def as_of(saved: list[SavedTokens], calls: Calls, epoch: int) -> list[SavedTokens]:
    """As a restore of that checkpoint gives them. It has none that are in a reply which a client may have."""
    return [
        SavedTokens(
            each.request,
            each.parent,
            each.source,
            each.key,
            tuple(Chunk(chunk.stored, 0) for chunk in chunks),
        )
        for each in saved
        if (chunks := each.chunks_in(epoch))
        and not any(c.in_checkpoint(epoch) or c.unconfirmed_in(epoch) for c in successors(calls, each.writer))
    ]


def apply(saved: list[SavedTokens], calls: Calls, fact: facts.TokensFact) -> None:
    match fact:
        case facts.TokensSaved(place=None):
            call, chunks = calls[fact.call], (Chunk(fact.stored, fact.epoch),)
            writer = call.id, fact.draw
            saved.append(
                SavedTokens(call.request, call.parent.id, call.source, call.key, chunks, *writer, writer)
            )
        case facts.TokensSaved(place=int(at)):
            saved[at] = replace(saved[at], chunks=(*saved[at].chunks, Chunk(fact.stored, fact.epoch)))
        case facts.TokensTaken(place=at):
            saved[at] = replace(saved[at], writer=fact.call, draw=0)
        case facts.TokensSpent(place=at):
            saved[at] = replace(saved[at], spent_in=fact.epoch)


def relocated(saved: SavedTokens, moves: dict[int, int]) -> SavedTokens:
    chunks = (
        Chunk(chunk.stored._replace(entry=moves.get(chunk.stored.entry, chunk.stored.entry)), chunk.epoch)
        for chunk in saved.chunks
    )
    return replace(saved, chunks=tuple(chunks))
