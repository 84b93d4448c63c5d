"""The workers' HTTP ports, which their node holds so that a port can outlast its worker.

An SDK that is refused a connection spends its retries in a second and a half, and a restart takes longer. A
connection to a port that is held just waits in the kernel's queue, until the next worker accepts it.
"""

import json
import math
import os
import socket
import time
from contextlib import suppress

from rollbook.adapters.net.client_socket import bind
from rollbook.config import Config
from rollbook.host.process import STEADY_S

_VARIABLE = "ROLLBOOK_NODE_PORTS"
"""From a node that restarts in place to its successor: the address, the port and the descriptor of each."""


class AgentPorts:
    def __init__(self, config: Config, host: str) -> None:
        self._wanted = [(config.listen, config.http_endpoint(host, at)[1]) for at in range(config.workers)]
        self._held: dict[int, socket.socket] = {}
        self._ended_at: dict[int, float] = {}
        for address, port, descriptor in json.loads(os.environ.pop(_VARIABLE, "[]")):
            if (address, port) in self._wanted:
                self._held[self._wanted.index((address, port))] = socket.socket(fileno=descriptor)
                os.set_inheritable(descriptor, False)
            else:
                os.close(descriptor)

    @property
    def numbers(self) -> set[int]:
        return {self._wanted[index][1] for index in self._held}

    def descriptor(self, index: int) -> int:
        """For that worker. A new port refuses connections until the worker is ready to listen on it."""
        if index not in self._held:
            self._held[index] = bind(*self._wanted[index])
        return self._held[index].fileno()

    def worker_ended(self, index: int) -> None:
        """If it keeps dying, its clients do better to be refused, since some then try another worker."""
        before, self._ended_at[index] = self._ended_at.get(index, -math.inf), time.monotonic()
        if self._ended_at[index] - before < STEADY_S:
            self.close(index)

    def close(self, index: int) -> None:
        if sock := self._held.pop(index, None):
            with sock, suppress(OSError):  # It may never have listened.
                sock.shutdown(socket.SHUT_RD)

    def bequeath(self) -> dict[str, str]:
        """The variables with which the program that replaces this one finds the ports."""
        for sock in self._held.values():
            sock.set_inheritable(True)
        return {
            _VARIABLE: json.dumps([(*self._wanted[at], sock.fileno()) for at, sock in self._held.items()])
        }
