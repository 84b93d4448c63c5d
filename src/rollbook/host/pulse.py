"""How a node notices that a worker has stood still, by a pipe that the worker's event loop empties.

The node counts its own unread beats and reads no clock, so a stop of the whole host counts for nothing.
"""

import asyncio
import fcntl
import os
import sys
import termios

BEAT_S = 0.5
STILL_S = 20.0
"""Long after the cluster has fenced the worker, and soon enough for its clients to retry within 30 s."""


class Pulse:
    def __enter__(self) -> "Pulse":
        self.descriptor, self._own = os.pipe()
        return self

    def __exit__(self, *_: object) -> None:
        os.close(self.descriptor)
        os.close(self._own)

    async def stopped(self) -> None:
        """Returns once the worker has stood still. Its start may take any time, as to fetch a tokenizer."""
        os.write(self._own, b".")
        while self._unread():
            await asyncio.sleep(BEAT_S)
        while self._unread() * BEAT_S < STILL_S:
            os.write(self._own, b".")
            await asyncio.sleep(BEAT_S)

    def _unread(self) -> int:
        return int.from_bytes(fcntl.ioctl(self.descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)
