"""The workers' HTTP ports, which their node holds between one worker's end and the next one's start.

An SDK that is refused a connection spends its retries in a second and a half, and a restart takes longer. A
connection to a port that is held just waits in the kernel's queue, until the next worker accepts it.

Until a restart, the node has no hold on the port of a worker that runs. If the whole host freezes, the
kernel's timer kills its workers, and their ports must close with them, so that clients try another address.
"""

import json
import math
import os
import socket
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from rollbook.adapters.net.client_socket import BACKLOG, listen
from rollbook.config import Config
from rollbook.host.process import STEADY_S

_VARIABLE = "ROLLBOOK_NODE_PORTS"
"""From a node that restarts in place to its successor: the address, the port and the descriptor of each."""


class AgentPorts:
    """A worker has its own port, and one more if the configuration has an `agents_port`."""

    def __init__(self, config: Config, host: str) -> None:
        self._address, outer = config.listen, config.agents_ports(host)
        self._wanted = [
            [config.http_endpoint(host, index)[1], *outer[index : index + 1]]
            for index in range(config.workers)
        ]
        self._held: dict[int, socket.socket] = {}
        """By port."""
        self._died_at: dict[int, float] = {}
        self._is_readdressed = False
        for address, port, descriptor in json.loads(os.environ.pop(_VARIABLE, "[]")):
            if address == self._address and any(port in ports for ports in self._wanted):
                self.adopt([socket.socket(fileno=descriptor)])
            else:
                os.close(descriptor)

    @property
    def numbers(self) -> set[int]:
        return set(self._held)

    def hold(self, index: int) -> None:
        """Its worker has just ended. If a port cannot be had, the next worker says why."""
        for port in self._wanted[index]:
            with suppress(OSError):
                if self._is_readdressed and (old := self._held.pop(port, None)):
                    old.close()
                self._held[port] = self._held.get(port) or listen(self._address, port)
                self._held[port].listen(BACKLOG)  # A worker that sends its clients elsewhere stops listening.

    def follow(self, config: Config) -> None:
        """Listens from now on where its successor will, if that is every address and was only one."""
        if config.listen in ("0.0.0.0", "::") and config.listen != self._address:
            self._address, self._is_readdressed = config.listen, True

    def adopt(self, socks: Iterable[socket.socket]) -> None:
        """From workers that are about to end, or from the node before this one."""
        for sock in socks:
            sock.set_inheritable(False)
            self._held[sock.getsockname()[1]] = sock

    def hold_after_death(self, index: int) -> None:
        """If its worker keeps dying, clients do better to be refused, since some then try another."""
        before, self._died_at[index] = self._died_at.get(index, -math.inf), time.monotonic()
        if self._died_at[index] - before >= STEADY_S:
            self.hold(index)

    @contextmanager
    def take(self, index: int) -> Iterator[list[int]]:
        """The descriptors of the next worker's own port and its `agents_port`, with -1 for one not held.

        They are closed at the end, by when that worker must have its own.
        """
        with ExitStack() as stack:
            descriptors = [-1, -1]
            for at, port in enumerate(self._wanted[index]):
                if sock := self._held.pop(port, None):
                    descriptors[at] = stack.enter_context(sock).fileno()
            yield descriptors

    def bequeath(self) -> dict[str, str]:
        """The variables with which the program that replaces this one finds the ports."""
        for sock in self._held.values():
            sock.set_inheritable(True)
        held = [(self._address, port, sock.fileno()) for port, sock in self._held.items()]
        return {_VARIABLE: json.dumps(held)}
