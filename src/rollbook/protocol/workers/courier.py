"""Getting one message to a shard's leader, and waiting for its reply for as long as one may come.

Silence does not tell a slow leader from a lost message, and a repeat would make a slow leader slower. So a
reply that is late is still awaited, and the leader is asked whether it has that message. Only a message that
it lacks, or that went to a leader who has since been replaced, counts as lost.
"""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass
from itertools import count
from typing import Any

from rollbook.core.call import Incarnation
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.commands import Batch
from rollbook.protocol import timing
from rollbook.protocol.messages import Ask, NotLeader, Offer, Pending, Unanswered
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import Expected, now, running_loop

SILENCES = frozenset((type(None), Unanswered))
_TIMER_ERROR_S, _LOOK_GAP_S = 0.001, 0.02


@dataclass(eq=False, slots=True)
class _Letter:
    shard: int
    number: int
    sent_at: float
    late_at: float
    """It is infinite once the letter is late."""
    is_wanted: Callable[[], bool]
    expected: Expected

    def end(self, instead: NotLeader | None = None) -> None:
        self.expected.forget()
        self.expected.set_result(instead)


class Courier:
    def __init__(self, process: Process, sender: Incarnation) -> None:
        self._process, self._sender = process, sender
        self._numbers = count(1)
        self.terms = [placement.term for placement in process.view.placements]
        """By shard, the latest term in which this worker has seen a leader."""
        self.targets = [placement.leader or placement.voters[0] for placement in process.view.placements]
        """By shard, the host to ask next. That is its leader, as far as this worker knows."""
        self._in_flight: list[dict[int, _Letter]] = [{} for _ in self.terms]
        """By shard, the messages that await a reply. A new leader ends those waits."""
        self._next_look = math.inf
        self._timer: asyncio.TimerHandle | None = None
        self._late: dict[int, dict[int, _Letter]] = {}
        """By shard, while a task is asking about them."""

    def observe(self) -> None:
        """Stop waiting for leaders that have been replaced, or that cannot be reached from here."""
        for shard, placement in enumerate(self._process.view.placements):
            replaced = placement.term != self.terms[shard] and placement.leader
            if replaced:
                self.terms[shard], self.targets[shard] = placement.term, replaced
            if replaced or self._process.reach.problem:
                for letter in list(self._in_flight[shard].values()):
                    letter.end(NotLeader())

    def look_beyond(self, shard: int, host: str) -> None:
        if host == self.targets[shard]:
            self.targets[shard] = self._after(shard, host)

    def _after(self, shard: int, host: str) -> str:
        """Whom to try once `host` has failed. Only a worker that lacks the control store has to search."""
        view = self._process.view
        placement = view.placements[shard]
        if placement.leader and not view.problem:
            return placement.leader
        hosts = placement.members
        return hosts[(hosts.index(host) + 1) % len(hosts)] if host in hosts else hosts[0]

    def post(
        self, asked: Ask | Offer, seconds: float, then: Callable[[Any], None], is_wanted: Callable[[], bool]
    ) -> None:
        """Sends it to the shard's target. `then` is given the reply, or a silence if none will come.

        After `seconds` it is late, and is awaited only while it `is_wanted`, which is asked now and then.
        """
        routes, keeper = self._process.routes, keeper_name(self.targets[asked.shard])
        in_flight, number = self._in_flight[asked.shard], next(self._numbers)
        if type(asked) is Ask:
            asked.number = number

        def landed(reply: object) -> None:
            letter = in_flight.pop(number)
            if was_late := letter.late_at == math.inf:
                del self._late[letter.shard][number]
            if type(reply) not in SILENCES:
                routes.heard(keeper)
                if was_late and direct and type(reply) is not NotLeader:
                    routes.go_direct(keeper)
            then(reply)

        expected, moment = Expected(self._process.crew, landed), now()
        in_flight[number] = _Letter(asked.shard, number, moment, moment + seconds, is_wanted, expected)
        if moment + seconds < self._next_look:
            self._look_at(moment + seconds)
        direct = routes.post(keeper, asked, seconds + timing.LEDGER_PATIENCE, expected)

    def _look_at(self, moment: float) -> None:
        if self._timer:
            self._timer.cancel()
        self._next_look, self._timer = moment, running_loop().call_at(moment, self._look)

    def _look(self) -> None:
        """One timer serves all messages, since few of them are ever late."""
        due, soonest, self._next_look = now() + _TIMER_ERROR_S, math.inf, math.inf
        for letters in self._in_flight:
            for letter in letters.values():
                if letter.late_at <= due:
                    self._note_late(letter)
                soonest = min(soonest, letter.late_at)
        if soonest < math.inf:
            self._look_at(max(soonest, due + _LOOK_GAP_S))

    def _note_late(self, letter: _Letter) -> None:
        letter.late_at = math.inf
        if letter.shard not in self._late:
            self._late[letter.shard] = {}
            self._process.crew.spawn(self._chase(letter.shard, letter.sent_at))
        self._late[letter.shard][letter.number] = letter

    async def _chase(self, shard: int, since: float) -> None:
        """One small question at a time asks about all of a shard's late messages."""
        process, late = self._process, self._late[shard]
        await process.routes.missed(keeper_name(self.targets[shard]), since)
        while self._keep_wanted(late):
            host, numbers, asked = self.targets[shard], list(late), now()
            question = Ask(shard, self._sender, 0, 0, Batch([]), chases=numbers)
            reply = await process.routes.ask(keeper_name(host), question, timing.PEER)
            has_quorum = type(reply) is Pending and reply.working
            if type(reply) is Pending and (has_quorum or self._after(shard, host) == host):
                lost = sorted(set(numbers).difference(reply.numbers))
            else:  # It has said that it does not lead, or another host may know better.
                lost = numbers if reply or self._after(shard, host) != host else []
            for number in lost:
                if number in late:
                    late[number].end()
            if late.keys() <= set(numbers):
                await asyncio.sleep(asked + timing.PEER / 4 - now())
        del self._late[shard]

    def _keep_wanted(self, late: dict[int, _Letter]) -> bool:
        """Returns whether any is left."""
        for letter in list(late.values()):
            if not letter.is_wanted():
                letter.end()
        return bool(late)
