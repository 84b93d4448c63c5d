"""A worker's part in a restart in place. `host/succession.py` has its node's.

No scheduler is waiting to kill it, so the calls that are open may end by themselves. New calls go to other
hosts meanwhile. Those that cannot are served here, so there may always be some, and they get only `drain_s`.
A stream that has had a keep-alive is always waited for, since no SDK would retry it.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable, Collection
from contextlib import suppress

import aiohttp

from rollbook.config import Config, tls
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.worker import Worker
from rollbook.server.calls.caller import HttpCaller
from rollbook.server.http.port import Door

_LOCK_S = 3.0


class Succession:
    def __init__(
        self,
        worker: Worker,
        drain_s: float,
        can_redirect: Callable[[], object],
        streams: Collection[HttpCaller],
    ) -> None:
        """`streams` is kept up to date with the open calls that can get keep-alives."""
        self._streams = streams
        self._worker, self._drain_s, self._can_redirect = worker, drain_s, can_redirect
        self._began = 0.0
        self.begun = asyncio.Event()
        self._earlier: set[str] = set()
        """The calls that were open when the restart began."""

    @property
    def is_ready(self) -> bool:
        """Whether its node restarts, and has no call here to wait for."""
        if not self._worker.has_successor:
            return False
        if (spent_s := now() - self._began) < self._drain_s:
            # A lone host gets new calls all along, so one's outcome may always be on its way.
            return not self._worker.is_needed if self._can_redirect() else self._worker.is_idle
        if spent_s > timing.RESTART:
            return True
        if any(stream.socket.begun for stream in self._streams):
            return False
        return self._earlier.isdisjoint(self._open_calls()) or not self._can_redirect()

    def _open_calls(self) -> set[str]:
        """With those whose generations go on here for their retries."""
        session = self._worker.session
        return {*session.attempts, *session.orphans} if session else set()

    async def answer(self, node: socket.socket, ports: list[socket.socket]) -> None:
        """The node's first question begins the restart. An answer has the ports if this worker is ready."""
        node.setblocking(False)
        with suppress(OSError):  # A worker dies with its node.
            while await asyncio.get_running_loop().sock_recv(node, 1):
                if not self._worker.has_successor:
                    self._worker.has_successor = self._worker.draining = True
                    self._began = now()
                    self.begun.set()
                if now() < self._began + timing.PEER:  # Some had been accepted, and were yet to start.
                    self._earlier |= self._open_calls()
                socket.send_fds(node, [b"."], [port.fileno() for port in ports] if self.is_ready else [])


async def shut_out_while_others_serve(
    config: Config, others: Callable[[], list[list[str]]], door: Door
) -> None:
    """Under a `dns_name` nobody is redirected, but a client that is refused goes on to the next address.

    Should every host be restarting at once, the door opens again.
    """
    trust = ssl.create_default_context(cafile=tls.https_ca(config))
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(timing.PING_REPLY)) as http:
        while True:
            for urls in others():
                with suppress(aiohttp.ClientError, TimeoutError):
                    async with http.get(f"{urls[0]}/readyz", ssl=trust) as answer:
                        if answer.ok:
                            door.lock_for(_LOCK_S)
                            break
            await asyncio.sleep(_LOCK_S / 6)
