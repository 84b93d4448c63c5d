"""The list of checkpoints is exact, and a process that has read it once reads only what has changed."""

from random import Random

import pytest

from rollbook.adapters.control_store.sqlite import SqliteStore
from rollbook.core.cluster import retention
from rollbook.core.cluster.run import Change, Checkpoint, Run
from rollbook.protocol import checkpoint_list
from rollbook.protocol.view import View


class Watched(SqliteStore):
    """Notes the records that are read, and lets a test act between any two reads."""

    def __init__(self, path):
        super().__init__(path)
        self.records = []
        self.after_reads = []

    async def _read(self, request):
        snapshot = await super()._read(request)
        self.records += [key.split("/")[1] for key in snapshot.items if key.startswith("checkpoint/")]
        if self.after_reads and (act := self.after_reads.pop(0)):
            await act()
        return snapshot


class Writer(View):
    epoch = 0

    async def put(self, *names):
        for name in names:
            self.epoch += 1
            decided = Checkpoint(name, "aborted", self.epoch, 1)
            await self.update(lambda run, _, decided=decided: Change(None, decided), name)

    async def delete(self, name):
        await self.update(lambda run, _: retention.delete(run, name), name)


@pytest.fixture
async def stores(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoint_list, "PAGE", 3)
    monkeypatch.setattr(checkpoint_list, "NAMES_KEPT", 4)
    plain, watched = SqliteStore(tmp_path / "control.db"), Watched(tmp_path / "control.db")
    writer = Writer(plain, Random(0))
    await writer.found(Run("cluster", ("h0",), 1))
    await writer.put(*"abcdefg")
    yield writer, View(watched, Random(0)), watched
    await plain.aclose()
    await watched.aclose()


async def names(view):
    return "".join(each.name for each in await view.checkpoints())


async def test_only_the_records_that_changed_are_read_again(stores):
    writer, reader, store = stores
    assert await names(reader) == "abcdefg"
    store.records.clear()
    assert await names(reader) == "abcdefg"
    await writer.put("h", "b")
    await writer.delete("c")
    assert await names(reader) == "adefghb"
    assert sorted(store.records) == ["b", "h"]


async def test_a_reader_that_has_missed_too_much_reads_all(stores):
    writer, reader, _ = stores
    await names(reader)
    await writer.delete("a")
    await writer.put(*"hijk")
    assert await names(reader) == "bcdefghijk"


@pytest.mark.parametrize("warm", [False, True])
@pytest.mark.parametrize("reads", range(5))
async def test_a_list_never_has_a_change_without_the_ones_before_it(stores, reads, warm):
    """The `archive` setting would pass over a checkpoint for good if it saw a later one first."""
    writer, reader, store = stores
    if warm:
        await names(reader)
    await writer.put("g")

    async def meanwhile():
        await writer.put("A", "g")
        await writer.delete("a")

    store.after_reads = [None] * reads + [meanwhile]
    listed = [(each.name, each.epoch) for each in await reader.checkpoints()]
    middle = [(name, epoch) for epoch, name in enumerate("bcdef", 2)]
    assert listed in ([("a", 1), *middle, ("g", 8)], [*middle, ("A", 9), ("g", 10)])
