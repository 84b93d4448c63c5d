"""Following a run: each rollout as it ends, with its samples."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from itertools import islice
from urllib.parse import urlencode

import msgspec

from rollbook.client.errors import RequestRejected
from rollbook.client.samples import EndedRollout, Ending, LeftOut, Sample
from rollbook.client.transport import Rows, Transport

AT_ONCE = 8
MAX_WAIT_S = 10.0


class Feed(Rows[EndedRollout]):
    """Its place is a cursor that any worker understands, so losing a worker loses and repeats nothing."""

    def __init__(
        self,
        transport: Transport,
        cursor: str | None,
        timeline: int | None,
        wait_s: float,
        samples_path: Callable[[str, int], str],
    ) -> None:
        self._transport = transport
        self._start = cursor, timeline
        self._wait_s = min(wait_s, MAX_WAIT_S)
        self._samples_path = samples_path

    async def batches(self) -> AsyncGenerator[list[EndedRollout], None]:
        cursor, timeline = self._start
        while True:
            # The first answer fixes the timeline, so it must not wait: a restore meanwhile would go unseen.
            path = f"/v1/endings{query(cursor=cursor, timeline=timeline, wait_s=cursor and self._wait_s)}"
            endings, end = await self._transport.whole(path, Ending)
            waiting = iter(endings)
            while batch := [asyncio.ensure_future(self._read(each)) for each in islice(waiting, AT_ONCE)]:
                try:
                    ended = await asyncio.gather(*batch)
                finally:
                    for reading in batch:
                        reading.cancel()
                yield [each for each in ended if each]
            cursor, timeline = end["cursor"], end["timeline"]
            if not self._wait_s and not end["more"]:
                return

    async def _read(self, ending: Ending) -> EndedRollout | None:
        """None if it has been deleted since its ending was listed."""
        path = self._samples_path(ending.rollout, ending.timeline)
        try:
            samples, end = await self._transport.whole(path, Sample)
        except RequestRejected as error:
            if error.code != "rollout_deleted":
                raise
            return None
        if end["state"] != ending.state:
            return None
        left_out = msgspec.convert(end["left_out"], list[LeftOut])
        return EndedRollout(**msgspec.structs.asdict(ending), samples=samples, left_out=left_out)


def query(**fields: object) -> str:
    given = urlencode({name: value for name, value in fields.items() if value is not None})
    return given and f"?{given}"
