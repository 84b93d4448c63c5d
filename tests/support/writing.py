"""Waiting for a log's write, and putting another disk under it."""

import asyncio
import ctypes
from contextlib import contextmanager

import _rollbook_native

_Pwrite = ctypes.CFUNCTYPE(
    ctypes.c_long, ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long, use_errno=True
)
_hooks = []
"""A thread may still be in one after it was replaced."""


async def write(file, start, data, *, segment):
    done = asyncio.get_running_loop().create_future()
    file.append(start, data, 0, done.set_result, segment=segment)
    if failure := await done:
        raise failure


@contextmanager
def replacing_pwrite(pwrite):
    _hooks.append(hook := _Pwrite(lambda fd, data, size, at: pwrite(fd, ctypes.string_at(data, size), at)))
    slot = ctypes.c_void_p.in_dll(ctypes.CDLL(_rollbook_native.__file__), "rollbook_pwrite")
    real, slot.value = slot.value, ctypes.cast(hook, ctypes.c_void_p).value
    try:
        yield
    finally:
        slot.value = real
