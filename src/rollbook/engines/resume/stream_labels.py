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
        self._told = at_sending.engines
        """The server's latest answer."""

    async def label(self, part: Generation) -> Generation:
        """It has the tokens since the stream last advanced."""
        if part.spans and all(span.version for span in part.spans):
            return part
        sights, sight = self._sights, await self._look()
        if sight.engines != UNTOLD:
            self._fill_in(sight.engines)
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

    def _fill_in(self, told: str | None) -> None:
        """Gives this answer to the unanswered questions just before it, if it must have been theirs too.

        It was if it equals the last one. And weights with no name had none before, since only a restart takes
        a name away, and that would have ended the stream.
        """
        at = len(self._sights) - 1
        while told in (None, self._told) and at >= 0 and self._sights[at][1].engines == UNTOLD:
            chunks, sight = self._sights[at]
            self._sights[at], at = (chunks, sight._replace(engines=told)), at - 1
        self._told = told
