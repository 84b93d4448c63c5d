"""Having the kernel kill a worker that cannot answer its clients in time, so that they hear at once.

The kernel keeps a stopped or starved worker's connections alive, and their clients would go on waiting.
No process has to run for the kill, so it also works when a whole host's processes are stopped.
"""

import asyncio
import ctypes
import os
import signal
import struct
from collections.abc import Callable
from typing import NoReturn

from rollbook.protocol.waiting import until_tick

BEAT_S = 0.5
STILL_S = 20
"""Long after the cluster has fenced the worker, and soon enough for its clients to retry within 30 s."""

_KILL = struct.pack("Pii", 0, signal.SIGKILL, 0).ljust(64, b"\0")  # struct sigevent, with SIGEV_SIGNAL.
_MONOTONIC = 1


def _once(seconds: float) -> bytes:
    """A struct itimerspec. A time of 0 would disarm the timer."""
    return struct.pack("4l", 0, 0, *divmod(max(1, int(1e9 * min(seconds, STILL_S))), 10**9))


async def put_off_death(time_left_s: Callable[[], float]) -> NoReturn:
    """From now on, this process dies if its event loop does not run for `STILL_S`, or for `time_left_s`."""
    librt, timer = ctypes.PyDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
    if not librt.timer_create(_MONOTONIC, _KILL, ctypes.byref(timer)):
        while not librt.timer_settime(timer, 0, _once(time_left_s()), None):
            await asyncio.sleep(until_tick(BEAT_S))
    raise OSError(ctypes.get_errno(), f"Could not set a timer: {os.strerror(ctypes.get_errno())}")
