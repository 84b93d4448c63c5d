"""The connections that have no request in a handler. Anyone can open them, and each takes a descriptor."""

import asyncio
import resource
from collections import OrderedDict
from typing import Protocol

_SHARE = 4
"""They may have one in so many of the process's descriptors."""
_GRACE_S = 1.0
"""Time for a client to send its request, once it has connected or been answered."""


class IdleConnection(Protocol):
    read_at: float

    @property
    def unread(self) -> bool: ...

    def close(self) -> None: ...

    def close_when_written(self) -> None: ...


class IdleConnections:
    def __init__(self) -> None:
        self._now = asyncio.get_running_loop().time
        self._most = resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _SHARE
        self._since: OrderedDict[IdleConnection, float] = OrderedDict()
        self._open: set[IdleConnection] = set()
        self._excused: set[IdleConnection] = set()
        """Those that have been spared once for a request that had been read, and was yet to be served."""
        self.coming = 0
        """Those that have been accepted, and have yet to be added."""
        self.unwelcome = False
        """Each is closed as soon as its request is answered."""

    def add(self, connection: IdleConnection) -> None:
        self._open.add(connection)
        self._since[connection] = self._now()

    def remove(self, connection: IdleConnection) -> None:
        self._open.discard(connection)
        self._excused.discard(connection)
        self._since.pop(connection, None)

    def begin_serving(self, connection: IdleConnection) -> None:
        self._since.pop(connection, None)
        self._excused.discard(connection)

    def end_serving(self, connection: IdleConnection) -> None:
        if connection in self._open:
            self._since[connection] = self._now()
            if self.unwelcome:  # In the next turn, by when its answer has been written.
                asyncio.get_running_loop().call_soon(self._dismiss, connection)

    def dismiss_all(self) -> None:
        self.unwelcome = True
        for connection in self._since:
            asyncio.get_running_loop().call_soon(self._dismiss, connection)

    def _dismiss(self, connection: IdleConnection) -> None:
        if connection in self._since and not connection.unread:
            connection.close_when_written()

    def room(self, wanted: int) -> int:
        """For how many new connections, up to `wanted`, once those that were idle longest are closed."""
        wanted, most, spared = min(wanted, self._most // 2), self._most - self.coming, 0
        while self._since and len(self._since) + wanted > most and spared < wanted:
            oldest, since = next(iter(self._since.items()))
            if self._now() < since + _GRACE_S:
                break
            if oldest.unread:  # The worker is behind, and not the client.
                self._since.move_to_end(oldest)
                spared += 1
            elif self._now() < oldest.read_at + _GRACE_S and oldest not in self._excused:
                self._excused.add(oldest)
                self._since[oldest] = self._now()
                self._since.move_to_end(oldest)
            else:
                self.remove(oldest)
                oldest.close()
        return max(0, min(wanted, most - len(self._since)))
