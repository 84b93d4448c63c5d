"""Leading a shard for one term: deciding commands, and answering once the decision is on a quorum."""

import asyncio
from collections import deque
from dataclasses import dataclass

from rollbook.core import commands, facts, frames
from rollbook.core.placement import Placement, copies_to_confirm, keeper_name
from rollbook.core.rules import Decision
from rollbook.core.takeover import Standing
from rollbook.protocol import timing
from rollbook.protocol.log import Log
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
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Signal, ask, every, now, resolve

_ROWS_AT_ONCE = 32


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
        self._append(decision)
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
            self._append(decision)
        self._count()

    async def answer(self, asked: Ask) -> Reply:
        run, book = self._process.view.run, self._log.book
        if run.serial < max(asked.serial, book.serial):
            return NotLeader() if asked.run else Outdated()
        if not run.enrols(asked.sender) or asked.timeline not in (0, run.timeline):
            return Superseded(run)
        if not self.working or not self.placement.floor:
            return NotLeader()
        decision = Decision(book, self._log.end, now() - asked.waited_s)
        answer = decision.answer(asked.command, asked.sender)
        if isinstance(answer, commands.Wait):
            return answer
        self._append(decision)
        end, confirmed = self._log.end, asyncio.get_running_loop().create_future()
        self._waiters.append((end, confirmed))
        await confirmed
        if self.confirmed < end:
            return NotLeader()
        for worker, attempt in decision.evicted:
            self._process.crew.spawn(ask(self._process.network, worker, Evict(attempt), timing.PEER))
        if isinstance(asked.command, commands.ListDoubts) and isinstance(answer, commands.Doubts):
            answer.straggling_s = max(0.0, self._straggling_until - now())
        return await self._with_rows(answer)

    async def _with_rows(self, answer: commands.Answer) -> Reply:
        """A leader that is deposed meanwhile may be refolding its log, and cannot trust what it read."""
        if isinstance(answer, commands.Replay):
            answer.row = await self._log.row(answer.stored)
        elif isinstance(answer, commands.CallPage):
            for first in range(0, len(answer.items), _ROWS_AT_ONCE):
                await every(map(self._fill, answer.items[first : first + _ROWS_AT_ONCE]))
        else:
            return answer
        return NotLeader() if self.deposed else answer

    async def _fill(self, row: commands.Row) -> None:
        if row.stored and not self.deposed:
            row.data = await self._log.row(row.stored)

    def _append(self, decision: Decision) -> None:
        frame = frames.encode(self.term, self._log.end, self.confirmed, decision.facts, decision.row)
        self._log.append_own(self.term, frame)
        self._appended.fire()
        if self._lost_sends != self._log.book.lost_sends:
            self._lost_sends = self._log.book.lost_sends
            self._straggling_until = now() + timing.FRESH_PERMISSION * timing.CLOCK_RATIO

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
            reply = await self._tell(host, Follow(self.shard, self.term, self._log.terms))
            if isinstance(reply, Standing):
                follower.durable = 0  # It may have restarted on another disk.
                await self._stream(host, follower, reply.boot, reply.end)
            else:
                await asyncio.sleep(timing.HEARTBEAT)

    async def _stream(self, host: str, follower: _Follower, boot: int, start: int) -> None:
        goal = self._log.end
        while self._feeds(host, follower):
            data = await self._log.read(start)
            if self.deposed:
                return
            reply = await self._tell(host, Append(self.shard, self.term, boot, goal, start, data))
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
