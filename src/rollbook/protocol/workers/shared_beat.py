"""While a host is short of CPU, its calls' commands leave on a beat that all hosts share.

Leaders start their rounds just after it, so a keeper wakes and syncs once for many calls. That takes a third
off the keepers' CPU, and adds about 40 ms to a call, so it is off otherwise: see journal/shared-beat.md.
The beat is on the Unix clock. If two hosts disagree on that, a command waits at most one beat longer.
"""

import math
from collections.abc import Callable

from rollbook.core.commands import Arrive, Settle
from rollbook.protocol import timing
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import now, running_loop
from rollbook.protocol.workers.batching import Question

_SHORT, _EASED = 0.6, 0.3
"""It starts and ends at these ratios of the worker's wait for a core to the time that it runs."""
CROWD = 20
"""With fewer new calls open at once, the beat itself could be what limits them."""


class SharedBeat:
    def __init__(self, process: Process, send: Callable[[Question], None]) -> None:
        self._process, self._send = process, send
        self.on = False
        self._waiting: list[Question] = []
        self._open: set[str] = set()
        """The calls that have arrived since the last look, and have no outcome."""
        self._looked, self._ran_s, self._queued_s = now(), process.cpu_s(), process.queued_s()
        self._epoch, self._off_until = process.view.run.epoch, -math.inf
        self.observe()

    def add(self, question: Question) -> None:
        if now() > self._looked + timing.BEAT_SAMPLE:
            self._look()
        if type(command := question.command) is Arrive:
            self._open.add(command.attempt)
        elif type(command) is Settle:
            self._open.discard(command.attempt)
        if not (self.on and question.shares):
            self._send(question)
            return
        if not self._waiting:
            running_loop().call_later(-self._process.unix_time() % timing.BEAT, self.release)
        self._waiting.append(question)

    def observe(self) -> None:
        """It is off from a checkpoint's first step until the wave after it, or after a restore, is over."""
        run = self._process.view.run
        if run.pause or run.rolling:
            self._off_until = math.inf
        elif run.epoch != self._epoch or self._off_until == math.inf:
            self._off_until = now() + timing.BEAT_REST
        else:
            return
        self.on, self._epoch = False, run.epoch
        self.release()

    def _look(self) -> None:
        ran_s, queued_s = self._process.cpu_s(), self._process.queued_s()
        short = queued_s - self._queued_s > (_EASED if self.on else _SHORT) * (ran_s - self._ran_s)
        self.on = short and len(self._open) >= CROWD and self._looked > self._off_until
        self._looked, self._ran_s, self._queued_s = now(), ran_s, queued_s
        self._open.clear()

    def release(self) -> None:
        waiting, self._waiting = self._waiting, []
        for question in waiting:
            self._send(question)
