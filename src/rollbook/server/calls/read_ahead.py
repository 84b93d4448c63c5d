"""Recovering pieces after a restore, while the sandboxes start and before their agents call.

A worker does this for the rollouts that `base_url` would give it. Any other request finds its own pieces.
It then sets aside the memory that their first calls will need.
"""

import asyncio
from collections.abc import Iterator
from contextlib import suppress
from zlib import crc32

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.first_calls import draw
from rollbook.protocol.workers.worker import Worker
from rollbook.server.calls.pieces import Pieces
from rollbook.server.calls.recovery import pieces_in
from rollbook.server.http.intake import COPIES

_AT_ONCE = 8
"""Enough to keep an idle worker busy. A busy one takes no more than these in a turn of its loop."""


def follow(worker: Worker, pieces: Pieces, index: int, workers: int) -> None:
    """The worker is number `index` of its host's `workers`."""
    process, timeline = worker.process, 0
    reading: asyncio.Task[None] | None = None

    def observe() -> None:
        nonlocal timeline, reading
        before, timeline = timeline, process.view.run.timeline
        if 0 < before < timeline and worker.session:
            if reading:
                reading.cancel()
            reading = process.crew.spawn(read())

    async def read() -> None:
        with suppress(ApiError):
            pieces.reserve.clear()
            live = await worker.live_at_home(limits.WORKER_REQUESTS * workers)
            own = [rollout for rollout in live if crc32(rollout.encode()) % workers == index]
            await every([worker.first_calls.share(len(own)), read_all(own)])

    async def read_all(own: list[str]) -> None:
        # They are listed by shard. In that order, all of a host's workers would wait for one keeper.
        kept = filter(worker.first_calls.keeps, sorted(own, key=draw))
        await every(read_each(kept) for _ in range(_AT_ONCE))
        await pieces.reserve.fill()

    async def read_each(rollouts: Iterator[str]) -> None:
        for rollout in rollouts:
            if not pieces.are_few:
                return
            if rollout not in pieces:
                try:
                    stored = await worker.latest_rows(rollout, limits.BODY_BYTES, ahead=True)
                except ApiError as error:
                    if error.status == 503:  # The rest would fail too.
                        return
                    continue
                if rollout in pieces:  # Its agent has called meanwhile.
                    continue
                if stored:
                    pieces.keep(rollout, {digest: bytes(piece) for digest, piece in pieces_in(stored)})
            pieces.reserve.wanted += COPIES * pieces.last_size(rollout)

    process.view.listeners.append(observe)
