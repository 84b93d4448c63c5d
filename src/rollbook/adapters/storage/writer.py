"""Writes by native threads. They never take the interpreter's lock, so a write wakes each side only once."""

import asyncio
import os
import struct
import weakref
from collections.abc import Callable
from functools import lru_cache
from threading import Thread
from typing import Protocol

import _rollbook_native as native

_OUTCOME = struct.Struct("qq")
_MOST_THREADS = 64
Then = Callable[[BaseException | None], object]


class File(Protocol):
    fd: int


def _serve(jobs: int, outcomes: int, kept: object) -> None:
    """`kept` has the bytes and files of the writes under way, which may outlast their loop."""
    native.serve_writes(jobs, outcomes)
    _close(jobs, outcomes)


def _close(*descriptors: int) -> None:
    for each in descriptors:
        os.close(each)


class Writer:
    """A thread is made whenever all are busy, so that no write waits behind a slow one."""

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        (self._taken, self._jobs), (self._outcomes, self._given) = os.pipe(), os.pipe()
        weakref.finalize(self, _close, self._taken, self._jobs, self._outcomes, self._given)
        self.unfinished: dict[int, tuple[Then, File, bytes]] = {}
        self._count = self._threads = 0
        loop.add_reader(self._outcomes, self._finish)

    def write(self, file: File, offset: int, data: bytes, split: int, then: Then) -> int:
        """The bytes before `split` are written before the rest. Returns its key in `unfinished`."""
        number = self._count = self._count + 1
        self.unfinished[number] = then, file, data
        if len(self.unfinished) > self._threads < _MOST_THREADS:
            self._threads += 1
            own = os.dup(self._taken), os.dup(self._given), self.unfinished
            Thread(target=_serve, args=own, name="writer", daemon=True).start()
        native.hand_in(self._jobs, number, file.fd, offset, data, split)
        return number

    def give_up(self, number: int, error: OSError) -> None:
        then, file, data = self.unfinished[number]
        self.unfinished[number] = bool, file, data
        then(error)

    def _finish(self) -> None:
        for number, error in _OUTCOME.iter_unpack(os.read(self._outcomes, _OUTCOME.size * _MOST_THREADS)):
            self.unfinished.pop(number)[0](OSError(error, os.strerror(error)) if error else None)


writer_of = lru_cache(1)(Writer)
