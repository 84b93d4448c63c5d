"""A pause whose prepare waits for no client, and which reopens for rollouts as their snapshots end."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable

from rollbook.client import AsyncRollbook, Checkpoint, CheckpointRefused
from rollbook.drill.record import Pause
from rollbook.drill.settings import Settings

_LOOK_S = 0.02
_LOOKS_FOR_NEW = 0.25, 0.5, 0.7, 0.85, 0.93
"""As shares of the hold."""


async def prepare(book: AsyncRollbook, settings: Settings, pause: Pause, name: str) -> Checkpoint:
    found = await book.prepare(name, pause_limit_s=pause.limit_s, on_doubt=settings.on_doubt, only_each=True)
    prepared, sending = time.time(), set(found.sending)
    while sending:
        if (still := await book.reopen(name, [], epoch=found.epoch)) is not None:
            pause.quiet |= dict.fromkeys(sending.difference(still), time.time())
            sending.intersection_update(still)
        await asyncio.sleep(_LOOK_S)
    pause.prepared = prepared
    return found


async def reopen(
    book: AsyncRollbook,
    snapshotted: Callable[[str], Awaitable[list[str]]],
    settings: Settings,
    pause: Pause,
    epoch: int,
    snapshot: Awaitable[list[str]],
) -> list[str]:
    """Returns the rollouts whose snapshots failed."""
    began, batches, failed = time.time(), settings.early_batches, await snapshot
    done = sorted(set(await snapshotted(pause.name)).difference(failed))
    random.Random(pause.name).shuffle(done)

    async def reopen_at(share: float, rollouts: list[str]) -> None:
        await asyncio.sleep(began + settings.hold_s * share - time.time())
        sent = time.time()
        with contextlib.suppress(CheckpointRefused):  # The commit will say so again.
            await book.reopen(pause.name, rollouts, epoch=epoch, admit=settings.early == "calls")
        pause.reopened |= dict.fromkeys(rollouts, (sent, time.time()))

    async with asyncio.TaskGroup() as tasks:  # As in the client, no batch waits for the answer to another.
        for batch in range(batches - 1):
            tasks.create_task(reopen_at((batch + 1) / batches, done[batch::batches]))
        known = {*done, *failed}
        for share in _LOOKS_FOR_NEW:  # One that began in the pause needs no snapshot.
            await asyncio.sleep(began + settings.hold_s * share - time.time())
            if new := sorted(set(await snapshotted(pause.name)) - known):
                known.update(new)
                tasks.create_task(reopen_at(share, new))
    return failed
