"""The sockets of the trainer's client and of the agents' HTTP client."""

import os
import socket
import threading
from typing import Any
from weakref import WeakSet

KEEP_ALIVE = {"TCP_KEEPIDLE": 2, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 20, "TCP_USER_TIMEOUT": 42_000}
"""A restored memory image learns from one probe that its connection is gone. The rest outlast a pause, in
which a sandbox's network may be stopped while its kernel runs. The last is for a connection that was dropped
in silence, since there are no probes while data is unacknowledged. `rollbook exec` has a copy."""

_sockets = WeakSet[socket.socket]()
_opening = threading.RLock()


def new_socket(address: tuple[Any, ...]) -> socket.socket:
    """As aiohttp's `socket_factory`."""
    with _opening:
        _sockets.add(sock := socket.socket(*address[:3]))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for name, value in KEEP_ALIVE.items():
        if hasattr(socket, name):  # macOS lacks two.
            sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
    return sock


def _leave_to_parent() -> None:
    """While a forked child had a connection, its worker would not see the parent give up or die.

    The descriptors stay taken, since the child still has the objects that own them.
    """
    _opening.release()
    if descriptors := [each.fileno() for each in _sockets if each.fileno() >= 0]:
        with socket.socket() as unconnected:
            for each in descriptors:
                os.dup2(unconnected.fileno(), each, inheritable=False)
    _sockets.clear()


os.register_at_fork(
    before=_opening.acquire, after_in_parent=_opening.release, after_in_child=_leave_to_parent
)
