"""Copies what the cluster lists into the record."""

import asyncio
import time
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Sequence
from functools import partial
from typing import TypeVar

from rollbook.client import AsyncRollbook, Call, IncompleteListing, Unavailable
from rollbook.client.records import Parent
from rollbook.drill.record import (
    JUDGE,
    Catalogue,
    Effort,
    Endings,
    Link,
    Listing,
    Register,
    Row,
    Subject,
    Writer,
    reply_digest,
    tokens_digest,
)

T = TypeVar("T")

PATIENCE_S = 180.0
SETTLING_S = 20.0
TOKEN_ROLLOUTS = 12
ROLLOUTS_AT_ONCE = 8


async def insist(ask: Callable[[], Awaitable[T]]) -> T:
    """Repeat a request through an outage."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await ask()
        except (Unavailable, IncompleteListing):
            if time.monotonic() > deadline:
                raise
            await asyncio.sleep(0.5)


async def few_at_a_time(jobs: Sequence[Callable[[], Awaitable[T]]], most: int) -> list[T]:
    turns = asyncio.Semaphore(most)

    async def do(job: Callable[[], Awaitable[T]]) -> T:
        async with turns:
            return await job()

    return await asyncio.gather(*map(do, jobs))


class Readings:
    def __init__(self, run: str, book: AsyncRollbook, writer: Writer) -> None:
        self._prefix, self._book, self._writer = f"{run}-", book, writer

    async def checkpoint(self, name: str, timeline: int) -> None:
        """Without replies, which every checkpoint would list again. The audits have them."""
        listing = await self._read("checkpoint", timeline, lambda: self._book.checkpoint_calls(name))
        listing.checkpoint = name
        self._writer.write(listing)
        await self.register(name)

    async def register(self, name: str) -> Register:
        async def ask() -> Register:
            register = Register(name, {}, {}, snapshots=(await self._book.get_checkpoint(name)).snapshots)
            async for each in self._book.checkpoint_rollouts(name):
                if each.rollout.startswith(self._prefix):
                    register.rollouts[each.rollout] = each.last_call
            async for call in self._book.checkpoint_unconfirmed(name):
                if call.rollout.startswith(self._prefix):
                    register.unconfirmed[call.id] = call.rollout
                else:
                    register.foreign += 1
            return register

        self._writer.write(register := await insist(ask))
        return register

    async def endings(self, timeline: int) -> Endings:
        ended = await insist(lambda: self._book.endings(timeline=timeline))
        states: dict[str, str] = {
            each.rollout: each.state for each in ended if each.rollout.startswith(self._prefix)
        }
        self._writer.write(endings := Endings(timeline, states))
        return endings

    async def restored(self, timeline: int) -> None:
        self._writer.write(await self._read("restore", timeline, lambda: self._book.calls(reply=True)))

    async def audit(self, timeline: int) -> Listing:
        """The ledger, once the calls of the clients that have just stopped are settled."""
        deadline = time.monotonic() + SETTLING_S
        while True:
            await asyncio.sleep(0.3)
            listing = await self._read("audit", timeline, lambda: self._book.calls(reply=True))
            if time.monotonic() > deadline or all(
                row.fate not in ("open", "in_doubt") for row in listing.rows
            ):
                self._writer.write(listing)
                return listing

    async def audit_in_pause(self, timeline: int) -> None:
        """The ledger while no reply flows, for a timeline that will end before its clients stop."""
        self._writer.write(await self._read("audit", timeline, lambda: self._book.calls(reply=True)))

    async def tokens(self, timeline: int, rollouts: list[str]) -> None:
        """A rollout's rows can have megabytes of token ids, so only a few are read."""
        distinct = list(dict.fromkeys(rollouts))
        for rollout in distinct[:: len(distinct) // TOKEN_ROLLOUTS + 1]:
            self._writer.write(await self._tokens_of(rollout, timeline))

    async def settled(self, timeline: int, ended: list[str]) -> list[str]:
        """Record the rows of those ended rollouts whose calls all have an outcome, and return those."""

        async def rows(rollout: str) -> list[Call]:
            return [call async for call in self._book.calls(rollout, reply=True)]

        async def calls() -> AsyncIterator[Call]:
            for found in await few_at_a_time([partial(rows, each) for each in ended], ROLLOUTS_AT_ONCE):
                for call in found:
                    yield call

        listing = await self._read("ended", timeline, calls)
        unsettled = {row.rollout for row in listing.rows if row.fate in ("open", "in_doubt")}
        listing.rows = [row for row in listing.rows if row.rollout not in unsettled]
        self._writer.write(listing)
        return [rollout for rollout in ended if rollout not in unsettled]

    async def replies(self, timeline: int, rollout: str) -> None:
        self._writer.write(
            await self._read("replies", timeline, lambda: self._book.calls(rollout, reply=True))
        )

    async def catalogue(self) -> None:
        async def ask() -> Catalogue:
            return Catalogue(time.time(), {each.name: each.state async for each in self._book.checkpoints()})

        self._writer.write(await insist(ask))

    async def _tokens_of(self, rollout: str, timeline: int) -> Listing:
        return await self._read(
            "tokens", timeline, lambda: self._book.calls(rollout, reply=True, tokens=True)
        )

    async def _read(
        self,
        of: Subject,
        timeline: int,
        calls: Callable[[], AsyncIterable[Call]],
    ) -> Listing:
        async def ask() -> Listing:
            listing = Listing(of, timeline, time.time(), [])
            async for call in calls():
                if call.rollout.startswith(self._prefix):
                    listing.rows.append(_row(call))
                else:
                    listing.foreign += 1
            return listing

        return await insist(ask)


def _row(call: Call) -> Row:
    row = Row(
        call.id,
        call.rollout,
        call.fate,
        _link(call.parent),
        call.kind,
        judged=call.served_by == JUDGE,
        train=call.train,
    )
    if not call.kind:
        row.arrived_at, row.started_at, row.cause = call.arrived_at, call.started_at, call.cause
        row.generated_s = call.generated_s
    if call.reply:
        row.reply = reply_digest(call.reply)
        usage = (call.usage.prompt_tokens, call.usage.completion_tokens) if call.usage else None
        failure = call.failure.code if call.failure else None
        row.effort = Effort(call.arrived_at, call.started_at, call.generated_s, call.engine, usage, failure)
    if call.token_ids:
        row.tokens = tokens_digest(call.prompt_token_ids or [], call.token_ids, call.logprobs or [])
        row.lengths = len(call.prompt_token_ids or []), len(call.token_ids)
    return row


def _link(parent: Parent) -> Link:
    return Link(parent.link, parent.id, parent.reason, candidates=parent.candidates)
