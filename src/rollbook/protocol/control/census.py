"""Asking the whole cluster at once, without taking the asker's own slowness for the others' silence.

The first time, a worker opens hundreds of connections. The handshakes share its loop, and all end late.
"""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from rollbook.protocol import timing
from rollbook.protocol.ports import Network, Unreachable
from rollbook.protocol.waiting import beside, fail, now

_TICKS = 10
_LONGEST_S = 8


class Census:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._asked: list[asyncio.Future[Any]] = []
        self._quiet_ticks = 0
        self._over = False

    async def ask(self, peer: str, request: Any) -> Any:
        """The answer, or None. The request must be safe to repeat."""
        while not self._over:
            began = now()
            self._asked.append(answer := self._network.call(peer, request))
            try:
                reply = await answer
            except Unreachable as error:
                # A late failure may be the limit on connecting, which a busy asker overruns by itself.
                if error.refused or now() - began < timing.KNOCK / 2:
                    break
            else:
                self._quiet_ticks = 0
                return reply
        return None

    async def end_after(self, silence_s: float) -> None:
        """Silence is counted in ticks, so a long turn of this loop counts as only one."""
        deadline = now() + _LONGEST_S
        while self._quiet_ticks < _TICKS and now() < deadline:
            await asyncio.sleep(silence_s / _TICKS)
            self._quiet_ticks += 1
        self._over = True
        for answer in self._asked:
            fail(answer, Unreachable("no answer in time"))


@contextmanager
def taking_census(network: Network, silence_s: float) -> Iterator[Census]:
    """Those that have not answered are given up on once nobody has for `silence_s`."""
    census = Census(network)
    with beside(census.end_after(silence_s)):
        yield census
