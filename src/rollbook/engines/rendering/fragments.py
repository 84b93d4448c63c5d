"""The bytes of the tokens that SGLang's text endpoint lists.

It names a part of a character by its bytes, read as Latin-1. So `é` is that letter, or the byte 0xE9.
"""

from contextlib import suppress

from rollbook.engines.forms.engine_tokens import HALF_A_CHARACTER, bytes_of
from rollbook.engines.rendering.format import Format


def sglangs_bytes(format: Format, name: str, token: int | None) -> bytes | None:
    """Only a sampled `token` has an id. None if it could be either."""
    if name.isascii() or max(name) > "\xff":
        return bytes_of(name, token)
    part = name.encode("latin-1")
    with suppress(UnicodeDecodeError):
        part.decode()
        return name.encode()
    if token is not None:
        return part if HALF_A_CHARACTER in format.decode([token]) else name.encode()
    return None if len(format.encode_as_text(name)) == 1 else part
