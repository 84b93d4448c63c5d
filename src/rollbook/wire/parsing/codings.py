"""The values of `Content-Encoding` that a body may have. Each decoder stops after `most` bytes."""

import zlib
from collections.abc import Callable
from io import BytesIO

import zstandard

from rollbook.core import limits

_MEMBERS = 10_000
_PIECE_BYTES = 2**16


def _inflate(data: bytes, most: int) -> bytes:
    """Gzip members or zlib streams, as their headers say. What follows one is copied, so it is kept short."""
    plain, at = BytesIO(), 0
    for _ in range(_MEMBERS):
        stream = zlib.decompressobj(32 + zlib.MAX_WBITS)
        while not stream.eof:
            if not (piece := data[at : at + _PIECE_BYTES]):
                raise zlib.error
            plain.write(stream.decompress(piece, most - plain.tell()))
            if plain.tell() == most:
                return plain.getvalue()
            at += len(piece) - len(stream.unused_data)
        if at == len(data):
            return plain.getvalue()
    raise zlib.error


def _unzstd(data: bytes, most: int) -> bytes:
    """One frame. Only the reader can stop early, and only the other way tells where the frame ended."""
    decompressor = zstandard.ZstdDecompressor(max_window_size=2 * limits.BODY_BYTES)
    with decompressor.stream_reader(data) as reader:
        if len(plain := reader.read(most)) == most:
            return plain
    stream = decompressor.decompressobj()
    plain = stream.decompress(data)
    if not stream.eof or stream.unused_data:
        raise zstandard.ZstdError
    return plain


DECODERS: dict[str, Callable[[bytes, int], bytes]] = {"gzip": _inflate, "deflate": _inflate, "zstd": _unzstd}
UNDECODABLE = (zlib.error, zstandard.ZstdError)
