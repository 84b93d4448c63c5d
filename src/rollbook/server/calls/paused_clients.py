"""Decides when a call's silent client has left. A sandbox that is paused for its snapshot is silent too.

The worker decides it and not its kernel, which would drop the connection with one reset. A paused client
misses that, and would wait out its own timeout. See journal/paused-clients.md.
"""

import asyncio
import math
from collections.abc import Callable

from msgspec import Struct

from rollbook.adapters.net.client_socket import ClientSocket
from rollbook.protocol.waiting import now

SILENCE_S = 30.0
_LOOK_S = 1.0
_UNANSWERED_S, _LISTEN_S = 3.0, 0.1
"""The kernel probes a client after a second of quiet, and the first few probes may be lost."""
_TICK_S = 0.01
"""It dates packets no more finely."""


async def is_heard_again(socket: ClientSocket) -> bool:
    """Whether the client answers one of its next probes."""
    began = now()
    while now() - began <= (silent_s := socket.silent_s()) + _TICK_S:
        if silent_s > _UNANSWERED_S:
            return False
        socket.presence()  # That repeats a lost probe sooner.
        await asyncio.sleep(_LISTEN_S)
    return True


class PausedClients:
    def __init__(
        self, checkpoint_limit_s: Callable[[], float] = float, unguarded: Callable[[], bool] = bool
    ) -> None:
        """The arguments are `Worker.checkpoint_limit_s` and `Worker.snapshots_unguarded`."""
        self._checkpoint_limit_s, self._unguarded = checkpoint_limit_s, unguarded
        self._sockets: dict[ClientSocket, float] = {}
        """The soonest that each can have been silent for too long."""
        self._timer: asyncio.TimerHandle | None = None
        self._excused_at = -math.inf

    def watching(self, socket: ClientSocket) -> "_Watch":
        """Goes around a call."""
        socket.bear_silence()
        socket.may_be_paused = self._unguarded
        self._timer = self._timer or asyncio.get_running_loop().call_later(_LOOK_S, self._look)
        return _Watch(self._sockets, socket)

    def _look(self) -> None:
        """Only the shards know who is held, and a hold lasts any time while its call is generating."""
        self._timer = asyncio.get_running_loop().call_later(_LOOK_S, self._look) if self._sockets else None
        if limit_s := self._checkpoint_limit_s():
            self._excused_at = now()
        moment = now()
        for socket in [socket for socket, due in self._sockets.items() if due <= moment]:
            if (left_s := SILENCE_S - socket.silent_s()) > 0:
                self._sockets[socket] = moment + left_s
            elif limit_s:
                socket.bear_silence(limit_s)
            elif now() >= self._excused_at + SILENCE_S:
                socket.hang_up()


class _Watch(Struct):
    sockets: dict[ClientSocket, float]
    socket: ClientSocket

    def __enter__(self) -> None:
        self.sockets[self.socket] = -math.inf

    def __exit__(self, *_: object) -> None:
        del self.sockets[self.socket]
