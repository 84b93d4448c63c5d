"""Frees the bodies of failed calls, which the worker's buffer no longer counts.

An error's traceback has the frames that handled its request, and those often lead back to the error. Only the
cycle collector frees that, and it goes by the count of objects, however large each is.
"""

import asyncio
import gc
import time

from rollbook.core.limits import BODY_BYTES, MIB

_REST = 10
"""After a collection, the loop is left to calls for this many times as long."""


def unlink(error: BaseException | None) -> None:
    """For one that has been answered, and that no log needs."""
    if error and error.__traceback__:
        error.__traceback__ = None
        unlink(error.__cause__)
        unlink(error.__context__)


class Leftovers:
    """For the errors that never get that far, such as those of earlier tries and of clients that left."""

    def __init__(self) -> None:
        self._bytes, self._planned, self._rests_until = 0, False, 0.0

    def add(self, size: int) -> None:
        """Small ones are collected once memory has grown by them."""
        self._bytes += size * (size > MIB)
        if self._bytes >= BODY_BYTES and not self._planned:
            self._planned = True
            asyncio.get_running_loop().call_later(max(0, self._rests_until - time.monotonic()), self._collect)

    def _collect(self) -> None:
        began = time.thread_time()
        gc.collect()
        self._bytes, self._planned = 0, False
        self._rests_until = time.monotonic() + _REST * (time.thread_time() - began)
