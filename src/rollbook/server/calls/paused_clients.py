"""Keeps calls' connections through snapshots that pause a sandbox's kernel for longer than a pause could.

A connection that answers no probe is dropped after 30 s. Its client is not told, being paused, and a stock
SDK would then wait out its own timeout.
"""

import asyncio
from collections.abc import Callable

from rollbook.adapters.net.client_socket import ClientSocket
from rollbook.core.cluster.run import Rolling

_LOOK_S = 5.0


class PausedClients:
    def __init__(self, open_roll: Callable[[], Rolling | None]) -> None:
        self._open_roll = open_roll
        self._sockets: set[ClientSocket] = set()
        self._timer: asyncio.TimerHandle | None = None
        self.discard = self._sockets.discard

    def add(self, socket: ClientSocket) -> None:
        self._sockets.add(socket)
        self._timer = self._timer or asyncio.get_running_loop().call_later(_LOOK_S, self._look)

    def _look(self) -> None:
        """Only the shards know who is held, and a held rollout's call may still be generating."""
        self._timer = asyncio.get_running_loop().call_later(_LOOK_S, self._look) if self._sockets else None
        if (roll := self._open_roll()) and roll.hold_limit_s:
            for socket in self._sockets:
                socket.bear_silence(roll.hold_limit_s)
