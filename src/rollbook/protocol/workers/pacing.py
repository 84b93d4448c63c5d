"""How fast held replies leave: as fast as their acknowledgements come back. See journal/the-wave.md.

TCP paces each connection by itself, and nothing paces thousands that send one reply each. Written at once,
they overflow a queue on the way, and a commit then waits for the timers that ask again for what was lost.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from heapq import heappop, heappush
from itertools import count
from typing import NamedTuple

from rollbook.protocol.waiting import Crew, now, running_loop
from rollbook.protocol.workers.sending import Send

WINDOW = 48
"""So many may be unacknowledged at once,"""
_MOST_ROUNDS = 12
"""or more, if the crowd would take more round trips than this."""
_COUNTS_S = 0.15
"""A reply counts for no longer, so slow and silent clients hold up the others by little."""
_LOOK_S = 0.01


class Path(NamedTuple):
    """The way to a held reply's client, as the gate reopened."""

    address: str
    resend_s: float


@dataclass(order=True, slots=True)
class Turn:
    rank: tuple[float, int]
    address: str = field(compare=False)
    send: Send = field(compare=False)
    write: Callable[[], None] | None = field(compare=False)

    def cancel(self) -> None:
        self.write = None


class ReplyPacer:
    def __init__(self, crew: Crew) -> None:
        self._crew = crew
        self._window = WINDOW
        self._shares: dict[str, int] = {}
        self._line: list[Turn] = []
        self._aside: dict[str, list[Turn]] = {}
        """Those whose address has its share of the window out."""
        self._places = count()
        self._out: list[tuple[float, Turn]] = []
        self._planned = False
        self._timer: asyncio.TimerHandle | None = None
        self.full = False
        """Replies are waiting for the network, and not for this worker."""
        self.last_joined = self.last_written = -math.inf

    def expect(self, crowd: list[Path]) -> None:
        """Each address gets its share of the window, or a slow machine's replies would come to fill it."""
        self._window = max(WINDOW, len(crowd) // _MOST_ROUNDS)
        sizes = Counter(path.address for path in crowd)
        self._shares = {each: math.ceil(self._window * size / len(crowd)) for each, size in sizes.items()}

    def join(self, send: Send, path: Path, write: Callable[[], None]) -> Turn:
        """Losses grow with the agents' next requests, so those that a loss would delay most go first."""
        heappush(self._line, turn := Turn((-path.resend_s, next(self._places)), path.address, send, write))
        self.last_joined = now()
        self.look()
        return turn

    def look(self) -> None:
        """There may be room. On a busy loop, a timer would find that out two turns later."""
        if not self._planned:
            self._planned = True
            self._crew.soon(self._let_go)

    def _let_go(self) -> None:
        moment, self._planned = now(), False
        if self._timer:
            self._timer.cancel()
        self._out = [(until, turn) for until, turn in self._out if until > moment and not turn.send.outcome]
        out = Counter(turn.address for _, turn in self._out)

        def room(address: str) -> int:
            return self._shares.get(address, self._window) - out[address]

        for address, aside in list(self._aside.items()):
            for _ in range(min(room(address), len(aside))):
                heappush(self._line, heappop(aside))
            if not aside:
                del self._aside[address]
        while self._line and len(self._out) < self._window:
            if room((turn := heappop(self._line)).address) <= 0:
                heappush(self._aside.setdefault(turn.address, []), turn)
            elif turn.write:
                turn.write()
                self.last_written = moment
                if turn.send.written:
                    self._out.append((moment + _COUNTS_S, turn))
                    out[turn.address] += 1
        self.full = bool(self._line or self._aside)
        if self.full:
            self._timer = running_loop().call_later(_LOOK_S, self.look)
