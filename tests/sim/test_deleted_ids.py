"""Each save has exactly its checkpoint's deleted ids, and reads from the shards only those that are new."""

import asyncio
from unittest.mock import patch

import pytest

from rollbook.archive import parts
from rollbook.archive.archivist import Archivist
from rollbook.archive.files import Archive
from rollbook.core.commands import Declare, Delete
from rollbook.core.shard.storage import transfer
from rollbook.protocol import timing
from rollbook.protocol.control.shards import Shards
from tests.sim.stage import perform

WHERE, EACH_STEP = "/a", 6


async def story(stage):
    archive, random, worker = Archive(WHERE), stage.world.random, stage.workers[0]
    program, deleted, kept, worked = stage.program(worker), set(), {}, []

    async def delete(rollouts):
        shards = Shards(await program.enrolled())
        for rollout in rollouts:
            epoch = program.process.view.run.epoch
            await shards.ask_about(rollout, Declare(rollout, epoch, ending="cancelled"))
            await shards.ask_about(rollout, Delete(rollout, epoch, epoch, None))
        deleted.update(rollouts)

    async def end(rollouts):
        shards = Shards(await program.enrolled())
        for rollout in rollouts:
            await shards.ask_about(
                rollout, Declare(rollout, program.process.view.run.epoch, ending="finished")
            )

    async def saved(checkpoint):
        with patch.object(transfer, "_remains", wraps=transfer._remains) as remains:
            await stage.start(worker, Archivist(program).save(checkpoint, WHERE))
        worked.append(remains.call_count)
        manifest = await archive.manifest(checkpoint.name)
        found = {
            each.id for part in manifest.parts for each in await archive.rollouts(part) if each.deleted_in
        }
        assert found == kept[checkpoint.name][1]
        return manifest

    ended = []
    for step in range(40):
        # Those that the last checkpoint has leave their blocks only once that is deleted.
        await stage.start(worker, delete([*ended, *(f"r{step}-{n}" for n in range(EACH_STEP))]))
        await stage.start(worker, end(ended := [f"ended{step}"]))
        prepared = await stage.prepare(worker, name := f"c{step}")
        kept[name] = (checkpoint := await stage.requests.commit(name, prepared.epoch)), set(deleted)
        await stage.start(worker, delete([f"late{step}"]))
        await asyncio.sleep(timing.OFFLOAD_ENDED + 2 * timing.UPKEEP)
        manifest = await saved(checkpoint)
        if step % 7 == 6:
            file, stored = (
                random.choice([p.index for p in manifest.parts if p.group]),
                stage.world.archives[WHERE],
            )
            stored[file] = b"rot" + stored[file][0][3:], stored[file][1]
            await saved(checkpoint)
        while len(kept) > 3:
            old, _ = kept.pop(random.choice(list(kept)[:-1]))
            await stage.requests.delete_checkpoint(stage.world.history.pauses[old.epoch])
    assert sorted(worked[-10:])[5] < len(deleted) / 3


@pytest.mark.parametrize(("seed", "unsettled"), [(1, 0), (2, 2)])
def test_a_save_has_every_deleted_id_and_passes_over_the_old_ones(seed, unsettled, monkeypatch):
    monkeypatch.setattr(parts, "PART_TOMBSTONES", 10)
    monkeypatch.setattr(transfer, "_PAGE_BYTES", 2**14)
    monkeypatch.setattr(transfer, "_UNSETTLED_EPOCHS", unsettled)
    assert perform(story, seed, shards=2, archive_s=0.002, habits=("archives",)) is None
