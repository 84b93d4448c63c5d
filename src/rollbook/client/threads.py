"""Running a coroutine from code that is not async.

It runs on an event loop in a thread of its own, which ends with the operation. So it works under another
running loop, from many threads, and after a fork.
"""

import asyncio
import threading
from collections.abc import Coroutine, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any, TypeVar

T = TypeVar("T")


@contextmanager
def private_loop() -> Iterator[asyncio.AbstractEventLoop]:
    """Leaving, on Ctrl-C too, cancels whatever still runs on the loop."""
    started: Future[asyncio.AbstractEventLoop] = Future()
    stop = asyncio.Event()

    async def idle() -> None:
        started.set_result(asyncio.get_running_loop())
        await stop.wait()

    def run() -> None:
        try:
            asyncio.run(idle())
        except OSError as error:  # No descriptors are left for a loop.
            started.set_exception(error)

    threading.Thread(target=run, name="rollbook-client", daemon=True).start()
    loop = started.result()
    try:
        yield loop
    finally:
        loop.call_soon_threadsafe(stop.set)


def run_apart(work: Coroutine[Any, Any, T]) -> T:
    with private_loop() as loop:
        return asyncio.run_coroutine_threadsafe(work, loop).result()
