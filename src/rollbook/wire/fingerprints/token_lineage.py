"""Which call a prompt of token ids continues: the one whose prompt and reply tokens it starts with.

Such a prompt has no turns, so nothing in it says where a reply ended. The worker gets the digests of the
rollout's replies from the shard, and tries each against the prompt. A client has a reply before it sends a
request that extends it, so the list cannot lack the true parent.
"""

from typing import NamedTuple

from msgspec.structs import replace

from rollbook.core import limits
from rollbook.core.commands import Replies, SentReply
from rollbook.core.lineage import Fingerprint, HistoryDigest, Link
from rollbook.core.shard.state import shortening, tombstones
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints import echoes

_NO_MATCH = Link("unresolved", reason="no_match")


class _Extent(NamedTuple):
    call: SentReply
    start: int
    end: int
    """Where its prompt and its reply end in this prompt's text. Either is 0 if the two differ before that."""

    @property
    def is_match(self) -> bool:
        """Nothing shows that a client has had a reply of no tokens."""
        return 0 < self.start < self.end

    def goes_on_from(self, match: "_Extent") -> bool:
        is_child = match.call.id in self.call.after and not (self.call.discarded or self.call.owed)
        return not self.end and (is_child or match.end <= self.start)


def history_digest(generation: Generation) -> HistoryDigest:
    reply = b"," + rows.ids_text(generation.token_ids)
    cut = any(choice.get("finish_reason") == "length" for choice in generation.completion.get("choices", ()))
    telling = not cut and echoes.is_telling(generation.logprobs) and reply not in generation.prompt
    said = reply if cut else reply[: reply.rfind(b",", 0, -1) + 1]  # Less its end token.
    return HistoryDigest(
        rows.tokens_digest(generation),
        b"",
        b"",
        _size(generation),
        last_ids=echoes.last_ids(generation.token_ids) if telling else b"",
        whole=(echoes.digest_of_ids(reply),),
        telling=telling,
        outline=shortening.sketch(generation.prompt, said),
    )


def with_tokens(own: HistoryDigest, generation: Generation, basis: bytes) -> HistoryDigest:
    """A prompt of ids may go on from a chat call, even after its rollout has only a tombstone."""
    if own.size or not generation.token_ids:
        return own
    whole = rows.whole_prefix(basis)
    return replace(own, size=whole.size, tokens=whole.digest)


def _size(generation: Generation) -> int:
    return len(generation.prompt) + len(rows.ids_text(generation.token_ids))


def digests_at(prompt: bytes, sizes: bytes) -> bytes:
    """For `ListReplies`. A call's tokens can end only where one of the prompt's does."""
    ends = {size for size in memoryview(sizes).cast("I") if prompt[size - 1 : size] == b","}
    return b"".join(reversed(rows.prefix_digests(prompt, list(ends)).values()))


def read(
    request: bytes, prompt: bytes, known: Replies, named: str | None = None
) -> tuple[Fingerprint, tuple[bytes, ...]]:
    """The fingerprint and the echoes of the request with this digest.

    `prompt` is as in a `Generation`, and `named` is the call in its `Rollbook-Parent`.
    """
    found = rows.extents_in(prompt, [call.basis for call in known.calls])
    extents = [_Extent(call, *ends) for call, ends in zip(known.calls, found, strict=True)]
    matched = max((each.end for each in extents if each.is_match), default=0)
    echoed = echoes.in_prompt(prompt, matched, [each.call for each in extents if not each.is_match])
    return _fingerprint(request, prompt, known, extents, named), echoed


def _fingerprint(
    request: bytes, prompt: bytes, known: Replies, extents: list[_Extent], named: str | None
) -> Fingerprint:
    if known.too_many:
        return Fingerprint(request, None, unresolved=Link("unresolved", reason="ambiguous"))
    matches = [each for each in extents if each.is_match]
    longest = max(
        matches, key=lambda match: (match.end, not match.call.discarded, not match.call.owed), default=None
    )
    if buried := _buried(prompt, known.echoes, longest.end if longest else 0):
        return Fingerprint(request, buried)
    if not longest:
        again = any(each.call.root and each.start == len(prompt) for each in extents)
        is_root = again or all(call.discarded for call in known.calls)
        return Fingerprint(request, None, unresolved=None if is_root else _NO_MATCH)
    # One that ends inside the longest one's prompt is its history. Any later one may be what the client had.
    last = [match.call for match in matches if match.end > longest.start]
    parent = longest.call
    # Only an old agent can have these, and the shard knows whether this may be one.
    discarded = tuple(call.id for call in last if call.discarded or (call.owed and not parent.owed))
    rivals = [call for call in last if call.id not in discarded]
    if chosen := next((call for call in rivals if call.id == named), None):
        return Fingerprint(request, chosen.history_digest, follows=chosen.id)
    if any(rival is not parent for rival in rivals):
        ids = tuple(rival.id for rival in rivals[-limits.CANDIDATES_SHOWN :])
        return Fingerprint(request, None, unresolved=Link("unresolved", reason="ambiguous", candidates=ids))
    # The rest of the prompt may have a later reply, with an edit or behind a pruned turn.
    later = [each.call for each in extents if each.start < len(prompt) and each.goes_on_from(longest)]
    if later and not parent.discarded:
        quote = parent.history_digest if all(call.discarded or call.owed for call in later) else None
        return Fingerprint(request, quote, follows=parent.id, unresolved=_NO_MATCH)
    return Fingerprint(request, parent.history_digest, follows=parent.id, discarded=discarded)


def _buried(prompt: bytes, echoes: bytes, beyond: int) -> HistoryDigest | None:
    """A reply in the prompt of which the shard has kept only an echo."""
    known = tombstones.echoes_in(echoes)
    sizes = [size for size in tombstones.sizes_in(known) if beyond < size <= len(prompt)]
    digests = rows.prefix_digests(prompt, sizes).items()
    return next(
        (
            HistoryDigest(digest, b"", b"", size)
            for size, digest in digests
            if tombstones.echo(digest) in known
        ),
        None,
    )
