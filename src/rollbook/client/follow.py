"""Following a run: each rollout as it ends, with its samples."""

from collections.abc import AsyncGenerator, AsyncIterator
from urllib.parse import urlencode

import msgspec

from rollbook.client.errors import RequestRejected
from rollbook.client.samples import EndedRollout, Ending, LeftOut, Sample
from rollbook.client.timeline import Timeline
from rollbook.client.transport import Rows, Transport

AT_ONCE = 32
"""This many of the longest ids fit in a request line of 8 KB."""
MAX_WAIT_S = 10.0


class Feed(Rows[EndedRollout]):
    """Its place is a cursor that any worker understands, so losing a worker loses and repeats nothing."""

    def __init__(
        self,
        transport: Transport,
        own: Timeline,
        cursor: str | None,
        timeline: int | None,
        wait_s: float,
        experts: bool,
    ) -> None:
        self._transport = transport
        self._start = own, cursor, timeline
        self._wait_s = min(wait_s, MAX_WAIT_S)
        self._experts = experts

    async def batches(self) -> AsyncGenerator[list[EndedRollout], None]:
        async for endings in ending_pages(self._transport, *self._start, self._wait_s):
            while endings:
                ended = await self._read(endings[:AT_ONCE])
                del endings[: len(ended)]
                yield [each for each in ended if each]

    async def _read(self, endings: list[Ending]) -> list[EndedRollout | None]:
        """The first few, as the worker sees fit. None for one that was deleted since it was listed."""
        names = ",".join(each.rollout for each in endings)
        path = f"/v1/samples{samples_query(self._experts, rollouts=names, timeline=endings[0].timeline)}"
        try:
            samples, end = await self._transport.whole(path, Sample)
        except RequestRejected as error:
            if error.code != "rollout_deleted":
                raise
            return []  # It went while it was being read. The next try finds it gone.
        return [
            EndedRollout(
                **msgspec.structs.asdict(ending),
                samples=[sample for sample in samples if sample.rollout == ending.rollout],
                left_out=msgspec.convert(found["left_out"], list[LeftOut]),
            )
            if found["state"] == ending.state
            else None
            for ending, found in zip(endings, end["rollouts"], strict=False)
        ]


async def ending_pages(
    transport: Transport, own: Timeline, cursor: str | None, timeline: int | None, wait_s: float = 0
) -> AsyncIterator[list[Ending]]:
    """With no `wait_s`, it stops when it has caught up."""
    if timeline is None and not cursor:  # A cursor names its own, which only the caller may override.
        timeline = own.number
    while True:
        # The first answer fixes the timeline, so it must not wait: a restore meanwhile would go unseen.
        path = f"/v1/endings{query(cursor=cursor, timeline=timeline, wait_s=cursor and wait_s)}"
        endings, end = await transport.whole(path, Ending)
        cursor, timeline = end["cursor"], end["timeline"]
        own.named(timeline)
        yield endings
        if not wait_s and not end["more"]:
            return


def samples_query(experts: bool, **fields: object) -> str:
    return query(**fields, include="routed_experts" if experts else None)


def query(**fields: object) -> str:
    given = urlencode({name: value for name, value in fields.items() if value is not None}, safe=":,")
    return given and f"?{given}"
