"""Waiting, before a restart in place, until all of a host's workers can leave together.

If one left earlier, the calls that it would have redirected would wait for the others.
"""

import asyncio
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from rollbook.host.agent_ports import AgentPorts

_ASK_EVERY_S = 0.1


class Successions:
    def __init__(self) -> None:
        self._lines: dict[int, socket.socket] = {}

    @contextmanager
    def line_to(self, index: int) -> Iterator[socket.socket]:
        """The worker's end. The caller closes it once the worker has its own descriptor."""
        ours, theirs = socket.socketpair()
        with ours, theirs:
            ours.setblocking(False)
            self._lines[index] = ours
            try:
                yield theirs
            finally:
                del self._lines[index]

    async def until_ready(self, ports: AgentPorts) -> None:
        """It takes over their listening sockets, so that no connection is refused or reset in between."""
        while True:
            answers = await asyncio.gather(*map(_ask, self._lines.values()))
            socks = [sock for _, given in answers for sock in given]
            if all(given for lives, given in answers if lives):
                ports.adopt(socks)
                return
            for sock in socks:
                sock.close()
            await asyncio.sleep(_ASK_EVERY_S)


async def _ask(line: socket.socket) -> tuple[bool, list[socket.socket]]:
    """Whether the worker lives, and its ports if it is ready."""
    with suppress(OSError):
        line.send(b"?")
        while True:
            with suppress(BlockingIOError):
                said, descriptors, *_ = socket.recv_fds(line, 1, 2)
                return bool(said), [socket.socket(fileno=each) for each in descriptors]
            await asyncio.sleep(_ASK_EVERY_S / 10)
    return False, []
