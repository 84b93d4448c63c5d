"""Cleaning up in a task that is being cancelled."""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any

GRACE_S = 10.0
"""Long enough to pass over a silent worker, and for a prepare to give up on one."""


async def despite_cancellation(
    clean_up: Callable[[], Coroutine[Any, Any, object]], grace_s: float | None = None
) -> None:
    """Once the caller is cancelled, `clean_up` has `grace_s` more. Only then is a new cancellation raised.

    It must be safe to repeat, since a loop that shuts down cancels every task.
    """
    grace_s = GRACE_S if grace_s is None else grace_s
    deadline = time.monotonic() + grace_s if is_cancelling() else None
    cancellation = None
    task = asyncio.create_task(clean_up())
    while not task.done() and (deadline is None or time.monotonic() < deadline):
        try:
            await asyncio.wait([task], timeout=deadline and deadline - time.monotonic())
        except asyncio.CancelledError as error:
            cancellation, deadline = error, deadline or time.monotonic() + grace_s
        if task.cancelled():
            task = asyncio.create_task(clean_up())
    try:
        if not task.cancel():
            task.result()
    finally:
        if cancellation:
            raise cancellation


def is_cancelling() -> bool:
    task = asyncio.current_task()
    return bool(task and task.cancelling())
