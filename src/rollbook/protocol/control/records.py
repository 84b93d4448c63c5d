"""The trainer's requests about rollouts and rows."""

import asyncio
from collections.abc import AsyncIterator, Sequence

from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from rollbook.core.models import Settings
from rollbook.core.request import Receipt, Sender
from rollbook.core.tally import Tally
from rollbook.protocol import timing
from rollbook.protocol.control.announcements import some_of
from rollbook.protocol.control.shards import ANY_TIMELINE, Shards
from rollbook.protocol.waiting import every, now


async def declare(shards: Shards, word: commands.Declare) -> str:
    """Returns the rollout's state."""
    return (await tell(shards, word)).state


async def give_receipts(
    shards: Shards,
    rollout: str,
    receipts: Sequence[Receipt],
    sender: Sender | None = None,
    timeline: int | None = None,
) -> None:
    """Returns once the ledger has them.

    One that a send here is waiting for needs no entry of its own, if it says that the reply was read. That
    the agent has yet to read concerns only the send.
    """
    heard = {receipt: shards.session.hear_receipt(rollout, receipt) for receipt in receipts}
    if waits := [stored for stored in heard.values() if stored]:
        await asyncio.wait(waits, timeout=timing.CLIENT_SILENCE)
    kept = {receipt for receipt, stored in heard.items() if stored and stored.done() and stored.result()}
    if rest := tuple(receipt for receipt in heard if receipt not in kept and not receipt.pending):
        await tell(shards, commands.Declare(rollout, 0, receipts=rest, sender=sender, timeline=timeline))


async def tell(shards: Shards, word: commands.Declare, *, restarting: bool = False) -> commands.Declared:
    """Returns once the sends that the word calls off have their outcomes, so that no reply leaves later.

    In a pause, the word acts at once but belongs to the next epoch. While this host is `restarting`, a last
    receipt may lie in a port that its worker has left, so "latest" waits longer for that.
    """
    began, backoff, ended_now = now(), 0.002, False
    receipt_s = timing.LEDGER_PATIENCE / 2 if restarting else 2 * timing.RECEIPT
    while True:
        answer = await shards.ask_about(word.rollout, replace(word, epoch=shards.session.gate.open_epoch))
        if isinstance(answer, commands.Declared):
            ended_now |= answer.ended_now
            if not answer.sending:
                return replace(answer, ended_now=ended_now)
            word = replace(word, obeyed=True)
        word = replace(word, waited=now() >= began + receipt_s)
        if now() >= began + timing.LEDGER_PATIENCE:
            raise ApiError(503, "sending", f"A reply is being sent to {word.rollout}. Ask again.")
        await asyncio.sleep(backoff)
        backoff = min(2 * backoff, timing.HEARTBEAT)


async def start(shards: Shards, rollout: str, settings: Settings) -> str:
    """Returns the rollout's state."""
    shards.session.view.run.require_resumed()
    answer = await shards.ask_about(rollout, commands.Start(rollout, settings))
    assert isinstance(answer, commands.Declared)
    return answer.state


async def require_known(shards: Shards, rollouts: Sequence[str]) -> None:
    async def unknown_in(shard: int, own: list[str]) -> list[str]:
        found: list[str] = []
        async for page in shards.pages(shard, commands.ListOutlines(None, chosen=own)):
            assert isinstance(page, commands.OutlinePage)
            found += (each.rollout for each in page.items if not is_known(each))
        return found

    parts = await every(unknown_in(*each) for each in shards.session.ledger.by_shard(rollouts).items())
    if unknown := [rollout for part in parts for rollout in part]:
        advice = "Correct that, or leave it out: one that has made no call needs no snapshot."
        raise ApiError(404, "unknown_rollout", f"The ledger has no rollout {some_of(unknown)}. {advice}")


def is_known(outline: commands.Outline) -> bool:
    return bool(outline.steps or outline.live or outline.ended or outline.deleted)


async def calls(shards: Shards, rollout: str | None, *, with_data: bool) -> AsyncIterator[list[commands.Row]]:
    """A call that arrives meanwhile is left out if an earlier page lacked its parent, or that one's row."""
    query = commands.ListCalls(None, rollout, with_data)
    current, parents = "", set[str]()

    def follows_its_parent(row: commands.Row) -> bool:
        nonlocal current, parents
        if row.rollout != current:
            current, parents = row.rollout, set()
        if row.parent.id and row.parent.id not in parents and not row.prefix:
            return False
        if row.data or row.fate != "open" or not with_data:
            parents.add(row.id)
        return True

    async for _, page in shards.abreast(query, shards.shard_of(rollout) if rollout else None):
        assert isinstance(page, commands.CallPage)
        yield list(filter(follows_its_parent, page.items))


async def checkpoint_calls(
    shards: Shards, checkpoint: Checkpoint, *, with_data: bool
) -> AsyncIterator[list[commands.Row]]:
    query = commands.ListCalls(checkpoint.scope, None, with_data)
    async for page in sealed_pages(shards, checkpoint, query):
        assert isinstance(page, commands.CallPage)
        yield page.items


async def sealed_pages(
    shards: Shards, checkpoint: Checkpoint, query: commands.ListCalls | commands.ListOutlines
) -> AsyncIterator[commands.Page]:
    """Raises at the end of any shard whose rows are not the ones that it sealed."""
    seen = dict.fromkeys(shards.numbers, Tally())

    def has_all(shard: int) -> bool:
        """The rollouts that began after a checkpoint come last, and need not be read."""
        return seen[shard].rows >= checkpoint.seals[shard].tally.rows

    async for shard, page in shards.abreast(query, has_all=has_all):
        assert isinstance(page, commands.CallPage | commands.OutlinePage)
        rows = page.items if isinstance(page, commands.CallPage) else [s for o in page.items for s in o.steps]
        seen[shard] += replace(Tally.of_all(rows, held=False), held=sum(row.held for row in rows))
        yield page
        if (not page.cursor or has_all(shard)) and seen[shard] != checkpoint.seals[shard].tally:
            raise ApiError(500, "checkpoint_lost", f"The rows of shard {shard} do not match its digest.")


async def checkpoint_rollouts(
    shards: Shards, checkpoint: Checkpoint, *, unconfirmed: bool = False
) -> AsyncIterator[list[commands.Resumable]]:
    """A page of every shard at a time, since a restored run waits for this."""
    queries = dict.fromkeys(shards.numbers, commands.ListRollouts(checkpoint.scope, unconfirmed=unconfirmed))
    while queries:
        pages = await every(shards.ask(shard, query, ANY_TIMELINE) for shard, query in queries.items())
        for shard, page in zip(list(queries), pages, strict=True):
            assert isinstance(page, commands.RolloutPage)
            yield page.items
            if page.cursor:
                queries[shard] = replace(queries[shard], cursor=page.cursor)
            else:
                del queries[shard]
