"""Looking ahead for the next checkpoint all the time, so that its prepare need not.

The worker that began the last pause is likely to get the next. Every second it reads the control store, calls
the roll and asks the shards for doubts. See journal/standing-watch.md.
"""

import math
from collections.abc import Iterable, Sequence
from contextlib import suppress

from rollbook.core import commands
from rollbook.core.call import Incarnation
from rollbook.core.cluster.run import Counts, Run
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.fanout import Fanout
from rollbook.protocol.messages import Alive, Broadcast, Ping
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import beside, every, now
from rollbook.protocol.workers.shard_client import ShardClient

_MOST_DIRECT = 128
"""With more workers, sending to each takes longer than going through their keepers."""


class Readiness:
    def __init__(self, process: Process, ledger: ShardClient, incarnation: Incarnation) -> None:
        self._process, self._view, self._ledger = process, process.view, ledger
        self._incarnation, self._run = incarnation, process.view.run
        self.upsets = 0
        """How often the run's record has changed in a way that makes an earlier look worthless."""
        self._clear_at = -math.inf
        """When a look last found nothing in the way, if none has failed since and there has been no upset."""
        self._connected = False
        """Every worker answered the last of these looks over a connection of its own."""
        self._own: str | None = None
        """The id of the pause that this worker last began, until another worker begins one."""
        self._has_seen_pause = False
        self._watching = False
        self.counts = Counts()
        """The shards', at that look."""

    def is_clear(self, run: Run) -> bool:
        """Whether all answered a moment ago, and no worker that this roster lacks can have a call open.

        Silence in a pause rests on the second part, and that rests on no clock: each shard had fenced such
        workers and waited out their sends, and this one has seen every version of the roster since.
        """
        return run.serial == self._run.serial and now() < self._clear_at + timing.READY

    def note_clear(self, upsets: int, answers: Sequence[commands.Doubts | commands.ShardSeal]) -> None:
        """All have answered a look that began after so many upsets. No doubt or straggler is left."""
        if upsets == self.upsets:
            self._clear_at, self.counts = now(), counts_of(answers)

    def fanout(self, workers: Iterable[str], request: Broadcast) -> Fanout:
        """A question for the workers. The looks have kept a connection to each, if they are few."""
        direct = self._connected and self.is_clear(self._run)
        return Fanout(self._process, workers, request, timing.PING_REPLY, direct=direct)

    def observe(self) -> None:
        before, run = self._run, self._view.run
        if run.serial == before.serial:
            return
        self._run = run
        skipped = run.serial != before.serial + 1  # A worker may have come and gone meanwhile.
        failed = run.epoch != before.epoch and run.committed_at == before.committed_at
        if skipped or failed or run.roster != before.roster:
            self.upsets, self._clear_at, self._connected = self.upsets + 1, -math.inf, False
        self._has_seen_pause |= bool(run.pause)
        if run.pause and not before.pause_in(run.epoch) and run.pause.checkpoint.id != self._own:
            self._own = None

    def expect_first(self) -> None:
        """For the worker that a new client asks. Once it has seen a pause, it knows who coordinates."""
        if not self._has_seen_pause and not self._own:
            self.keep_up("the first")

    def keep_up(self, attempt: str) -> None:
        """This worker is about to begin the pause with that id."""
        self._own = attempt
        if not self._watching:
            self._watching = True
            self._process.crew.spawn(self._watch())

    async def _watch(self) -> None:
        upsets = self.upsets
        while True:
            await self._view.changed.until(lambda: self.upsets > upsets, timing.LOOK_AHEAD)  # noqa: B023
            await self._process.rush.over()
            if not self._own or not self._run.enrols(self._incarnation):
                break
            upsets, began = self.upsets, now()
            with suppress(ApiError, ControlUnavailable):
                await self._look(self._run, upsets)
            if self._clear_at < began:
                self._clear_at = -math.inf
        self._watching = self._connected = False

    async def _look(self, run: Run, upsets: int) -> None:
        async def ask(shard: int) -> commands.Doubts:
            answer = await self._ledger.ask(shard, query, run.timeline, timing.PING_REPLY)
            assert isinstance(answer, commands.Doubts)
            return answer

        query, direct = commands.ListDoubts(glance=True), len(run.roster) <= _MOST_DIRECT
        pings = Fanout(self._process, run.roster, Ping(), timing.PING_REPLY, direct=direct)
        with beside(self._view.read()) as reading, beside(every(map(ask, self._ledger.shards))) as asking:
            there = await pings.replies() == {worker: Alive(number) for worker, number in run.roster.items()}
            self._connected = there and direct
            answers, _ = await asking, await reading
        if there and not any(each.calls or each.straggling_s for each in answers):
            self.note_clear(upsets, answers)


def counts_of(answers: Sequence[commands.Doubts | commands.ShardSeal]) -> Counts:
    rows, unconfirmed = (each.tally.rows for each in answers), (each.unconfirmed for each in answers)
    return Counts(delivered=sum(rows), unconfirmed=sum(unconfirmed))
