"""Running a coroutine from code that is not async.

It runs on an event loop in a thread of its own, which ends with the operation. So it works under another
running loop, from many threads, and after a fork.
"""

import asyncio
import threading
from collections.abc import Coroutine, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, suppress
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
            with asyncio.Runner() as runner:
                loop = runner.get_loop()
                idling = loop.create_task(idle())
                while not idling.done():
                    with suppress(SystemExit):  # Whoever awaits that task gets it, and the others go on.
                        loop.run_until_complete(idling)
        except (OSError, SystemExit, KeyboardInterrupt) as error:  # The last two are also a task's outcome.
            if not started.done():  # No descriptors are left for a loop.
                started.set_exception(error)

    def end(_: object) -> None:
        with suppress(OSError, RuntimeError):  # It never began, or a task has ended it.
            started.result().call_soon_threadsafe(stop.set)

    try:
        threading.Thread(target=run, name="rollbook-client", daemon=True).start()
        yield started.result()
    finally:
        started.add_done_callback(end)


def run_apart(work: Coroutine[Any, Any, T]) -> T:
    """If the caller is interrupted, `work` is cancelled, and has cleaned up by the time that this raises."""
    outcome: Future[T] = Future()
    task: asyncio.Task[Any] | None = None

    async def run() -> None:
        nonlocal task
        task = asyncio.current_task()  # The caller may be interrupted before it has any handle on this.
        if outcome.set_running_or_notify_cancel():
            try:
                outcome.set_result(await work)
            except BaseException as error:
                outcome.set_exception(error)
        work.close()

    with private_loop() as loop:
        try:
            asyncio.run_coroutine_threadsafe(run(), loop)
            return outcome.result()
        finally:
            if not outcome.cancel() and not outcome.done() and task:
                loop.call_soon_threadsafe(task.cancel)
                outcome.exception()
