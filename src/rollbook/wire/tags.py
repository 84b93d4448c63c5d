"""Telling that a text starts with bytes which this process has seen, without keeping those or hashing them.

Tags are several times quicker than a digest, but are sound only while they and their key stay secret.
So none may be stored, sent or logged. See journal/second-sight.md.
"""

import secrets

import _rollbook_native as native

BLOCK_BYTES, TAG_BYTES = 8192, 32
_KEY = secrets.token_bytes(BLOCK_BYTES + 96)


def tags_of(text: bytes, start: int, size: int, known: bytes = b"") -> bytes:
    """One for each block of so many bytes from `start` on. Compare them only for blocks of equal sizes.

    `known` is those of a shorter stretch that this one begins with. Its last block may have been short.
    """
    known = known[:-TAG_BYTES]
    return known + native.tags(text, start + covered_by(known), start + size, _KEY)


def covered_by(tags: bytes) -> int:
    """How many bytes, if their blocks are whole."""
    return len(tags) // TAG_BYTES * BLOCK_BYTES
