"""Blocking calls from the event loop, for a fraction of the CPU that `run_in_executor` takes."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from queue import SimpleQueue
from threading import Thread
from typing import Any, TypeVar

T = TypeVar("T")
_Job = tuple[asyncio.Future[Any], Callable[..., Any], tuple[object, ...]]


class ThreadPool:
    """One is made whenever all are busy, so that no call waits behind a slow one."""

    def __init__(self, name: str, most: int = 64) -> None:
        self._name, self._most = name, most
        self._jobs: SimpleQueue[_Job] = SimpleQueue()
        self._threads = self._unfinished = 0

    def run(self, work: Callable[..., T], *args: object) -> asyncio.Future[T]:
        done: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._unfinished += 1
        if self._threads < min(self._unfinished, self._most):
            self._threads += 1
            Thread(target=self._serve, name=self._name, daemon=True).start()
        self._jobs.put((done, work, args))
        return done

    def _serve(self) -> None:
        while True:
            self._do(*self._jobs.get())

    def _do(self, done: asyncio.Future[Any], work: Callable[..., Any], args: tuple[object, ...]) -> None:
        outcome: tuple[Callable[[Any], None], object]
        try:
            outcome = done.set_result, work(*args)
        except Exception as error:
            outcome = done.set_exception, error
        with suppress(RuntimeError):  # The loop has closed.
            done.get_loop().call_soon_threadsafe(self._finish, done, *outcome)

    def _finish(self, done: asyncio.Future[Any], settle: Callable[[Any], None], outcome: object) -> None:
        self._unfinished -= 1
        if not done.done():
            settle(outcome)
