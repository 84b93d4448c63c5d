"""The way from a worker to its own host's keepers, which lead the shards of most of its calls.

It is a Unix socket, so it needs neither TCP nor TLS. Each end checks that the other runs as the same user,
who could read the key anyway.
"""

import os
import socket
import struct
from typing import NamedTuple

from rollbook.core.cluster.placement import Share

_CREDENTIALS = struct.Struct("iII")


class LocalDoor(NamedTuple):
    node: int
    """Drawn at the node's start."""
    share: Share

    def _address(self, keeper: int) -> str:
        """An abstract address leaves no file behind, and vanishes with its process."""
        return f"\0rollbook/node-{self.node}/{keeper}"

    def bind(self) -> socket.socket:
        sock = socket.socket(socket.AF_UNIX)
        sock.bind(self._address(self.share.keeper))
        return sock

    def dial(self, shard: int) -> socket.socket:
        sock = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        try:
            sock.connect(self._address(self.share.keeper_of(shard)))
            require_same_user(sock)
        except OSError:
            sock.close()
            raise
        return sock


def require_same_user(sock: socket.socket) -> None:
    _, user, _ = _CREDENTIALS.unpack(
        sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
    )
    if user != os.geteuid():
        raise PermissionError(f"it runs as user {user}")
