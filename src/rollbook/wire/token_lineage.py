"""Which call a prompt of token ids continues: the one whose prompt and reply tokens it starts with.

Such a prompt has no turns, so nothing in it says where a reply ended. The worker gets the digests of the
rollout's replies from the shard, and tries each against the prompt. A client has a reply before it sends a
request that extends it, so the list cannot lack the true parent.
"""

from hashlib import sha256
from typing import NamedTuple

from msgspec.structs import replace

from rollbook.core import limits
from rollbook.core.commands import Replies, SentReply
from rollbook.core.lineage import Fingerprint, Gist, Link, Mark, Quote
from rollbook.core.shard import graves
from rollbook.wire import rows
from rollbook.wire.engine import Generation

_LEAST_TURN_TOKENS = 16
"""A prompt that goes on from a reply is longer than that call's by this much, or else by the whole reply."""
_LAST_IDS, _LEAST_IDS = 12, 4
"""They end in the end token, as only a whole turn does. Fewer than the least could be anything."""
_SOUGHT_REPLIES = 16
_NO_MATCH = Link("unresolved", reason="no_match")


class _Match(NamedTuple):
    call: SentReply
    start: int
    end: int
    """Where its reply lies in the prompt's text."""


def mark(generation: Generation) -> Mark:
    ids = generation.token_ids
    last_ids = b"," + rows.ids_text(ids[-_LAST_IDS:]) if len(ids) >= _LEAST_IDS else b""
    chain, all_ids = rows.tokens_digest(generation), _short(rows.ids_text(ids))
    return Mark(chain, b"", b"", _size(generation), last_ids=last_ids, all_ids=all_ids)


def _short(text: bytes) -> bytes:
    return sha256(text).digest()[: Gist.BYTES]


def with_tokens(own: Mark, generation: Generation, basis: bytes) -> Mark:
    """A prompt of ids may go on from a chat call, even after its rollout has only a grave."""
    if own.size or not generation.token_ids:
        return own
    return replace(own, size=_size(generation), tokens=rows.tokens_digest_of(basis))


def _size(generation: Generation) -> int:
    return len(generation.prompt) + len(rows.ids_text(generation.token_ids))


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
    compared = source.start if source else longest.end if longest else 0
    if later := _last_in(prompt, compared, known.calls, longest and longest.call) or (source and source.call):
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=Quote(later.id))
    if not longest:
        again = any(c.root and start == len(prompt) for c, (start, _) in zip(known.calls, found, strict=True))
        if again or all(call.discarded for call in known.calls):
            return Fingerprint(request, None)
        first = Quote() if _too_short_to_quote(prompt, known.calls) else None
        return Fingerprint(request, None, unresolved=_NO_MATCH, goes_on_from=first)
    discarded = [match.call.id for match in matches if match.end > longest.start and match.call.discarded]
    return Fingerprint(request, longest.call.mark, follows=longest.call.id, discarded=tuple(discarded))


def _last_in(prompt: bytes, start: int, calls: list[SentReply], after: SentReply | None) -> SentReply | None:
    """The reply that comes last in the rest of the prompt. What lay before it has been pruned or changed."""
    calls = _thread_from(after, calls) if after else calls
    kept = [call for call in calls if call is after or (call.mark.last_ids and not call.discarded)]
    places = range(max(bool(after), len(kept) - _SOUGHT_REPLIES), len(kept))
    end = 0
    for at in reversed(places):
        end = _end_of(kept[at], prompt, max(start, end), len(prompt)) or end
    alike = [at for at in places if prompt.endswith(kept[at].mark.last_ids, 0, end)]
    return kept[max(alike, key=lambda at: (_run_of(kept[: at + 1], prompt, end), at))] if alike else None


def _thread_from(first: SentReply, calls: list[SentReply]) -> list[SentReply]:
    """Another thread's reply, such as a sub-agent's report, is only a turn of this one."""
    thread = {first.id: first}
    for call in calls:
        if not thread.keys().isdisjoint(call.after):
            thread[call.id] = call
    return [*thread.values()]


def _end_of(call: SentReply, prompt: bytes, start: int, stop: int) -> int:
    """Where its last ids last end in that part of the prompt, or 0."""
    at = prompt.rfind(call.mark.last_ids, max(start - 1, 0), stop)
    return at + len(call.mark.last_ids) if at >= 0 else 0


def _run_of(calls: list[SentReply], prompt: bytes, end: int) -> int:
    """How many of these replies the prompt has whole, going back from `end` to the first that differs."""
    run = 0
    for call in calls[: -_SOUGHT_REPLIES - 1 : -1]:
        stop = _end_of(call, prompt, 0, end)
        end = stop - rows.reply_size(call.basis)
        if end < 0 or _short(prompt[end:stop]) != call.mark.all_ids:
            break
        run += 1
        if call.mark.all_ids != calls[-1].mark.all_ids:
            break
    return run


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
