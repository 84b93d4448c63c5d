"""A request's special tokens that have no bars and begin or end no user's turn, such as `<filename>`.

No route lists a model's special tokens. So the server is asked about each tag when it is first seen.
"""

import asyncio
import re

import _rollbook_native as native

from rollbook.engines.workarounds.asking import Asked, ids_of, tokens_among
from rollbook.protocol.waiting import every
from rollbook.wire.parsing.bounds import too_complex

TAGS = r'<[^\s<>"\\]{1,64}>', r"\[(?:(?:/?[A-Z_]{3,32}|gMASK)\]|e~\[)"
MOST_SPELLINGS = 65_536

_IN_JSON = [re.compile(each.encode()) for each in TAGS]
_OUTLINES = (
    (b"<", bytes(range(256)).translate(None, b' <>"\\')),
    (b"[", b"ABCDEFGHIJKLMNOPQRSTUVWXYZ_/ge~"),
)
"""For each of `TAGS`, its first byte and what may come before its last. The patterns see only such places."""
_BARRED = (b"<|", "<\uff5c".encode())
_LONGEST, _STEP_BYTES = 66, 2**18
_A_QUESTION, _AT_ONCE = 2048, 16
_REMEMBERED = 2 * MOST_SPELLINGS
_NUMBER = "731905846273"


class UnwrittenTokens:
    def __init__(self) -> None:
        self._special: set[bytes] = set()
        self._plain: set[bytes] = set()

    async def within(self, text: bytes, written: set[str], settled: set[str], asked: Asked) -> set[str]:
        """All but the `settled`. `text` is JSON with no escape in a tag. A template's may have any shape."""
        odd = [each for each in map(str.encode, written) if not any(tag.fullmatch(each) for tag in _IN_JSON)]
        tags = await _tags_in(text) | {each for each in odd if each in text}
        tags -= {each.encode() for each in settled}
        if len(self._plain) > _REMEMBERED:
            self._plain = self._plain & tags
        new = [each for each in tags - self._plain - self._special if not each.startswith(_BARRED)]
        for at in range(0, len(new), _A_QUESTION):
            await self._learn({each.decode() for each in new[at : at + _A_QUESTION]}, asked)
        return {each.decode() for each in tags & self._special}

    async def _learn(self, tags: set[str], asked: Asked) -> None:
        askable = {each for each in tags if _NUMBER not in each}
        if (tokens := await tokens_among(asked, askable, _NUMBER, await ids_of(asked, _NUMBER))) is None:
            return
        self._plain |= {each.encode() for each in tags - tokens.keys()}

        async def sort(tag: str) -> None:
            (self._special if await asked.is_special(tokens[tag]) else self._plain).add(tag.encode())

        listed = [*tokens]
        for at in range(0, len(listed), _AT_ONCE):
            await every(map(sort, listed[at : at + _AT_ONCE]))


async def _tags_in(text: bytes) -> set[bytes]:
    tags: set[bytes] = set()
    for start in range(0, len(text), _STEP_BYTES):
        if start:
            await asyncio.sleep(0)
        step = text[start : start + _STEP_BYTES + _LONGEST]
        for pattern, (first, inside) in zip(_IN_JSON, _OUTLINES, strict=True):
            tags.update(pattern.findall(native.runs(step, first, inside, _LONGEST)))
        if len(tags) > MOST_SPELLINGS:
            raise too_complex(f"{MOST_SPELLINGS} different tags that may spell control tokens")
    return tags
