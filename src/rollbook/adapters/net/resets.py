"""Repeats a connection's reset until its client's kernel has had it. See journal/paused-clients.md.

TCP sends a reset once. A machine that is paused or cut off misses it, and its agent then waits for a reply
until its own timeout. With no raw socket, the way to send another is to connect between the same two ends.
A kernel that still has the connection answers that with an acknowledgement, to which ours sends a reset.
One that no longer has it refuses.
"""

import asyncio
import errno
import resource
import socket
from contextlib import suppress
from typing import Any

_GAP_S = 1.0
_SHARE = 8
"""They may have one in so many of the process's descriptors. Past that, the oldest is given up."""
_NO_WAY = errno.EHOSTUNREACH, errno.ENETUNREACH, errno.ENETDOWN, errno.EMFILE
"""What may pass."""

Address = tuple[Any, ...]
_repeating: dict[asyncio.Task[None], None] = {}


def allow(listener: socket.socket) -> None:
    """Only once it listens, so that a second worker is still refused the port."""
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)


def repeat(family: int, ours: Address, theirs: Address, for_s: float) -> None:
    if len(_repeating) >= resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _SHARE:
        (oldest := next(iter(_repeating))).cancel()
        del _repeating[oldest]
    task = asyncio.get_running_loop().create_task(_repeat(family, ours, theirs, for_s))
    _repeating[task] = None
    task.add_done_callback(lambda done: _repeating.pop(done, None))


async def _repeat(family: int, ours: Address, theirs: Address, for_s: float) -> None:
    loop = asyncio.get_running_loop()
    due = loop.time()
    end = due + for_s
    while (due := max(due + _GAP_S, loop.time())) < end:
        await asyncio.sleep(due - loop.time())
        try:
            with suppress(TimeoutError), socket.socket(family) as sock:
                sock.setblocking(False)
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                allow(sock)
                sock.bind(ours)
                async with asyncio.timeout(_GAP_S):
                    await loop.sock_connect(sock, theirs)
                return
        except OSError as error:
            if error.errno not in _NO_WAY:
                return
