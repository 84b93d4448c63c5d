"""Keeping a prune from deleting files that a save under way is about to name.

A prune that sees a save's marker leaves its files to the next. A save never waits: its job may be ending.
A marker lapses, so this only saves work. It is `doomed.py` that keeps a saved checkpoint whole.
"""

import asyncio
import logging
import uuid
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from typing import Literal

from rollbook.archive.stores import Store
from rollbook.core.errors import ApiError
from rollbook.protocol.trouble import Trouble

logger = logging.getLogger(__name__)

_FOLDER = "busy"
_RENEW_S = 10
STALE_S = 120
"""A marker that has not been renewed for this long was left by a process that died."""


class Busy(ApiError):
    def __init__(self) -> None:
        message = f"A save of this archive is under way, or died in the last {STALE_S} s. Try again."
        super().__init__(503, "archive_busy", message)


@asynccontextmanager
async def turn(store: Store, kind: Literal["save", "prune"], id: str = "") -> AsyncIterator[str]:
    """Gives the marker's name. A prune's only shows the store's time, by which the others lapse."""
    mine = f"{_FOLDER}/{id or uuid.uuid4().hex}.{kind}"
    over, marking = asyncio.Event(), Trouble(logger, f"Renewing or removing the marker of a {kind}")

    # A host shows that it sees a save's marker by its size. A prune's must fit on a full disk.
    text = b"save" if kind == "save" else b""

    async def renew() -> None:
        while not over.is_set():
            try:
                await asyncio.wait_for(over.wait(), _RENEW_S)
            except TimeoutError:
                with marking.catching(ApiError):
                    await store.write(mine, text)

    await store.write(mine, text)
    renewing = asyncio.create_task(renew())
    try:
        if await is_saving(store) and kind == "prune":
            raise Busy
        yield mine
    finally:
        over.set()
        await renewing
        with marking.catching(ApiError):
            await store.delete(mine)


async def is_saving(store: Store) -> bool:
    return bool(await _saves(store))


async def _saves(store: Store) -> set[str]:
    """Their markers. It removes those that a newer one shows to have lapsed, if the host may delete."""
    markers = await store.entries(_FOLDER)
    now = max((marker.modified for marker in markers.values()), default=0)
    lapsed = {name for name, marker in markers.items() if now - marker.modified > STALE_S}
    with suppress(ApiError):
        for name in sorted(lapsed):
            await store.delete(name)
    return {name for name in markers.keys() - lapsed if name.endswith(".save")}


async def others_are_saving(store: Store) -> bool:
    """It takes a turn, since only a marker of its own can show that another has lapsed."""
    async with turn(store, "save") as mine:
        return bool(await _saves(store) - {mine})
