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
from contextlib import suppress

from rollbook.adapters.net.client_socket import BACKLOG, listen
from rollbook.config import Config
from rollbook.host.process import STEADY_S

_VARIABLE = "ROLLBOOK_NODE_PORTS"
"""From a node that restarts in place to its successor: the address, the port and the descriptor of each."""


class AgentPorts:
    def __init__(self, config: Config, host: str) -> None:
        self._wanted = [(config.listen, config.http_endpoint(host, at)[1]) for at in range(config.workers)]
        self._held: dict[int, socket.socket] = {}
        self._died_at: dict[int, float] = {}
        self._is_readdressed = False
        for address, port, descriptor in json.loads(os.environ.pop(_VARIABLE, "[]")):
            if (address, port) in self._wanted:
                self._held[self._wanted.index((address, port))] = socket.socket(fileno=descriptor)
                os.set_inheritable(descriptor, False)
            else:
                os.close(descriptor)

    @property
    def numbers(self) -> set[int]:
        return {self._wanted[index][1] for index in self._held}

    def hold(self, index: int) -> None:
        """Its worker has just ended. If the port cannot be had, the next worker says why."""
        with suppress(OSError):
            if self._is_readdressed and (old := self._held.pop(index, None)):
                old.close()
            self._held[index] = self._held.get(index) or listen(*self._wanted[index])
            self._held[index].listen(BACKLOG)  # A worker that sends its clients elsewhere stops listening.

    def follow(self, config: Config) -> None:
        """Listens from now on where its successor will, if that is every address and was only one."""
        if config.listen in ("0.0.0.0", "::") and config.listen != self._wanted[0][0]:
            self._wanted, self._is_readdressed = [(config.listen, port) for _, port in self._wanted], True

    def adopt(self, ports: dict[int, socket.socket]) -> None:
        """From workers that are about to end."""
        for sock in ports.values():
            sock.set_inheritable(False)
        self._held |= ports

    def hold_after_death(self, index: int) -> None:
        """If its worker keeps dying, clients do better to be refused, since some then try another."""
        before, self._died_at[index] = self._died_at.get(index, -math.inf), time.monotonic()
        if self._died_at[index] - before >= STEADY_S:
            self.hold(index)

    def take(self, index: int) -> socket.socket | None:
        """For the next worker. The caller closes it once that has its own descriptor."""
        return self._held.pop(index, None)

    def bequeath(self) -> dict[str, str]:
        """The variables with which the program that replaces this one finds the ports."""
        for sock in self._held.values():
            sock.set_inheritable(True)
        return {
            _VARIABLE: json.dumps([(*self._wanted[at], sock.fileno()) for at, sock in self._held.items()])
        }
