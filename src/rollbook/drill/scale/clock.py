"""The trainer's clock, as other machines learn it.

The checks compare a reply's arrival with the trainer's requests, which may be a few network hops apart. An
exchange of datagrams gives the offset to within half of its round trip, which is less.
"""

import asyncio
import socket
import time
from collections.abc import Callable
from typing import Any, NamedTuple, cast

import msgspec

ASK_EVERY_S = 0.05
WINDOW_S = 5
"""Clocks drift, so the quickest exchange of each such span counts."""
MOST_DRIFT = 0.001
"""Seconds in a second between two clocks, each of which NTP slews by half of that at most."""


class _Datagram(msgspec.Struct):
    run: str
    machine: str
    asked: float
    answered: float = 0


class _Exchange(NamedTuple):
    error_s: float
    at: float
    offset_s: float


class _Endpoint(asyncio.DatagramProtocol):
    def __init__(self, run: str) -> None:
        self._run = run

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.DatagramTransport, transport)

    def datagram_received(self, data: bytes, addr: Any) -> None:
        now = time.time()
        try:
            datagram = msgspec.json.decode(data, type=_Datagram)
        except msgspec.DecodeError:
            return
        if datagram.run == self._run:
            self._heard(datagram, now, addr)

    def _heard(self, datagram: _Datagram, now: float, sender: Any) -> None:
        raise NotImplementedError


class Teller(_Endpoint):
    def __init__(self, run: str) -> None:
        super().__init__(run)
        self.machines: set[str] = set()
        """Those that have asked."""

    def _heard(self, datagram: _Datagram, now: float, sender: Any) -> None:
        self.machines.add(datagram.machine)
        datagram.answered = now
        self.transport.sendto(msgspec.json.encode(datagram), sender)


class Asker(_Endpoint):
    def __init__(self, run: str, machine: str) -> None:
        super().__init__(run)
        self._machine = machine
        self._best: dict[int, _Exchange] = {}
        self.offset_s: float | None = None
        """Add it to this machine's time. None until the trainer has answered."""

    async def keep_asking(self, address: str, port: int) -> None:
        loop = asyncio.get_running_loop()
        await loop.create_datagram_endpoint(lambda: self, remote_addr=(address, port), family=socket.AF_INET)
        try:
            while True:
                self.transport.sendto(msgspec.json.encode(_Datagram(self._run, self._machine, time.time())))
                await asyncio.sleep(ASK_EVERY_S)
        finally:
            self.transport.close()

    def _heard(self, datagram: _Datagram, now: float, sender: Any) -> None:
        middle = (datagram.asked + now) / 2
        exchange, window = _Exchange(now - middle, middle, datagram.answered - middle), int(now // WINDOW_S)
        self._best[window] = min(self._best.get(window, exchange), exchange)
        self.offset_s = self._best[window].offset_s

    def converter(self) -> tuple[Callable[[float], float], float]:
        """From this machine's times to the trainer's, and how wrong that may be. Zero stays zero."""
        import numpy as np

        errors_s, times, offsets_s = map(np.array, zip(*self._best.values(), strict=True))
        # If either loop was blocked for a whole window, its exchange is wrong by seconds. Others say more.
        bounds_s = np.array([(errors_s + MOST_DRIFT * abs(times - at)).min() for at in times])
        times, offsets_s = times[errors_s <= bounds_s], offsets_s[errors_s <= bounds_s]
        return lambda at: at and at + float(np.interp(at, times, offsets_s)), float(bounds_s.max())
