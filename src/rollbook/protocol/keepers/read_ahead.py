"""Reading a log in order for a copy that is far behind. The next piece is read while that takes the last."""

import asyncio

from rollbook.protocol.keepers import log as logs
from rollbook.protocol.keepers.log import Log
from rollbook.protocol.waiting import ahead


class ReadAhead:
    def __init__(self, log: Log) -> None:
        self._log = log
        self._next: tuple[int, asyncio.Task[bytes]] | None = None

    async def read(self, start: int, times: float, least: int, most_times: int) -> bytes:
        """Like `Log.read`, but it goes on to `least` bytes, or to `most_times` the usual size."""
        log, planned, self._next = self._log, self._next, None
        pieces = [await (planned[1] if planned and planned[0] == start else log.read(start, times))]
        while pieces[-1] and (size := sum(map(len, pieces))) < min(least, most_times * logs.SENT_BYTES):
            pieces.append(await log.read(start + size))
        if log.needs_disk(end := start + sum(map(len, pieces))):
            self._next = end, ahead(log.read(end))
        return b"".join(pieces)
