"""Each page of a roll's uncut rollouts waits for a quorum, and for the slowest shard. So they must be few."""

import pytest

from rollbook.core import commands
from rollbook.core.shard import rolling
from rollbook.core.shard.state import lookup
from tests.core.lives import Shard


def pages(shard):
    found, first = [], 0
    while first is not None:
        page = shard.ask(commands.ListUncut(shard.run.epoch, first))
        found, first = [*found, [each.rollout for each in page.items]], page.next
    return found


def test_running_rollouts_share_one_page_whatever_their_calls():
    shard, names = Shard(), [f"r{number}" for number in range(150)]
    for name in names:
        shard.line(name, 20)
    shard.roll()
    assert pages(shard) == [names]


@pytest.mark.parametrize("size", [1, 4, 7, 100])
@pytest.mark.parametrize("offloaded", [False, True])
def test_pages_list_each_rollout_once_and_read_or_restore_only_a_few(monkeypatch, size, offloaded):
    shard, names = Shard(), [f"r{number}" for number in range(20)]
    last = {name: shard.call(name) for name in names}
    scope = shard.checkpoint()
    shard.call("discarded")
    if offloaded:
        shard.offload()
    shard.restore(scope)
    for name in (running := names[::3]):
        shard.call(name, last[name])
    shard.roll()
    monkeypatch.setattr(rolling, "PAGE_UNCUT", size)
    monkeypatch.setattr(lookup, "PAGE_ROLLOUTS", 2)
    found = pages(shard)
    assert [name for page in found for name in page] == names
    assert all(len(page) <= size and len(set(page) - set(running)) <= 2 for page in found)
