"""An unfinished reply's pieces as the ledger keeps them. Field order is a stored format."""

from collections.abc import Container
from typing import Literal, NamedTuple

import msgspec
import zstandard
from blake3 import blake3
from msgspec import Struct, msgpack
from msgspec.structs import astuple

from rollbook.core import weights
from rollbook.core.weights import Provisional
from rollbook.core.worker.kept import Kept
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.engine_extras import Experts, Span
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads

_OF_NO_EFFECT = ("model", "user", "metadata", "cache_salt")
"""On the tokens so far. An adapter's name changes with its step, as weights do."""


class Piece(NamedTuple):
    """What one request to an engine added to a reply."""

    made: Generation
    stepped: bool = False
    torn: bool = False
    """It began inside a character."""


class Start(Struct, array_like=True, gc=False):
    """When a reply began, which a roll's label depends on."""

    roll: str | None
    weight_version: str | None


class _Piece(Struct, array_like=True, gc=False):
    completion: bytes
    token_ids: list[int]
    logprobs: list[float]
    spans: tuple[Span, ...]
    experts: Experts | None
    stepped: bool
    torn: bool
    kept: Kept | None = None


class _Head(Struct, array_like=True, gc=False):
    request: bytes
    prompt: bytes
    """Empty if the request has it."""
    start: Start


class _Chunk(Struct, array_like=True, gc=False):
    format: Literal[1, 2]
    """It is 2 if a piece has `kept`."""
    head: _Head | None
    pieces: list[_Piece]
    label: Provisional | None


def _digest(request: Json) -> bytes:
    """Equal requests may be spelled differently."""
    fields = {key: value for key, value in request.items() if key not in _OF_NO_EFFECT}
    return blake3(msgspec.json.encode(fields, order="sorted")).digest()


def pack(pieces: list[Piece], label: Provisional | None, begins: tuple[bytes, Start] | None) -> bytes:
    """The first chunk `begins` with the request's body, and its first piece has the prompt."""
    head = begins and _Head(_digest(loads(begins[0])), pieces[0].made.prompt, begins[1])
    stored = [
        _Piece(
            dumps(made.completion),
            made.token_ids,
            made.logprobs,
            made.spans,
            made.experts,
            stepped,
            torn,
            made.kept,
        )
        for made, stepped, torn in pieces
    ]
    chunk = _Chunk(2 if any(each.kept for each in stored) else 1, head, stored, label)
    return zstandard.compress(msgpack.encode(chunk), 1)


def unpack(data: list[bytes], body: bytes, restored: Container[str]) -> tuple[Start, list[Piece]] | None:
    """None unless they answer `body`. The history has come through the restores of these rolls."""
    chunks = [msgpack.decode(zstandard.decompress(each), type=_Chunk) for each in data]
    if not chunks or not (head := chunks[0].head) or head.request != _digest(request := loads(body)):
        return None
    first = head.prompt or rows.ids_text(request["prompt"])
    pieces: list[Piece] = []
    for chunk in chunks:
        for each in chunk.pieces:
            ranges = weights.standing([*map(astuple, each.spans)], chunk.label, restored)
            prompt, spans = b"" if pieces else first, tuple(Span(*range) for range in ranges)
            made = Generation(
                loads(each.completion),
                prompt,
                each.token_ids,
                each.logprobs,
                spans,
                each.experts,
                kept=each.kept,
            )
            pieces.append(Piece(made, each.stepped, each.torn))
    began = [(head.start.weight_version, 0, 0, None)]
    [(version, _, _, since)] = weights.standing(began, chunks[0].label, restored)
    return Start(head.start.roll, version or since), pieces
