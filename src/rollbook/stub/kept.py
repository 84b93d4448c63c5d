"""Sampling masks and top logprobs. They follow from a token and its logprob, so a reader can check them."""

import math
import struct
from base64 import b64encode
from functools import lru_cache
from itertools import repeat
from typing import Any

import msgspec

TOP_K = 8
"""The model's own."""
_WIDEST = 25
"""Masks then have 13 ids on average, as a real model's had at top-p 0.95 and top-k 50."""


def widest_mask(top_k: int | None) -> int:
    return min(top_k, _WIDEST) if top_k and top_k > 0 else TOP_K


def sampling_mask(token: int, top_k: int | None = None) -> list[int]:
    """The tokens that `token` was drawn from."""
    return [token ^ other for other in range(1 + token % widest_mask(top_k))]


def vllms_masks(tokens: list[int], top_k: int | None) -> msgspec.Raw:
    return msgspec.Raw(b"[%b]" % b",".join(map(_spelled_mask, tokens, repeat(top_k))))


@lru_cache(2**16)
def _spelled_mask(token: int, top_k: int | None) -> bytes:
    return msgspec.json.encode(sampling_mask(token, top_k))


def top_logprobs(token: int, logprob: float, most: int) -> dict[int, float]:
    """The likeliest first. Each other token has half of the probability that is left."""
    others = {token ^ other: _other(logprob, other) for other in range(1, most + 1)}
    return dict(sorted(({token: logprob} | others).items(), key=lambda pair: -pair[1])[:most])


def _other(logprob: float, place: int) -> float:
    """It is exact in a 32-bit float."""
    left = math.log(max(-math.expm1(logprob), 1e-9))
    return float(struct.unpack("<f", struct.pack("<f", left - place * math.log(2)))[0])


def sglangs_masks(tokens: list[int], logprobs: list[float], top_k: int | None) -> dict[str, Any]:
    masks, values = [sampling_mask(token, top_k) for token in tokens], list[float]()
    for mask, logprob in zip(masks, logprobs, strict=True):
        row = [logprob, *(_other(logprob, other) for other in range(1, len(mask)))]
        mass = math.log(sum(map(math.exp, row)))
        values += [value - mass for value in row]
    return {
        "output_token_sampling_mask_row_lengths_b64": _flat("I", [*map(len, masks)]),
        "output_token_sampling_mask_flat_b64": _flat("I", [token for mask in masks for token in mask]),
        "output_token_sampling_logprobs_flat_b64": _flat("f", values),
    }


def sglangs_top(tokens: list[int], logprobs: list[float], most: int, *, flat: bool) -> dict[str, Any]:
    rows = [top_logprobs(*pair, most) for pair in zip(tokens, logprobs, strict=True)]
    if not flat:
        return {"output_top_logprobs": [[(value, id, f"t{id}") for id, value in row.items()] for row in rows]}
    return {
        "output_top_logprobs_shape": [len(rows), most],
        "output_top_logprobs_idx_flat_b64": _flat("I", [token for row in rows for token in row]),
        "output_top_logprobs_val_flat_b64": _flat("f", [value for row in rows for value in row.values()]),
    }


def _flat(code: str, values: list[int] | list[float]) -> str:
    return b64encode(struct.pack(f"<{len(values)}{code}", *values)).decode()
