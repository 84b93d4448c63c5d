"""Small requests that make a shard read a rollout's whole past."""

import asyncio
from types import SimpleNamespace

import pytest

from rollbook.core import commands, limits
from rollbook.core.errors import ApiError
from rollbook.core.shard.reads import queries
from rollbook.protocol.workers.worker import Worker
from tests.limits.shard import Shard


class Reader(Worker):
    """Its shard has a chain of calls, and answers as of when it was asked."""

    def __init__(self, calls):
        super().__init__(SimpleNamespace(view=SimpleNamespace(listeners=[]), speed=lambda: 1.0))
        self.shard, self.pages, self.open, self.most_open = Shard(), [], 0, 0
        self.answering = asyncio.Event()
        self.answering.set()
        for number in range(calls):
            self.shard.deliver(f"c{number}", f"q{number}", quote=number and f"reply to q{number - 1}")

    async def _read(self, query):
        self.pages.append(page := self.shard.ask(query))
        self.open += 1
        self.most_open = max(self.most_open, self.open)
        try:
            await asyncio.sleep(0)
            await asyncio.wait_for(self.answering.wait(), 30)
        finally:
            self.open -= 1
        for row in getattr(page, "items", ()):
            row.data = row.id.encode()
        return page

    async def stalled(self, read):
        self.answering.clear()
        task = asyncio.create_task(read)
        async with asyncio.timeout(30):
            while not self.open:
                await asyncio.sleep(0)
        return task


async def test_a_history_comes_in_pages(monkeypatch):
    monkeypatch.setattr(queries, "PAGE_BYTES", 3 * len(b"row"))
    reader, line = Reader(10), [b"c%d" % number for number in range(10)]
    assert await reader.ancestry("r", "c9") == line
    assert await reader.ancestry("r", "c9", from_parent=True) == line[:-1]
    assert max(len(page.items) for page in reader.pages) == 3


async def test_a_history_that_is_too_large_is_refused(monkeypatch):
    monkeypatch.setattr(limits, "ANCESTRY_BYTES", 10)
    with pytest.raises(ApiError, match="take over 10 bytes"):
        await Reader(10).ancestry("r", "c9")


async def test_a_crowd_reads_each_history_once_and_one_at_a_time():
    reader = Reader(4)
    lines = await asyncio.gather(*(reader.ancestry("r", f"c{number % 4}") for number in range(100)))
    assert [len(line) for line in lines] == [1, 2, 3, 4] * 25
    assert (len(reader.pages), reader.most_open) == (4, 1)


async def test_a_crowd_shares_a_list_of_replies_but_none_from_before_it_came():
    reader = Reader(1)
    first = await reader.stalled(reader.replies("r"))
    reader.shard.deliver("later", "another")
    crowd = [asyncio.create_task(reader.replies("r")) for _ in range(100)]
    await asyncio.sleep(0)
    crowd.pop(0).cancel()
    reader.answering.set()
    assert [len(each.calls) for each in await asyncio.gather(first, *crowd)] == [1] + [2] * 99
    assert len(reader.pages) == 2


async def test_a_wait_for_a_turn_has_a_limit_and_holds_up_no_other_rollout(monkeypatch):
    monkeypatch.setattr(limits, "TURN_PATIENCE_S", 0.01)
    reader = Reader(2)
    first = await reader.stalled(reader.replies("r"))
    other = asyncio.create_task(reader.replies("other"))
    with pytest.raises(ApiError) as refusal:
        await reader.replies("r")
    assert (refusal.value.code, reader.open) == ("rollout_busy", 2)
    first.cancel()
    reader.answering.set()
    assert await other == commands.Replies([])
    monkeypatch.undo()
    assert len((await reader.replies("r")).calls) == 2
