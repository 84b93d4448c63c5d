"""A long rollout leaves its shard in pages, and may change between them."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from rollbook.archive import parts
from rollbook.core.shard.state import labour
from tests.core.lives import Shard

BETWEEN = {
    "nothing": lambda shard, base: None,
    "a call": lambda shard, base: shard.call("long"),
    "offloading": lambda shard, base: shard.offload(),
    "a takeover": lambda shard, base: shard.take_over(),
    "a rewind": lambda shard, base: shard.rewind(base, "long", 1),
    "a restore": lambda shard, base: shard.restore(base),
    "a deletion": lambda shard, base: shard.delete("long", 1),
}


@pytest.mark.parametrize("between", BETWEEN)
async def test_its_pages_add_up_to_the_whole(monkeypatch, between):
    shard, pages = Shard(), []
    shard.line("before", 2)
    first = shard.line("long", 4)
    base = shard.checkpoint()
    shard.line("long", 5, first[-1])
    shard.line("after", 4)
    job = parts.SavePart("", (), shard.checkpoint(), 0, 0, None)

    async def ask(_, command, timeline):
        pages.append(page := shard.ask(command))
        if page.ahead and sum(bool(each.ahead) for each in pages) == 1:
            BETWEEN[between](shard, base)
        return page

    whole = await parts._read_block(SimpleNamespace(ask=ask, give_way=AsyncMock()), job)
    assert [len(each.calls) for each in whole[0]] == [2, 9, 4]
    monkeypatch.setattr(labour, "LONG_CALLS", 3)
    assert await parts._read_block(SimpleNamespace(ask=ask, give_way=AsyncMock()), job) == whole
    assert [len(each.ahead) for each in pages[1:]] == [3, 3, 3, 0]
