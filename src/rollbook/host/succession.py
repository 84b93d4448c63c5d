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
            lines = dict(self._lines)
            answers = dict(zip(lines, await asyncio.gather(*map(_ask, lines.values())), strict=True))
            living = {index: port for index, (lives, port) in answers.items() if lives}
            if all(living.values()):
                ports.adopt({index: port for index, port in living.items() if port})
                return
            for port in filter(None, living.values()):
                port.close()
            await asyncio.sleep(_ASK_EVERY_S)


async def _ask(line: socket.socket) -> tuple[bool, socket.socket | None]:
    """Whether the worker lives, and its port if it is ready."""
    with suppress(OSError):
        line.send(b"?")
        while True:
            with suppress(BlockingIOError):
                said, descriptors, *_ = socket.recv_fds(line, 1, 1)
                return bool(said), socket.socket(fileno=descriptors[0]) if descriptors else None
            await asyncio.sleep(_ASK_EVERY_S / 10)
    return False, None
