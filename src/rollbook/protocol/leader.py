"""Leading a shard for one term: deciding commands, and answering once the decision is on a quorum."""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from rollbook.core import commands, facts
from rollbook.core.book import Wanted
from rollbook.core.call import Stored
from rollbook.core.errors import ensure
from rollbook.core.placement import Placement, copies_to_confirm, keeper_name
from rollbook.core.rules import Decision
from rollbook.core.takeover import Standing
from rollbook.protocol import timing
from rollbook.protocol.log import Log, Unreadable
from rollbook.protocol.messages import (
    Append,
    Appended,
    Ask,
    Declined,
    Evict,
    Follow,
    NotLeader,
    Outdated,
    Reply,
    Superseded,
)
from rollbook.protocol.pace import Pacer
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Signal, ask, now, resolve

T = TypeVar("T")


class Deposed(Exception):
    """The leader's term has ended. What it appended last may still be confirmed, by the next leader."""


@dataclass(slots=True)
class _Follower:
    heard: float
    durable: int = 0


class Leader:
    """Its log already holds every entry that an earlier term confirmed."""

    def __init__(self, process: Process, shard: int, term: int, log: Log) -> None:
        self._process = process
        self._log = log
        self.shard = shard
        self.term = term
        self.deposed = False
        self.confirmed = 0
        """It stays 0 until an entry of this term is on a quorum, which confirms all before it."""
        self.dropping: tuple[str, int] | None = None
        """A voter that may have been dropped from the placement with this serial, so must not count."""
        self._followers: dict[str, _Follower] = {}
        self._waiters: deque[tuple[int, asyncio.Future[None]]] = deque()
        self._appended = Signal()
        self._lost_sends = 0
        """A new leader cannot tell how long ago a send was lost, so it takes them all to be recent."""
        self._straggling_until = now()

        log.on_sync = self._count
        decision = Decision(log.book, log.end)
        decision.add(facts.Elected(process.view.run.cluster))
        self.append(decision)
        self.opening = log.end
        """The end of the term's first entry."""
        self.observe()

    @property
    def placement(self) -> Placement:
        return self._process.view.placements[self.shard]

    @property
    def working(self) -> bool:
        heard = sum(self.silence(host) < timing.PEER for host in self.placement.needed)
        return not self.deposed and not self._log.backlogged and heard >= self._quorum

    @property
    def _quorum(self) -> int:
        return copies_to_confirm(self._process.view.run)

    def silence(self, host: str) -> float:
        return 0 if host == self._process.host else now() - self._followers[host].heard

    def durable(self, host: str) -> int:
        return self._log.durable if host == self._process.host else self._followers[host].durable

    @property
    def hindmost(self) -> int:
        """The least that any copy has, among those that answer and have begun."""
        ends = [self.durable(host) for host in self.placement.members if self.silence(host) < timing.PEER]
        return min(filter(None, ends), default=0)

    def depose(self) -> None:
        """Entries that were not confirmed may still be, by the next leader. Their senders ask again."""
        self.deposed = True
        while self._waiters:
            resolve(self._waiters.popleft()[1])
        self._appended.fire()

    def observe(self) -> None:
        """Act on what the control store now says."""
        if self.deposed:
            return
        members = self.placement.members
        self._followers = {host: known for host, known in self._followers.items() if host in members}
        for host in members:
            if host != self._process.host and host not in self._followers:
                self._followers[host] = _Follower(heard=now())
                self._process.crew.spawn(self._feed(host, self._followers[host]))
        decision = Decision(self._log.book, self._log.end)
        decision.align(self._process.view.run)
        if decision.facts:
            self.append(decision)
        self._count()

    async def answer(self, asked: Ask) -> Reply:
        asked_at = now() - asked.waited_s
        try:
            decision, answer = await self.decide(partial(self._answer, asked), asked_at)
            if not isinstance(answer, commands.Answer) or isinstance(answer, commands.Wait):
                return answer
            self.append(decision)
            await self.confirmation()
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
        self._appended.fire()
        if self._lost_sends != log.book.summary.lost_sends:
            self._lost_sends = log.book.summary.lost_sends
            self._straggling_until = now() + timing.FRESH_PERMISSION * timing.CLOCK_RATIO
        return log.end - start

    async def confirmation(self) -> None:
        """Returns once the latest entry, which was just appended, is on a quorum."""
        end, confirmed = self._log.end, asyncio.get_running_loop().create_future()
        self._waiters.append((end, confirmed))
        await confirmed
        if self.confirmed < end:
            raise Deposed

    def _count(self) -> None:
        if self.deposed:
            return
        placement = self.placement
        counted = [host for host in placement.voters if (host, placement.serial) != self.dropping]
        ends = sorted((self.durable(host) for host in counted), reverse=True)
        if len(ends) < self._quorum or ends[self._quorum - 1] < max(self.opening, self.confirmed):
            return
        self.confirmed = ends[self._quorum - 1]
        while self._waiters and self._waiters[0][0] <= self.confirmed:
            resolve(self._waiters.popleft()[1])

    async def _feed(self, host: str, follower: _Follower) -> None:
        """Keep one follower's copy up to date. Nothing else waits for this one."""
        while self._feeds(host, follower):
            reply = await self._tell(host, Follow(self.shard, self.term, self._log.terms, self._log.first))
            if isinstance(reply, Standing):
                follower.durable = 0  # It may have restarted on another disk.
                await self._stream(host, follower, reply.boot, reply.end)
            else:
                await asyncio.sleep(timing.HEARTBEAT)

    async def _stream(self, host: str, follower: _Follower, boot: int, start: int) -> None:
        goal = self._log.end
        pacer = Pacer(self._process.pace.bytes_per_s, goal)
        while self._feeds(host, follower):
            paced = host == self.placement.learner and len(self.placement.voters) >= self._quorum
            due = not paced or await pacer.allows(self._log.end)
            first = self._log.first
            try:
                data = await self._log.read(start := start or first) if due else b""
            except Unreadable:
                await asyncio.sleep(timing.HEARTBEAT)
                return
            if self.deposed:
                return
            pacer.sent(len(data) * paced)
            reply = await self._tell(
                host, Append(self.shard, self.term, boot, goal, start, data, start == first)
            )
            if not isinstance(reply, Appended):
                return
            start, follower.durable, follower.heard = reply.end, reply.durable, now()
            self._count()
            if reply.durable == self._log.end:
                await self._appended.wait(timing.HEARTBEAT)

    def _feeds(self, host: str, follower: _Follower) -> bool:
        return not self.deposed and self._followers.get(host) is follower

    async def _tell(self, host: str, message: Follow | Append) -> Reply | None:
        transfer = len(message.data) / timing.BYTES_PER_SECOND if isinstance(message, Append) else 0
        reply: Reply | None = await ask(
            self._process.network, keeper_name(host), message, timing.PEER + transfer
        )
        if isinstance(reply, Declined) and reply.term > self.term:
            self.depose()
        return reply
