"""Running the trainer's function that takes a rollout's snapshot, for a pause or a roll."""

import asyncio
import inspect
import math
import os
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from subprocess import CompletedProcess
from typing import Any, cast

import msgspec

from rollbook.client.cancellation import despite_cancellation, is_cancelling
from rollbook.system.threads import in_new_thread

TRIES = 3
"""Of one rollout's snapshot. A try fails if the snapshot raises, or in a roll if its hold lapses."""
RETRY_S = 0.5
Snapshot = Callable[[str], Any]
"""Takes a rollout's id and returns its snapshot's, or None. It raises if the snapshot failed."""


def require_usable(snapshot: Snapshot, at_once: int) -> None:
    if not callable(snapshot):
        raise TypeError(f"Give a function that takes a rollout's id, not {snapshot!r}.")
    if at_once < 1:
        raise ValueError(f"at_once must be 1 or more, not {at_once}.")


async def try_once(take: Callable[[str], Awaitable[Any]], rollout: str) -> tuple[str | None, str | None]:
    """The snapshot's id, and how it failed if it did."""
    try:
        return _as_id(await take(rollout)), None
    except (Exception, asyncio.CancelledError) as error:
        if isinstance(error, asyncio.CancelledError) and is_cancelling():
            raise
        return None, f"raised {error!r}"


def _as_id(taken: Any) -> str | None:
    if taken is None or isinstance(taken, bool | CompletedProcess):  # These say only that it is done.
        return None
    if isinstance(taken, os.PathLike | bytes):
        return os.fsdecode(taken)
    if isinstance(taken, tuple | list | dict):
        return msgspec.json.encode(taken, enc_hook=str).decode()
    return str(taken)


@asynccontextmanager
async def awaitable(snapshot: Snapshot) -> AsyncIterator[Callable[[str], Awaitable[Any]]]:
    """Leaving waits for the threads. A snapshot that ran on could thaw a sandbox during the next roll's."""
    if inspect.iscoroutinefunction(snapshot):
        yield snapshot
        return
    running: set[asyncio.Future[Any]] = set()

    def in_thread(rollout: str) -> tuple[Any, Exception | None]:
        """A future cannot carry every kind of exception, and SystemExit would end the event loop."""
        try:
            return snapshot(rollout), None
        except BaseException as error:
            plain = isinstance(error, Exception) and not isinstance(error, StopIteration)
            return None, cast(Exception, error) if plain else RuntimeError(repr(error))

    async def take(rollout: str) -> Any:
        running.add(thread := in_new_thread(lambda: in_thread(rollout), "rollbook-snapshot", daemon=False))
        thread.add_done_callback(running.discard)
        taken, error = await asyncio.shield(thread)
        if error:
            raise error
        return await taken if inspect.isawaitable(taken) else taken  # A lambda may only make a coroutine.

    async def join() -> None:
        if running:
            await asyncio.wait(running)

    try:
        yield take
    finally:
        await despite_cancellation(join, math.inf)
