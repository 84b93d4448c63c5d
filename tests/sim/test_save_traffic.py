"""A save reads a bounded share of what it reuses, and damage to the rest is still found and mended."""

import asyncio
from functools import partial
from unittest.mock import patch

import pytest

from rollbook.archive import files, trust
from rollbook.archive.archivist import Archivist
from rollbook.archive.custody import Custody
from rollbook.archive.files import Archive, Damaged
from rollbook.archive.upkeep import prune, verify
from rollbook.sim.bucket import Bucket
from tests.sim.stage import perform

WHERE = "/a"


def pack_of(part):
    return next(file for file in part.files if file != part.index)


class Saves:
    """Of a checkpoint so large that each reads one part in turn."""

    def __init__(self, stage, read):
        self.stage, self.read, self.archive = stage, read, Archive(WHERE)

    async def next(self, trusting=True):
        worker, name = self.stage.workers[0], f"c{self.stage.world.now}"
        prepared = await self.stage.prepare(worker, name)
        self.checkpoint = await self.stage.requests.commit(name, prepared.epoch)
        await self.again(trusting)

    async def again(self, trusting=False):
        """A request's, or with `trusting` one in the background."""
        self.read.clear()
        worker = self.stage.world.random.choice(self.stage.workers)
        archivist = Archivist(self.stage.program(worker))
        save = partial(archivist.save_here, trusting=True) if trusting else archivist.save
        await self.stage.start(worker, save(self.checkpoint, WHERE))
        self.manifest = await self.archive.manifest(self.checkpoint.name)
        self.parts_read = [part for part in self.manifest.parts if self.read & part.files.keys()]

    def rot(self, part, *, silently=True):
        stored = self.stage.world.archives[WHERE]
        data, modified = stored[pack := pack_of(part)]
        stored[pack] = bytes([data[0] ^ 1]) + data[1:], modified if silently else self.stage.world.now


async def each_reads_its_turn(saves):
    seen = []
    for _ in (parts := saves.manifest.parts):
        await saves.next()
        seen += saves.parts_read
    assert seen == parts[::-1]
    await saves.again(trusting=True)
    assert len(saves.parts_read) == 1


async def changed_blocks_are_not_read(saves):
    for _ in range(12):
        await saves.stage.call(saves.stage.workers[0])
    await saves.next()
    assert len(saves.parts_read) == 1


async def silent_rot_is_mended_within_a_lap(saves):
    saves.rot(saves.manifest.parts[0])
    for _ in saves.manifest.parts:
        await saves.stage.call(saves.stage.workers[0])
        await saves.next()


async def one_find_has_everything_read(saves, calls=0):
    for part in saves.manifest.parts:
        saves.rot(part)
    for _ in range(calls):
        await saves.stage.call(saves.stage.workers[0])
    await saves.next()


async def so_has_one_in_a_changed_block(saves):
    await one_find_has_everything_read(saves, calls=12)


async def an_overwritten_file_is_mended_at_once(saves):
    await asyncio.sleep(1)
    saves.rot(saves.manifest.parts[0], silently=False)
    await saves.next()


async def what_verify_found_is_mended_at_once(saves):
    saves.rot(saves.manifest.parts[0])
    with pytest.raises(Damaged):
        await verify(saves.archive, saves.manifest)
    await saves.next()


async def a_prune_takes_no_saves_word(saves):
    saves.rot(saves.manifest.parts[0])
    await saves.next()
    with pytest.raises(Damaged):
        await prune(saves.archive, 1, ())
    assert len(await saves.archive.names()) == 2
    await saves.next()


async def nor_does_a_deletion(saves):
    saves.rot(saves.manifest.parts[0])
    await saves.next()
    worker = saves.stage.program(name := saves.stage.workers[0])

    async def ask():
        return await Custody(worker, WHERE).why_unsaved(worker.process.view.run, saves.checkpoint)

    assert "cannot be found whole" in await saves.stage.start(name, ask())
    await saves.next()


async def a_missing_file_is_mended_at_once(saves):
    del saves.stage.world.archives[WHERE][pack_of(saves.manifest.parts[0])]
    await saves.next()


async def so_is_a_short_one_in_a_changed_block(saves):
    stored = saves.stage.world.archives[WHERE]
    data, modified = stored[pack := pack_of(saves.manifest.parts[0])]
    stored[pack] = data[:-1], modified
    for _ in range(12):
        await saves.stage.call(saves.stage.workers[0])
    await saves.next()


async def saving_again_mends_anything(saves):
    saves.rot(saves.manifest.parts[0])
    await saves.again()


async def a_save_that_answers_a_request_builds_on_no_rot(saves):
    saves.rot(saves.manifest.parts[0])
    await saves.next(trusting=False)


async def an_earlier_format_s_indexes_are_made_again(saves):
    stored, file = saves.stage.world.archives[WHERE], files.manifest_file(saves.checkpoint.name)
    del stored[file]
    with patch.object(files, "FORMAT", files.FORMAT - 1):
        await saves.again()
    old = {part.index for part in saves.manifest.parts}
    await saves.next()
    assert old.isdisjoint(part.index for part in saves.manifest.parts)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    "story",
    [
        each_reads_its_turn,
        changed_blocks_are_not_read,
        silent_rot_is_mended_within_a_lap,
        one_find_has_everything_read,
        so_has_one_in_a_changed_block,
        an_overwritten_file_is_mended_at_once,
        what_verify_found_is_mended_at_once,
        a_prune_takes_no_saves_word,
        nor_does_a_deletion,
        a_missing_file_is_mended_at_once,
        so_is_a_short_one_in_a_changed_block,
        saving_again_mends_anything,
        an_earlier_format_s_indexes_are_made_again,
        a_save_that_answers_a_request_builds_on_no_rot,
    ],
)
def test_saves_of_a_large_checkpoint(story, seed, monkeypatch):
    read, read_ranges = set(), Bucket.read_ranges
    monkeypatch.setattr(trust, "PATROL_BYTES", 1)
    monkeypatch.setattr(Bucket, "read_ranges", lambda *args: read.add(args[1]) or read_ranges(*args))

    async def script(stage):
        for _ in range(16):
            await stage.call(stage.workers[0])
        await (saves := Saves(stage, read)).next()
        assert len(saves.manifest.parts) > 2
        await story(saves)
        await verify(saves.archive, saves.manifest)

    assert perform(script, seed, shards=3, archive_s=0.002, habits=("archives",)) is None
