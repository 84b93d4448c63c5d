"""Whether this host can do to the archive all that saves, loads and prunes will."""

import asyncio
import uuid
from contextlib import suppress

from rollbook.archive.stores import (
    Bucket,
    Store,
    open_store,
    require_directory,
    require_exclusive_writes,
    require_no_mount_point,
)
from rollbook.core.errors import ApiError
from rollbook.doctor.finding import Check, Finding

PATIENCE_S = 30
_TEXT = b"Written by rollbook doctor."
_ADVICE = "Until that works, checkpoints are not saved, and a new cluster may take no call."


class _Wrong(Exception):
    """The store answered, and its answer was not what it had been given."""


async def usable(location: str) -> Finding:
    check, step = Check("archive", location), ["open it"]
    try:
        async with asyncio.timeout(PATIENCE_S):
            store = open_store(location)
            await _try_everything(store, step)
            step[0] = "delete on a condition"
            if isinstance(store, Bucket) and not await store.heeds_if_match():
                return check.warn(
                    "It works, but ignores `If-Match` on a delete.",
                    "The run can go ahead. A prune that is killed may leave one name blocked.",
                )
    except (ApiError, _Wrong, TimeoutError) as error:
        why = str(error) or f"It has not answered in {PATIENCE_S} s."
        return check.fail(f"This host cannot {step[0]}. {why}", _ADVICE)
    return check.ok("A file can be written, kept from being replaced, read, listed and deleted.")


async def _try_everything(store: Store, step: list[str]) -> None:
    """`step` always has what is being tried."""
    # In a directory it makes no folder, which would be this user's, and might shut out the node's.
    folder = "busy" if isinstance(store, Bucket) else "."
    name = f"{folder}/{uuid.uuid4().hex}.probe"
    await require_directory(store)
    await require_no_mount_point(store)
    step[0] = "write a file"
    await store.write(name, _TEXT, replace=False)
    try:
        step[0] = "keep a file from being replaced"
        await require_exclusive_writes(store)
        _require(not await store.write(name, b"Another.", replace=False))
        step[0] = "read a file"
        _require(await store.read(name) == _TEXT and await store.size(name) == len(_TEXT))
        step[0] = "read a part of a file"
        _require(await store.read_ranges(name, [(3, 5)]) == [_TEXT[3:8]])
        step[0] = "list its files"
        _require(name in await store.entries(folder))
    except (ApiError, _Wrong):
        with suppress(ApiError):
            await store.delete(name)
        raise
    step[0] = "delete a file"
    await store.delete(name)
    step[0] = "tell that a file is absent"
    _require(await store.read(name) is None)


def _require(is_right: bool) -> None:
    if not is_right:
        raise _Wrong("The answer does not agree with what was just done.")
