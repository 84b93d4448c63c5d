"""What an engine says about how it generated: with which weights, and through which experts.

Each function removes what it reads from the answer, which the client and the stored reply then lack.
"""

import math
import re
from collections.abc import Callable
from typing import Any, NamedTuple

import msgspec
import pybase64
from msgspec import Struct

UNLABELLED = "default"
"""What vLLM and SGLang report until someone gives their weights a version."""
_DTYPES = {b"|u1": ("uint8", 1), b"<u2": ("uint16", 2), b"<i2": ("int16", 2), b"<i4": ("int32", 4)}
_NPY = re.compile(
    rb"\x93NUMPY\x01\x00..\{'descr': '(...)', 'fortran_order': False, "
    rb"'shape': \((\d+), (\d+), (\d+)\), \} *\n",
    re.DOTALL,
)


class Span(Struct, frozen=True, gc=False, omit_defaults=True):
    """The reply's tokens from `start` up to `end` were sampled by these weights."""

    version: str | None
    start: int
    end: int
    since: str | None = None
    """With no `version`: these weights or ones that were set later."""


class _Spans(Struct, gc=False):
    weight_versions: list[Span]


class Experts(NamedTuple):
    """`numpy.frombuffer(data, dtype).reshape(shape)` has a row for each token but the last."""

    dtype: str
    shape: tuple[int, ...]
    """Tokens, layers and experts per token. SGLang gives no shape, so its last two are one axis."""
    data: bytes

    @property
    def layout(self) -> str:
        return f"{self.dtype}{list(self.shape[1:])}"

    def rows(self, start: int, end: int) -> "Experts":
        size = len(self.data) // (self.shape[0] or 1)
        return Experts(self.dtype, (end - start, *self.shape[1:]), self.data[start * size : end * size])


def take_spans(completion: dict[str, Any], choice: dict[str, Any], tokens: int) -> tuple[Span, ...]:
    """Empty if the engine names no version. Raises `ValueError`."""
    listed, last = choice.pop("weight_versions", None), None
    if isinstance(metadata := completion.get("metadata"), dict):
        listed, last = metadata.pop("weight_versions", listed), metadata.pop("weight_version", None)
        metadata.pop("prefill_weight_versions", None)
    if not listed:
        if last in (None, UNLABELLED):
            return ()
        listed = [{"version": str(last), "start": 0, "end": tokens}]
    try:
        spans = msgspec.convert({"weight_versions": listed}, _Spans).weight_versions
        msgspec.msgpack.encode(spans)  # JSON has numbers and strings that a row cannot hold.
    except (msgspec.ValidationError, UnicodeError, OverflowError) as error:
        raise ValueError(f"its weight versions are malformed ({error})") from None
    return tuple(Span(None if s.version == UNLABELLED else s.version, s.start, s.end) for s in spans)


def take_experts(
    completion: dict[str, Any], choice: dict[str, Any], count: Callable[[], int]
) -> Experts | None:
    """`count` gives how many rows there should be, which takes a scan. Raises `ValueError`."""
    npy, flat = choice.pop("routed_experts", None), None
    for holder in (completion.get("sglext"), choice.get("meta_info")):
        if isinstance(holder, dict):
            flat = holder.pop("routed_experts", None) or flat
    if not npy and not flat:
        return None
    rows = count()
    try:
        data = pybase64.b64decode(npy or flat or "", validate=True)
    except (TypeError, ValueError):
        raise ValueError("its routed experts are not base64") from None
    if not npy:
        if rows < 1 or len(data) % (4 * rows):
            raise ValueError(f"its {len(data)} bytes of routed experts do not make {rows} equal rows")
        return Experts("int32", (rows, len(data) // (4 * rows)), data)
    header = _NPY.match(data)
    if not header or header[1] not in _DTYPES:
        raise ValueError("its routed experts are not a three-dimensional .npy array of integers")
    (dtype, size), shape = _DTYPES[header[1]], tuple(map(int, header.groups()[1:]))
    if shape[0] != rows or len(data) - header.end() != size * math.prod(shape):
        raise ValueError(f"it has routed experts for {shape[0]} tokens, not {rows}")
    return Experts(dtype, shape, data[header.end() :])
