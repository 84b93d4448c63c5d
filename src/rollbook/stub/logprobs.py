"""Logprobs, and their entries in a chat completion."""

import random
import struct
from functools import lru_cache

import msgspec


def draw_logprobs(rng: random.Random, count: int) -> list[float]:
    return [-((draw >> 8) + 1) / 2**22 for draw in struct.unpack(f"<{count}I", rng.randbytes(4 * count))]


def entries(pieces: list[bytes], logprobs: list[float], named_by: list[int] | None = None) -> bytes:
    """JSON, with a comma after each. `named_by` is the tokens' ids, if they stand in for their text."""
    forms = map(_entry, pieces, named_by) if named_by else map(_entry, pieces)
    return b"".join(forms) % tuple(msgspec.json.encode(logprobs)[1:-1].replace(b",", b" ").split())


@lru_cache(4096)
def _entry(piece: bytes, token_id: int | None = None) -> bytes:
    """With a `%b` for the logprob."""
    token = msgspec.json.encode(piece.decode() if token_id is None else f"token_id:{token_id}")
    spellings = token.replace(b"%", b"%%"), msgspec.json.encode([*piece])
    return b'{"token":%b,"logprob":%%b,"bytes":%b,"top_logprobs":[]},' % spellings
