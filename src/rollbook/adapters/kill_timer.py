"""Having the kernel kill a worker that stands still, since it would go on answering that worker's clients.

No process has to run for it, so it also works when a whole host's processes are stopped.
"""

import asyncio
import ctypes
import os
import signal
import struct
from typing import NoReturn

from rollbook.protocol.waiting import until_tick

BEAT_S = 0.5
STILL_S = 20
"""Long after the cluster has fenced the worker, and soon enough for its clients to retry within 30 s."""

_KILL = struct.pack("Pii", 0, signal.SIGKILL, 0).ljust(64, b"\0")  # struct sigevent, with SIGEV_SIGNAL.
_ONCE = struct.pack("4l", 0, 0, STILL_S, 0)  # struct itimerspec
_MONOTONIC = 1


async def put_off_death() -> NoReturn:
    """From now on, this process dies if its event loop does not run for `STILL_S`."""
    librt, timer = ctypes.PyDLL("librt.so.1", use_errno=True), ctypes.c_void_p()
    if not librt.timer_create(_MONOTONIC, _KILL, ctypes.byref(timer)):
        while not librt.timer_settime(timer, 0, _ONCE, None):
            await asyncio.sleep(until_tick(BEAT_S))
    raise OSError(ctypes.get_errno(), f"Could not set a timer: {os.strerror(ctypes.get_errno())}")
