"""Echoes: a request that has all of a reply proves it, if nobody else could have written that reply.

`History` takes the digests of replies of text. Those of token ids are taken here. See journal/marks.md.
"""

import re
from collections.abc import Sequence
from hashlib import sha256
from itertools import accumulate, takewhile

from rollbook.common.text import utf8
from rollbook.core.commands import SentReply
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.fingerprints.canonical import ECHO_BYTES, Turn
from rollbook.wire.spellings import spellings

_TELLING_LOGPROB = -22.2
"""32 bits."""
_SOUGHT_REPLIES, _SOUGHT_IDS = 16, 12
_RESPELLED = re.compile(r"\\u....|\\.|\s")
"""A parser may have put these into a call's arguments."""
_UNSPELLED_BYTES = 8
"""More than a token has that is part of a character."""


def is_telling(logprobs: Sequence[float]) -> bool:
    return sum(logprobs) < _TELLING_LOGPROB


def has_telling_answer(made: Generation, reply: Turn) -> bool:
    """An echo need not have the reasoning, and engines do not say where that ends.

    But a word takes a token, and the last tokens that have no more bytes than the answer are all within it.
    """
    if not (telling := is_telling(made.logprobs)) or not reply.reasoning:
        return telling
    said, arguments = (
        [part for part in reply.parts if isinstance(part, str)],
        [c.arguments for c in reply.calls],
    )
    if is_telling(made.logprobs[-1 - sum(len(text.split()) for text in said + arguments) :]):
        return True
    size = sum(len(utf8(text)) for text in said + [_RESPELLED.sub("", each) for each in arguments])
    spelled = [utf8(str(name)) for name in made.names] or spellings(made.completion["choices"][0])
    # The last token may be the one that ends the turn, which no text has.
    sizes = accumulate(_UNSPELLED_BYTES if each is None else len(each) or 1 for each in spelled[-2::-1])
    return is_telling(made.logprobs[-1 - sum(1 for _ in takewhile(size.__ge__, sizes)) :])


def digest_of_ids(text: bytes) -> bytes:
    return sha256(text).digest()[:ECHO_BYTES]


def last_ids(ids: list[int]) -> bytes:
    return b"," + rows.ids_text(ids[-_SOUGHT_IDS:])


def in_prompt(prompt: bytes, start: int, calls: list[SentReply]) -> tuple[bytes, ...]:
    """The latest of these replies that a prompt of ids has whole, from `start` on."""
    sought = [
        call
        for call in calls
        if call.history_digest.telling and call.history_digest.last_ids and not call.discarded
    ]
    return tuple(
        call.history_digest.whole[0] for call in sought[-_SOUGHT_REPLIES:] if _has(prompt, start, call)
    )


def _has(prompt: bytes, start: int, call: SentReply) -> bool:
    ending, size, stop = call.history_digest.last_ids, rows.reply_size(call.basis) + 1, len(prompt)
    for _ in range(_SOUGHT_REPLIES):  # They may all end alike.
        if (at := prompt.rfind(ending, max(0, start - 1), stop)) < 0:
            break
        end = at + len(ending)
        if digest_of_ids(prompt[max(0, end - size) : end]) in call.history_digest.whole:
            return True
        stop = end - 1
    return False
