"""Tokenising a text word by word, so that a word which was seen before costs only a look-up.

Most tokenizers first split a text into pieces, and then encode each piece alone. If none of those pieces
runs on past the end of an ASCII word, the text can be cut there, and its tokens are those of its parts. The
tokenizer itself still encodes every part, once.
"""

import re
import string
import time
from array import array
from itertools import pairwise, product
from typing import Any

_LETTERS = string.ascii_letters + string.digits
_ENDINGS = "\t\n\r " + string.punctuation.replace("'", "")
"""What may follow a cut. Some tokenizers keep an apostrophe with its word."""
_PROBED_WORDS = ("a", " is", "_Z", "\n  camelCase", "it's", "7", " 1234", "é3x")
_PROBED_SEQUELS = ("", "a", "Z b", "1", " ", "\n\n", "/é", "\u0338")
_MOST_WORDS, _LONGEST_WORD = 2**17, 48
"""About 25 MB for source code."""
_SLICE = 2**14
"""Other threads get a turn after this many characters."""


class Words:
    """One thread at a time may use it."""

    def __init__(self, backend: Any) -> None:
        """`backend` is a `tokenizers.Tokenizer` that neither pads nor truncates."""
        self._backend = backend
        self._known: dict[str, bytes] = {}
        added = backend.get_added_tokens_decoder().values()
        cuttable = _splits_at_word_ends(backend) and not any(t.rstrip or t.single_word for t in added)
        self._word = _word_pattern([token.content for token in added]) if cuttable else None

    def encode(self, text: str) -> list[int]:
        if not self._word:
            return self._encode_each([text])[0]
        ids, start = array("I"), 0
        while start < len(text):
            words = self._word.findall(text, start, start + _SLICE)
            start += _SLICE
            if start < len(text):  # The last word may go on.
                last = self._word.match(text, start - len(words[-1]))
                assert last
                words[-1], start = last[0], last.end()
                time.sleep(0)
            ids.frombytes(self._packed(words))
        return ids.tolist()

    def _packed(self, words: list[str]) -> bytes:
        known = self._known
        if len(known) > _MOST_WORDS:
            known.clear()
        new = list(set(words).difference(known))
        for word, ids in zip(new, self._encode_each(new), strict=True):
            known[word] = array("I", ids).tobytes()
        packed = b"".join(map(known.__getitem__, words))
        for word in new:
            if len(word) > _LONGEST_WORD:
                del known[word]
        return packed

    def _encode_each(self, texts: list[str]) -> list[list[int]]:
        """As a batch it lets go of the GIL, and works out no offsets."""
        return [each.ids for each in self._backend.encode_batch_fast(texts, add_special_tokens=False)]


def _splits_at_word_ends(backend: Any) -> bool:
    """The pieces are compared, not the tokens, which could agree by the luck of the vocabulary."""
    normalizer, splitter = backend.normalizer, backend.pre_tokenizer
    if not splitter or getattr(backend.model, "dropout", None):
        return False

    def pieces(text: str) -> list[str]:
        normal = normalizer.normalize_str(text) if normalizer else text
        return [piece for piece, _ in splitter.pre_tokenize_str(normal)]

    sequels = {ending + rest: pieces(ending + rest) for ending, rest in product(_ENDINGS, _PROBED_SEQUELS)}
    return all(
        pieces(word + sequel) == pieces(word) + theirs
        for word, (sequel, theirs) in product(_PROBED_WORDS, sequels.items())
    )


def _word_pattern(added: list[str]) -> re.Pattern[str]:
    """A word and what leads up to it. It is never cut between two characters that an added token has."""
    held: dict[str, set[str]] = {}
    for token in added:
        for letter, ending in pairwise(token):
            if letter in _LETTERS and ending in _ENDINGS:
                held.setdefault(ending, set()).add(letter)
    joints = [f"(?<=[{''.join(letters)}]){re.escape(ending)}" for ending, letters in held.items()]
    joint = "|".join([f"[^{re.escape(_ENDINGS)}]", *joints])
    word = "[^A-Za-z0-9]*[A-Za-z0-9]*"
    return re.compile(f"(?!\\Z){word}(?:(?:{joint}){word})*")
