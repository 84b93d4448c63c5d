"""Listing a live rollout's calls, which change between one page and the next."""

import asyncio

import pytest

from rollbook.core import commands
from rollbook.core.call import RESET, TAKEN, Stamp
from rollbook.core.shard.reads import queries, tracing
from rollbook.protocol.control import records
from tests.core.shard import Run


class Pages:
    """Stands for the shards, and lets something happen after the first page."""

    def __init__(self, run, meanwhile):
        self._run, self._meanwhile = run, meanwhile

    async def abreast(self, query, _):
        async for page in self.pages(query):
            yield 0, page

    async def pages(self, query):
        while query.cursor:
            page = self._run.ask(query)
            for row in page.items:
                row.data, row.stored = row.stored and b"row", None
            yield page
            if query.cursor == (0, 0):
                self._meanwhile()
            query.cursor = page.cursor

    def listed(self, *, with_data):
        async def read():
            return [row async for page in records.calls(self, None, with_data=with_data) for row in page]

        return [row.id for row in asyncio.run(read())]


@pytest.fixture
def run(monkeypatch):
    for module in queries, tracing:
        monkeypatch.setattr(module, "PAGE_CALLS", 2)
    return Run("ledger")


def test_no_row_comes_with_its_data_whose_parent_came_without(run):
    def go_on():
        run.record("slow", Stamp(1), reply="slow")
        run.settle("slow", TAKEN)
        for id, parent in ("child", "slow"), ("grandchild", "child"), ("other", "a"):
            run.call(id, after=parent)

    run.arrive("slow")
    for id in "abc":
        run.call(id)
    assert Pages(run, go_on).listed(with_data=True) == ["slow", "a", "b", "c", "other"]


@pytest.mark.parametrize("listing", ["calls", "tree"])
def test_no_row_comes_twice_when_an_unconfirmed_call_is_acked(run, listing):
    run.call("unconfirmed", outcome=RESET)
    for id in "abc":
        run.call(id)
    run.round_trip()
    if listing == "calls":
        listed = Pages(run, lambda: run.declare(ack="unconfirmed")).listed(with_data=False)
    else:
        first = run.ask(commands.TraceRollout("r", 0))
        run.declare(ack="unconfirmed")
        second = run.ask(commands.TraceRollout("r", first.next))
        listed = [call.id for page in (first, second) for call in page.life.calls]
    assert listed == ["a", "b", "c"]
