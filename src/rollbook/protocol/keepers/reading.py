"""Reading frames from bytes that may be torn, damaged or missing."""

from collections.abc import Awaitable, Callable
from contextlib import suppress

from rollbook.core.shard.storage import frames
from rollbook.core.shard.storage.frames import BadFrame, Frame, ShortFrame
from rollbook.protocol.keepers.ownership import Foreign
from rollbook.protocol.ports import LogFile

CHUNK_BYTES = 2**20

Read = Callable[[int, int], Awaitable[bytes]]
"""Takes a position and a length."""


async def read_frames(read: Read, start: int, end: int) -> tuple[bytes, list[Frame]]:
    """About a chunk of whole, sound frames. Raises `BadFrame` if there is none at `start`."""
    length = CHUNK_BYTES
    while True:
        data = await read(start, min(length, end - start))
        try:
            found = frames.split(data, start)
        except ShortFrame as short:
            if start + short.size > end or len(data) < length:
                raise
            length = short.size
        else:
            return data[: found[-1].end - start], found


async def next_sound(read: Read, at: int, end: int) -> int:
    """Where the first sound frame after `at` starts, or else `end`."""
    while at < end and (data := await read(at + 1, CHUNK_BYTES)):
        found = data.find(frames.MAGIC)
        at += 1 + (found if found >= 0 else max(0, len(data) - len(frames.MAGIC)))
        with suppress(BadFrame):
            if at < end:
                await read_frames(read, at, end)
                return at
    return end


async def frames_of_gap(file: LogFile, start: int, peer: Read) -> tuple[bytes, list[Frame]]:
    """All that lies between `start` and the file's next sound frame. Raises `BadFrame` unless `peer` has it.

    One leader writes each term. So if the peer's log has that frame's term at that place, or right up to it,
    the two are the same until there.
    """
    size = await file.size()
    end = await next_sound(file.read, start, size)
    term = (await read_frames(file.read, end, size))[1][0].term
    pieces, found = list[bytes](), list[Frame]()
    while (at := found[-1].end if found else start) < end:
        data, more = await read_frames(peer, at, end)
        pieces.append(data)
        found += more
    if found[-1].term != term and (await read_frames(peer, end, size))[1][0].term != term:
        raise BadFrame
    return b"".join(pieces), found


async def confirmed_beyond(
    file: LogFile, at: int, size: int, require_own: Callable[[list[Frame]], Awaitable[object]]
) -> tuple[int, int]:
    """The furthest position that any sound frame after `at` says was confirmed, and their latest term."""
    floor, term, segments = 0, 0, file.segments()
    at = max([at, *segments[-3:-2]])
    while at + frames.HEADER_SIZE <= size:
        following = next((start for start in segments if start > at), size)
        try:
            _, sound = await read_frames(file.read, at, size)
            await require_own(sound)
            # Not just the last one's word: a term's first frames vouch for nothing.
            floor, at = max(floor, *(frame.confirmed for frame in sound)), sound[-1].end
            term = max(term, sound[-1].term)
        except Foreign:
            at = following
        except BadFrame:
            at = await next_sound(file.read, at, following)
    return floor, term
