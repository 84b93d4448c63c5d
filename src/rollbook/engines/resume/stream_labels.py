"""Which weights made a stream's tokens. The engine says so only in the last chunk, which may never come."""

from collections.abc import Awaitable, Callable
from typing import NamedTuple

from rollbook.core.weights import UNTOLD
from rollbook.engines.resume.streams import Stream
from rollbook.wire.engine_answer import Generation


class Sight(NamedTuple):
    """The versions at some moment."""

    engines: str | None
    trainers: str | None
    updates: int
    """How many the trainer had announced."""


class StreamLabels:
    def __init__(self, stream: Stream, at_sending: Sight, look: Callable[[], Awaitable[Sight]]) -> None:
        self._stream, self._look = stream, look
        self._sights = [(-1, at_sending)]
        """Each with how many chunks had come by then. The next chunk may still have older tokens."""

    async def label(self, part: Generation) -> Generation:
        """It has the tokens since the stream last advanced."""
        if part.spans and all(span.version for span in part.spans):
            return part
        sights, sight = self._sights, await self._look()
        told = [at for at, (_, each) in enumerate(sights) if each.engines != UNTOLD]
        if told and sights[told[-1]][1] == sight:  # So nothing changed while the server gave no answer.
            del sights[told[-1] + 1 :]
        sights.append((self._stream.chunks, sight))
        while sights[1][0] < self._stream.chunks_taken:
            del sights[0]
        (_, first), *later = sights
        if first.engines:
            return part.labelled(
                first.engines, lasted=all(each.engines == first.engines for _, each in later)
            )
        return part.labelled(
            first.trainers, lasted=sight.updates == first.updates and first.engines != UNTOLD
        )
