"""The room that a host holds back for deletions, on a disk whose size is made up."""

import shutil
from types import SimpleNamespace

import pytest

from rollbook.adapters.storage.space import LedgerSpace
from rollbook.core.cluster.space import Thresholds
from rollbook.core.limits import MIB


@pytest.fixture
def disk(tmp_path, monkeypatch):
    disk = SimpleNamespace(total=40 * MIB, others=0)

    def usage(_):
        held = sum(each.stat().st_blocks * 512 for each in tmp_path.glob("*/reserve"))
        return SimpleNamespace(total=disk.total, free=disk.total - disk.others - held)

    monkeypatch.setattr(shutil, "disk_usage", usage)
    return disk


async def test_it_is_given_up_when_another_program_takes_the_rest(tmp_path, disk):
    space, seen = LedgerSpace(tmp_path / "h0/ledger", None), []
    for others in 0, 38, 39, 36, 35:
        disk.others = others * MIB
        await space.keep_reserve()
        (room,) = await space.measure()
        seen.append((room.free / MIB, room.reserved / MIB, Thresholds().headroom([room]).working / MIB))
    assert seen == [(40, 1, 30), (2, 1, 0.75), (1, 0, 0.75), (4, 0, 3), (5, 1, 3.75)]


async def test_hosts_on_one_disk_share_its_room(tmp_path, disk):
    dirs = [tmp_path / name for name in ("h0", "h1", "elsewhere")]
    space, _ = (LedgerSpace(each / "ledger", None, dirs) for each in dirs[:2])
    assert Thresholds().headroom(await space.measure()) == (15 * MIB, 15 * MIB)
