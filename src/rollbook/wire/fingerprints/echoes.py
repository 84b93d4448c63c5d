"""Echoes: a request that has all of a reply proves it, if nobody else could have written that reply.

`History` takes the digests of replies of text. Those of token ids are taken here. See journal/marks.md.
"""

from collections.abc import Sequence
from hashlib import sha256

from rollbook.core.commands import SentReply
from rollbook.wire import rows
from rollbook.wire.fingerprints.canonical import ECHO_BYTES, Turn

_TELLING_LOGPROB = -22.2
"""32 bits."""
_SOUGHT_REPLIES, _SOUGHT_IDS = 16, 12


def is_telling(logprobs: Sequence[float]) -> bool:
    return sum(logprobs) < _TELLING_LOGPROB


def after_reasoning(logprobs: Sequence[float], reply: Turn) -> Sequence[float]:
    """An echo need not have the reasoning. Engines do not say where that ends, but a word takes a token."""
    if not reply.reasoning:
        return logprobs
    texts = *(part for part in reply.parts if isinstance(part, str)), *(c.arguments for c in reply.calls)
    return logprobs[-1 - sum(len(text.split()) for text in texts) :]


def digest_of_ids(text: bytes) -> bytes:
    return sha256(text).digest()[:ECHO_BYTES]


def last_ids(ids: list[int]) -> bytes:
    return b"," + rows.ids_text(ids[-_SOUGHT_IDS:])


def in_prompt(prompt: bytes, start: int, calls: list[SentReply]) -> tuple[bytes, ...]:
    """The latest of these replies that a prompt of ids has whole, from `start` on."""
    sought = [call for call in calls if call.mark.telling and call.mark.last_ids and not call.discarded]
    return tuple(call.mark.whole[0] for call in sought[-_SOUGHT_REPLIES:] if _has(prompt, start, call))


def _has(prompt: bytes, start: int, call: SentReply) -> bool:
    ending, size, stop = call.mark.last_ids, rows.reply_size(call.basis) + 1, len(prompt)
    for _ in range(_SOUGHT_REPLIES):  # They may all end alike.
        if (at := prompt.rfind(ending, max(0, start - 1), stop)) < 0:
            break
        end = at + len(ending)
        if digest_of_ids(prompt[max(0, end - size) : end]) in call.mark.whole:
            return True
        stop = end - 1
    return False
