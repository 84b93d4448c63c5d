"""A worker's part in a restart in place. `host/succession.py` has its node's.

No scheduler is waiting to kill it, so the calls that are open may end by themselves. New calls go to other
hosts meanwhile. Those that cannot are served here, so there may always be some, and they get only `drain_s`.
"""

import asyncio
import socket
from collections.abc import Callable
from contextlib import suppress

from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.worker import Worker


class Succession:
    def __init__(self, worker: Worker, drain_s: float, can_redirect: Callable[[], object]) -> None:
        self._worker, self._drain_s, self._can_redirect = worker, drain_s, can_redirect
        self._began = 0.0
        self._earlier: set[str] = set()
        """The calls that were open when the restart began."""

    @property
    def is_ready(self) -> bool:
        """Whether its node restarts, and has no call here to wait for."""
        if not self._worker.has_successor:
            return False
        if (spent_s := now() - self._began) < self._drain_s:
            return not self._worker.is_needed
        have_ended = self._earlier.isdisjoint(self._open_calls())
        return have_ended or spent_s > timing.RESTART or not self._can_redirect()

    def _open_calls(self) -> set[str]:
        return set(self._worker.session.attempts) if self._worker.session else set()

    async def answer(self, node: socket.socket, port: socket.socket) -> None:
        """The node's first question begins the restart. An answer has the port if this worker is ready."""
        node.setblocking(False)
        with suppress(OSError):  # A worker dies with its node.
            while await asyncio.get_running_loop().sock_recv(node, 1):
                if not self._worker.has_successor:
                    self._worker.has_successor = self._worker.draining = True
                    self._began = now()
                if now() < self._began + timing.PEER:  # Some had been accepted, and were yet to start.
                    self._earlier |= self._open_calls()
                socket.send_fds(node, [b"."], [port.fileno()] if self.is_ready else [])
