"""A ledger's part in saving one call's tokens, for tests that have none."""

import asyncio
import math

from rollbook.core.worker.drawing import Drawing
from rollbook.engines.drawing import drawing_for


class Saves:
    def __init__(self, chunks=(), *, lost_after=math.inf):
        """The call is lost once it has made so many saves."""
        self.chunks, self._left, self._task = list(chunks), lost_after, None

    async def take_up(self):
        return list(self.chunks)

    async def save(self, draw, index, data):
        self.chunks[index:] = [data]
        self._left -= 1
        if not self._left:
            self.lose()
        return True

    def lose(self):
        self._task.cancel()

    async def during(self, asking):
        """The generation, or None if the call was lost."""
        self.drawing = Drawing(saves=self, inherits=bool(self.chunks))
        with drawing_for(self.drawing):
            self._task = asyncio.create_task(asking)
        await asyncio.wait([self._task])
        return None if self._task.cancelled() else self._task.result()
