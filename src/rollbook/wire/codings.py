"""The values of `Content-Encoding` that a body may have. Each decoder stops after `most` bytes."""

import zlib
from collections.abc import Callable

import zstandard

from rollbook.core import limits


def _inflate(data: bytes, most: int) -> bytes:
    """One gzip member or zlib stream, as its header says."""
    stream = zlib.decompressobj(32 + zlib.MAX_WBITS)
    plain = stream.decompress(data, most)
    if len(plain) < most and (not stream.eof or stream.unused_data):
        raise zlib.error
    return plain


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
