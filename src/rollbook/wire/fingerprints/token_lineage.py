"""Which call a prompt of token ids continues: the one whose prompt and reply tokens it starts with.

Such a prompt has no turns, so nothing in it says where a reply ended. The worker gets the digests of the
rollout's replies from the shard, and tries each against the prompt. A client has a reply before it sends a
request that extends it, so the list cannot lack the true parent.
"""

from typing import NamedTuple

from msgspec.structs import replace

from rollbook.core import limits
from rollbook.core.commands import Replies, SentReply
from rollbook.core.lineage import Fingerprint, Link, Mark, Quote
from rollbook.core.shard.state import tombstones as graves
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints import changed_ids, id_turns

_LEAST_TURN_TOKENS = 16
"""A prompt that goes on from a reply is longer than that call's by this much, or else by the whole reply."""
_NO_MATCH = Link("unresolved", reason="no_match")


class _Match(NamedTuple):
    call: SentReply
    start: int
    end: int
    """Where its reply lies in the prompt's text."""


def mark(generation: Generation) -> Mark:
    return Mark(
        rows.tokens_digest(generation),
        b"",
        b"",
        _size(generation),
        last_ids=changed_ids.last_ids(generation.prompt, generation.token_ids),
        sketch=changed_ids.sketch(rows.ids_text(generation.token_ids)),
        stem=changed_ids.stem(generation.prompt),
        asked=changed_ids.asked(generation.prompt),
        asked_sketch=changed_ids.asked_sketch(generation.prompt),
    )


def with_tokens(own: Mark, generation: Generation, basis: bytes) -> Mark:
    """A prompt of ids may go on from a chat call, even after its rollout has only a grave."""
    if own.size or not generation.token_ids:
        return own
    return replace(own, size=_size(generation), tokens=rows.tokens_digest_of(basis))


def _size(generation: Generation) -> int:
    return len(generation.prompt) + len(rows.ids_text(generation.token_ids))


def digests_at(prompt: bytes, sizes: bytes) -> bytes:
    """For `ListReplies`. A call's tokens can end only where one of the prompt's does."""
    ends = {size for size in memoryview(sizes).cast("I") if prompt[size - 1 : size] == b","}
    return b"".join(reversed(rows.prefix_digests(prompt, list(ends)).values()))


def fingerprint(request: bytes, prompt: bytes, known: Replies) -> Fingerprint:
    """Of the request with this digest. `prompt` is as in a `Generation`."""
    if known.too_many:
        return Fingerprint(request, None, unresolved=Link("unresolved", reason="ambiguous"))
    found = rows.extents_in(prompt, [call.basis for call in known.calls])
    matches = [
        _Match(call, start, end)
        for call, (start, end) in zip(known.calls, found, strict=True)
        if 0 < start < end  # Nothing shows that a client has had a reply of no tokens.
    ]
    longest = max(matches, key=lambda match: (match.end, not match.call.discarded), default=None)
    if buried := _buried(prompt, known.echoes, longest.end if longest else 0):
        return Fingerprint(request, buried)
    # One that ends inside the longest one's prompt is its history. Any later one may be what the client had.
    rivals = [m.call for m in matches if longest and m.end > longest.start and not m.call.discarded]
    if longest and any(rival is not longest.call for rival in rivals):
        ids = tuple(rival.id for rival in rivals[-limits.CANDIDATES_SHOWN :])
        return Fingerprint(request, None, unresolved=Link("unresolved", reason="ambiguous", candidates=ids))
    # It has all of a later call's prompt and then more, which may be that call's reply with an edit.
    edited = [
        _Match(call, start, end)
        for call, (start, end) in zip(known.calls, found, strict=True)
        if not end and (longest.end if longest else 1) <= start < len(prompt)
        if longest or not call.discarded
    ]
    source = max(reversed(edited), key=lambda match: (match.start, not match.call.discarded), default=None)
    if source or longest:
        begun, compared = (source.call, source.start) if source else (None, longest.end if longest else 0)
    else:
        begun, compared = changed_ids.with_stem_of(prompt, known.calls)
    asked = max((start for start, _ in found), default=0)
    try:
        later = changed_ids.last_in(prompt, compared, known.calls, longest and longest.call, asked)
    except changed_ids.TooMany:
        return Fingerprint(request, None, unresolved=_NO_MATCH)
    if not (later or begun or longest):
        later = changed_ids.far_back(prompt, known.calls)
    if later and later.discarded:
        if longest and changed_ids.surely_has(prompt, later, known.calls):
            return Fingerprint(request, later.mark, follows=later.id)
        before = begun or (longest and longest.call)
        quote = Quote(before.id) if before else None
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=quote, discarded=(later.id,))
    if not later and begun and id_turns.only_adds_a_turn(prompt, begun):
        quote = Quote(begun.after[-1]) if begun.after else Quote() if begun.first else None
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=quote)
    if last := later or begun:
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=Quote(last.id))
    if not longest:
        again = any(c.root and start == len(prompt) for c, (start, _) in zip(known.calls, found, strict=True))
        if again or all(call.discarded for call in known.calls):
            return Fingerprint(request, None)
        anew = _too_short_to_quote(prompt, known.calls) or id_turns.begins_anew(prompt, known.calls)
        first = Quote() if anew and not known.some else None
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=first)
    if longest.call.discarded and (slid := changed_ids.ending_like(longest.call, known.calls)):
        quote = Quote(slid.id)
        return Fingerprint(
            request, None, unresolved=_NO_MATCH, goes_on_from=quote, discarded=(longest.call.id,)
        )
    others = [call for call, (start, _) in zip(known.calls, found, strict=True) if start < len(prompt)]
    if not longest.call.discarded and id_turns.has_later_reply(prompt, longest.call, others):
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=Quote(longest.call.id))
    discarded = [match.call.id for match in matches if match.end > longest.start and match.call.discarded]
    return Fingerprint(request, longest.call.mark, follows=longest.call.id, discarded=tuple(discarded))


def _too_short_to_quote(prompt: bytes, calls: list[SentReply]) -> bool:
    length, counts = (
        prompt.count(b","),
        (rows.token_counts(call.basis) for call in calls if not call.discarded),
    )
    return all(length < min(whole, asked + _LEAST_TURN_TOKENS) for asked, whole in counts)


def _buried(prompt: bytes, echoes: bytes, beyond: int) -> Mark | None:
    """A reply in the prompt of which the shard has kept only an echo."""
    known = graves.echoes_in(echoes)
    sizes = [size for size in graves.sizes_in(known) if beyond < size <= len(prompt)]
    digests = rows.prefix_digests(prompt, sizes).values()
    return next((Mark(digest, b"", b"") for digest in digests if graves.echo(digest) in known), None)
