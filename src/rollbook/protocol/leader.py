"""Leading a shard for one term: deciding commands, and answering once the decision is on a quorum."""

from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

from rollbook.core import commands, facts
from rollbook.core.book import Wanted
from rollbook.core.call import Stored
from rollbook.core.errors import ensure
from rollbook.core.rules import Decision
from rollbook.protocol import timing
from rollbook.protocol.log import Log, Unreadable
from rollbook.protocol.messages import (
    Ask,
    Evict,
    NotLeader,
    Outdated,
    Reply,
    Superseded,
)
from rollbook.protocol.process import Process
from rollbook.protocol.quorum import Deposed, Quorum
from rollbook.protocol.waiting import ask, now

T = TypeVar("T")


class Leader(Quorum):
    """Its log already holds every entry that an earlier term confirmed."""

    def __init__(self, process: Process, shard: int, term: int, log: Log) -> None:
        super().__init__(process, shard, term, log)
        self._lost_sends = 0
        """A new leader cannot tell how long ago a send was lost, so it takes them all to be recent."""
        self._straggling_until = now()

        decision = Decision(log.book, log.end)
        decision.add(facts.Elected(process.view.run.cluster))
        self.append(decision)
        self.opening = log.end
        self.observe()

    def observe(self) -> None:
        """Act on what the control store now says."""
        if self.deposed:
            return
        self._match_followers()
        decision = Decision(self._log.book, self._log.end)
        decision.align(self._process.view.run)
        if decision.facts:
            self.append(decision)
        self.confirm_by(now())

    async def answer(self, asked: Ask) -> Reply:
        asked_at = now() - asked.waited_s
        try:
            decision, answer = await self.decide(partial(self._answer, asked), asked_at)
            if not isinstance(answer, commands.Answer) or isinstance(answer, commands.Wait):
                return answer
            self.append(decision)
            await self._enough_for(asked.command, decision, answer)
            for worker, attempt in decision.evicted:
                self._process.crew.spawn(ask(self._process.network, worker, Evict(attempt), timing.PEER))
            if isinstance(asked.command, commands.ListDoubts) and isinstance(answer, commands.Doubts):
                answer.straggling_s = max(0.0, self._straggling_until - now())
            if isinstance(answer, commands.Replay):
                (answer.row,) = await self._rows([answer.stored])
            elif isinstance(answer, commands.CallPage):
                stored = [(row, row.stored) for row in answer.items if row.stored]
                for (row, _), data in zip(stored, await self._rows([at for _, at in stored]), strict=True):
                    row.stored, row.data = None, data
            return answer
        except (Deposed, Unreadable):  # Rows may have moved meanwhile. Every command is safe to repeat.
            return NotLeader()

    def _enough_for(self, command: commands.Command, decision: Decision, answer: Reply) -> Awaitable[None]:
        """If an arrival is lost, its row is refused and nothing is sent. So it need not be on disk yet."""
        paused = self._process.view.run.pause
        if type(answer) is commands.Generate and not decision.evicted:
            return self.sighting(timing.SEND_GAP)
        if type(command) is commands.Settle and not paused:
            return self.confirmation(delay_s=timing.SETTLE_DELAY)
        return self.confirmation(timing.SYNC_GAP if type(command) is commands.Record and not paused else 0)

    def _answer(self, asked: Ask, decision: Decision) -> Reply:
        run = self._process.view.run
        if run.serial < max(asked.serial, decision.book.summary.serial):
            return NotLeader() if asked.run else Outdated()
        if not run.enrols(asked.sender) or asked.timeline not in (0, run.timeline):
            return Superseded(run)
        if not self.working or not self.placement.floor:
            return NotLeader()
        return decision.answer(asked.command, asked.sender)

    async def decide(self, work: Callable[[Decision], T], asked_at: float = 0.0) -> tuple[Decision, T]:
        """Run `work` once the records that it wants are at hand. `append` whatever it adds at once."""
        records: dict[Stored, bytes] = {}
        while not self.deposed:
            book = self._log.book
            decision = Decision(book, self._log.end, asked_at)
            book.lend(records)
            try:
                return decision, work(decision)
            except Wanted as wanted:
                ensure(not decision.facts, "A decision was half made")
                missing = wanted.records
            finally:
                book.lend({})
            records |= zip(missing, await self._rows(missing), strict=True)
        raise Deposed

    async def _rows(self, wanted: list[Stored]) -> list[bytes]:
        """A leader that is deposed meanwhile may be refolding its log, and cannot trust what it read."""
        rows = [] if self.deposed else await self._log.rows(wanted)
        if self.deposed:
            raise Deposed
        return rows

    def append(self, decision: Decision) -> int:
        """Returns the entry's size."""
        if self.deposed:
            raise Deposed
        log, start = self._log, self._log.end
        log.append_own(self.term, self.confirmed, decision.facts, b"".join(decision.rows))
        self.confirm_by(now() + timing.HEARTBEAT)
        if self._lost_sends != log.book.summary.lost_sends:
            self._lost_sends = log.book.summary.lost_sends
            self._straggling_until = now() + timing.FRESH_PERMISSION * timing.CLOCK_RATIO
        return log.end - start
