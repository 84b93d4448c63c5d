"""Sampling masks and top logprobs, as the engines spell them.

A kind that does not fit the reply's tokens counts as absent, since a trainer could not tell that it is wrong.
"""

from array import array
from collections.abc import Iterable
from contextlib import suppress
from operator import itemgetter
from typing import Any

import _rollbook_native as native
import pybase64

from rollbook.core.worker.kept import Candidates, Kept
from rollbook.wire.parsing.fields import Json

_FLAT_MASKS = (
    (
        "output_token_sampling_mask_row_lengths_b64",
        "output_token_sampling_mask_flat_b64",
        "output_token_sampling_logprobs_flat_b64",
    ),
    (
        "output_sampling_mask_logprobs_row_lengths_b64",
        "output_sampling_mask_logprobs_idx_flat_b64",
        "output_sampling_mask_logprobs_val_flat_b64",
    ),
)
"""The fields of `Candidates`, in SGLang 1.0.1 and in 1.0.2."""
_VLLMS_KEY = b'"sampling_mask":['
_VLLMS_ENTRIES = b'"logprobs":{"content":['
_VLLMS_ENTRY = b'{"token_id":', b',"logprob":', b',"rank":', b',"top_logprobs":['
_LOGPROB, _ID = itemgetter(0), itemgetter(1)
_MALFORMED = ValueError, TypeError, LookupError, OverflowError
_IMPOSSIBLE = -9999.0
"""vLLM writes this for minus infinity."""


def from_vllm(masks: Any, tokens: list[int]) -> Kept | None:
    """`masks` is the `sampling_mask` of an answer at its route for ids, or what was cut from that."""
    with suppress(*_MALFORMED):
        return Kept(_as_mask(masks if isinstance(masks, Candidates) else Candidates.of(masks), tokens))
    return None


def cut_from_vllms(answer: bytes) -> tuple[bytes, Candidates | None]:
    """An answer without its masks, and those, unless they are spelled in an unusual way."""
    if (start := answer.find(_VLLMS_KEY)) >= 0:
        with suppress(ValueError):
            counts, ids, end = native.lists(answer, (start := start + len(_VLLMS_KEY)))
            return answer[:start] + answer[end - 1 :], Candidates(counts, ids)
    return answer, None


def cut_top_from_vllms(answer: bytes, most: int) -> tuple[bytes, Candidates | None]:
    """The same for top logprobs, as `likeliest` gives them. Each token's list keeps only that token."""
    if (start := answer.find(_VLLMS_ENTRIES)) >= 0:
        with suppress(ValueError):
            start += len(_VLLMS_ENTRIES)
            *top, short, end = native.ranked(answer, start, _VLLMS_ENTRY, most, _IMPOSSIBLE)
            return b"".join((answer[:start], short, answer[end - 1 :])), Candidates(*top)
    return answer, None


def sglangs_mask(meta: Json, tokens: list[int]) -> Candidates | None:
    for keys in _FLAT_MASKS:
        with suppress(*_MALFORMED):
            return _as_mask(Candidates(*(_decoded(meta[key]) for key in keys)), tokens)
    return None


def sglangs_top(meta: Json, tokens: list[int], most: int) -> Candidates | None:
    with suppress(*_MALFORMED):
        if "output_top_logprobs_shape" not in meta:
            return likeliest(
                ([pair[:2] for pair in row] for row in meta["output_top_logprobs"]), tokens, most
            )
        rows, width = meta["output_top_logprobs_shape"]
        ids, values = (_decoded(meta[f"output_top_logprobs_{part}_flat_b64"]) for part in ("idx", "val"))
        if (rows, width) != (len(tokens), most) or not len(ids) == len(values) == 4 * rows * width:
            return None
        if min(logprobs := array("f", values), default=0) > _IMPOSSIBLE:
            return Candidates(bytes(array("I", [width]) * rows), ids, values)
        pairs = [*zip(logprobs, array("I", ids), strict=True)]
        return likeliest((pairs[at : at + width] for at in range(0, len(pairs), width)), tokens, most)
    return None


def likeliest(rows: Iterable[Iterable[tuple[float, int]]], tokens: list[int], most: int) -> Candidates | None:
    """Of each row of logprobs and ids, the likeliest first, and none that could not be drawn."""
    with suppress(*_MALFORMED):
        counts, ids, values = array("I"), array("I"), array("f")
        for row in rows:
            ranked = sorted(row, key=_LOGPROB, reverse=True)[:most]
            while not ranked[-1][0] > _IMPOSSIBLE:
                ranked.pop()
            counts.append(len(ranked))
            ids.extend(map(_ID, ranked))
            values.extend(map(_LOGPROB, ranked))
        if len(counts) == len(tokens):
            return Candidates(counts.tobytes(), ids.tobytes(), values.tobytes())
    return None


def _decoded(text: str) -> bytes:
    return pybase64.b64decode(text, validate=True)


def _as_mask(listed: Candidates, tokens: list[int]) -> Candidates:
    """Raises `ValueError` unless each token is in its own list. A last step may have left more lists."""
    if 4 * sum(listed.lengths) != len(listed.ids) or len(listed.logprobs) not in (0, len(listed.ids)):
        raise ValueError
    if native.leading_hits(listed.counts, listed.ids, array("I", tokens).tobytes()) < len(tokens):
        raise ValueError
    return listed.first(len(tokens))
