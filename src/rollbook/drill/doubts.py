"""The trainer's duty toward calls in doubt: say whether each reached its client."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import NoReturn

from rollbook.client import AsyncRollbook, RollbookError
from rollbook.drill.readings import ROLLOUTS_AT_ONCE, few_at_a_time
from rollbook.drill.record import Doubt, Verb, Word, Writer
from rollbook.drill.traffic.fleet import Fleet

POLL_S = 0.5
GRACE_S = 1.0
"""A client that lacks its reply usually retries, and the replay settles the doubt."""


class Doubts:
    def __init__(
        self,
        run: str,
        book: AsyncRollbook,
        fleet: Fleet,
        writer: Writer,
        played_here: Callable[[str], bool] = lambda _: True,
    ) -> None:
        self._played_here = played_here
        self._prefix, self._book, self._fleet, self._writer = f"{run}-", book, fleet, writer
        self._open: dict[str, Doubt] = {}
        self._turn = asyncio.Lock()
        self.lives: dict[str, int] = {}
        """Of the rollouts that were rewound."""

    def hear_of_restore(self) -> None:
        """One that another process made. Until then, the cluster would refuse this client's acks."""
        self._book.enter_timeline(self._fleet.timeline)
        self.lives.clear()

    async def watch(self, *, while_playing: bool = True) -> NoReturn:
        while True:
            if while_playing or not self._fleet.playing:
                await self.settle()
            await asyncio.sleep(POLL_S)

    async def clear(self) -> None:
        """Rounds until none is left."""
        await self.settle()
        while self._open:
            await asyncio.sleep(POLL_S)
            await self.settle()

    async def settle(self) -> None:
        """One round. Whatever the cluster does not answer is left for the next."""
        async with self._turn:
            with contextlib.suppress(RollbookError):
                await self._look()
                by_rollout: dict[str, list[Doubt]] = defaultdict(list)
                for doubt in self._open.values():
                    by_rollout[doubt.rollout].append(doubt)
                jobs = [partial(self._try_to_settle, *each) for each in by_rollout.items()]
                await few_at_a_time(jobs, ROLLOUTS_AT_ONCE)
                if by_rollout:
                    await self._look()

    async def _look(self) -> None:
        found = (await self._book.status()).in_doubt
        # Only a doubt that would refuse a checkpoint makes the trainer look for an agent that has vanished.
        vanished = await self._fleet.vanished() if found else []
        listed = {each.call: each.rollout for each in found if each.refuses or each.rollout not in vanished}
        now = time.time()
        for call in self._open.keys() - listed.keys():
            self._open[call].gone = now
            self._writer.write(self._open.pop(call))
        for call, rollout in listed.items():
            if rollout.startswith(self._prefix) and self._played_here(rollout):
                self._open.setdefault(call, Doubt(rollout, call, now, now, "itself"))

    @contextlib.contextmanager
    def _saying(self, rollout: str, verb: Verb, call: str | None = None) -> Iterator[Word]:
        word = Word(rollout, self._fleet.timeline, verb, call, time.time(), life=self.lives.get(rollout, 1))
        try:
            yield word
            word.status = 200
        finally:
            word.ended = time.time()
            self._writer.write(word)

    async def _try_to_settle(self, rollout: str, doubts: list[Doubt]) -> None:
        with contextlib.suppress(RollbookError):
            await self._settle_rollout(rollout, doubts)

    async def _settle_rollout(self, rollout: str, doubts: list[Doubt]) -> None:
        overdue = all(time.time() - doubt.seen > GRACE_S for doubt in doubts)
        if overdue:
            # Otherwise a frozen worker could still deliver a reply that we are about to deny.
            await self._fleet.hang_up(rollout)
        denied = []
        for doubt in doubts:
            if await self._fleet.has_taken(doubt.call):
                with self._saying(rollout, "ack", doubt.call) as word:
                    await self._book.ack(rollout, doubt.call, life=word.life)
                doubt.settled_by = "ack"
            else:
                denied.append(doubt)
        if overdue and denied:
            with self._saying(rollout, "abandon") as word:
                await self._book.abandon(rollout, life=word.life)
            for doubt in denied:
                doubt.settled_by = "abandon"
