"""A call's *basis*: digests of its tokens, which a later prompt is checked against.

It is a version byte and `Basis`. Its digests are SHA-256 in version 1, and BLAKE3, which takes a quarter of
the time, from version 2 on. Version 3 added its last field.
"""

from msgspec import Struct, msgpack

DIGEST_BYTES = 16


class Prefix(Struct, array_like=True, gc=False):
    tokens: int
    size: int
    """Of those tokens in decimal, each followed by a comma."""
    digest: bytes


class Basis(Struct, array_like=True, gc=False):
    prefixes: list[Prefix]
    """Places where a child's prompt is likely to stop agreeing with this call's tokens.

    The last two are its prompt, and all."""
    layout: str
    """That of the call's routed experts, or empty if it has none."""
    stopped: bool = False
    """It ended at a stop string. It is stored only if true."""


decode_basis = msgpack.Decoder(Basis).decode


def generated_tokens(basis: bytes) -> int:
    asked, whole = decode_basis(basis[1:]).prefixes[-2:]
    return whole.tokens - asked.tokens
