"""What the sampler kept: for each of a reply's tokens, a list of tokens. Field order is a stored format.

A *sampling mask* lists those that top-k, top-p and min-p left to draw from. *Top logprobs* are the likeliest.
"""

import math
import struct
from array import array
from collections.abc import Sequence
from itertools import chain
from typing import NamedTuple

KINDS = "sampling_mask", "top_logprobs"
_WIDTH = 4
_UNKNOWN = struct.pack("<f", math.nan)


class Candidates(NamedTuple):
    """Lists of tokens, one after the other. Every value has 32 bits, and is little-endian."""

    counts: bytes = b""
    """The length of each list."""
    ids: bytes = b""
    logprobs: bytes = b""
    """One for each id, or empty if the engine gives none."""

    @classmethod
    def of(cls, ids: Sequence[Sequence[int]], logprobs: Sequence[Sequence[float]] = ()) -> "Candidates":
        """Raises `TypeError` or `OverflowError` for a value that does not fit."""
        counts, flat = array("I", map(len, ids)), array("I", chain.from_iterable(ids))
        return cls(counts.tobytes(), flat.tobytes(), array("f", chain.from_iterable(logprobs)).tobytes())

    @classmethod
    def joined(cls, parts: Sequence["Candidates"]) -> "Candidates":
        """If only some have logprobs, those of the others are NaN."""
        if any(each.logprobs for each in parts):
            parts = [
                each._replace(logprobs=each.logprobs or _UNKNOWN * (len(each.ids) // _WIDTH))
                for each in parts
            ]
        return cls(*map(b"".join, zip(*parts, strict=True)))

    @property
    def lengths(self) -> "array[int]":
        return array("I", self.counts)

    def first(self, tokens: int) -> "Candidates":
        size = _WIDTH * sum(self.lengths[:tokens])
        return Candidates(self.counts[: _WIDTH * tokens], self.ids[:size], self.logprobs[:size])


class Kept(NamedTuple):
    """Of one reply. Each kind has a list for every one of its tokens, or is None."""

    sampling_mask: Candidates | None = None
    top_logprobs: Candidates | None = None
    lacking: bool = False
    """A kind that had to be recorded is None, so the reply is not trained on."""

    @property
    def kinds(self) -> tuple[Candidates | None, Candidates | None]:
        """In the order of `KINDS`."""
        return self.sampling_mask, self.top_logprobs

    @property
    def size(self) -> int:
        return sum(len(part) for kind in self.kinds for part in kind or ())

    @classmethod
    def joined(cls, pieces: Sequence["Kept | None"]) -> "Kept | None":
        """Of a reply's pieces that have tokens. A kind that any of them lacks is lacking in the whole."""
        known = [each for each in pieces if each]
        if not known or len(known) < len(pieces):
            return None
        masks, tops = (
            Candidates.joined(parts) if all(parts) else None
            for parts in zip(*(each.kinds for each in known), strict=True)
        )
        return cls(masks, tops, any(each.lacking for each in known))

    def first(self, tokens: int) -> "Kept":
        masks, tops = (kind and kind.first(tokens) for kind in self.kinds)
        return Kept(masks, tops, self.lacking)
