"""Scripts for metadata that the shards hold. Each must fail once its guard is undone."""

import asyncio
from functools import partial

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.cluster import metadata, run
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.facts import Piece
from rollbook.core.shard.storage import frames, metadata_pieces
from rollbook.core.shard.storage.census import Recount
from rollbook.protocol import timing
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.keepers import janitor
from rollbook.protocol.keepers import verify_copy as examination
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.sim.plants import Plant
from tests.sim.stage import Scripts, perform
from tests.sim.storage_steps import checkpoint, log_on, trim_past
from tests.sim.support import verify

script = Scripts()


def text(word):
    return b'"%b"' % (word.encode() * 50)


async def prepare(stage, name):
    epoch = (await stage.requests.prepare(name, 0, 28, "refuse")).epoch
    stage.world.history.pauses[epoch].commit_asked_at = stage.world.now
    return epoch


def commit(stage, name, epoch, word, at=0):
    worker = stage.program(stage.workers[at])
    return stage.start(
        stage.workers[at], Coordinator(worker.process, worker.session).commit(name, epoch, text(word))
    )


async def take(stage, name):
    epoch = await prepare(stage, name)
    await commit(stage, name, epoch, name)
    await stage.requests.commit(name, epoch)  # A repeat, by which the oracle learns of it.
    return epoch


async def read(stage, name):
    async def work(worker, _):
        return (await Metadata(worker).fill((await worker.process.view.read(name)).stored)).metadata

    return await stage.requests.ask("read the metadata", work)


def held(stage):
    return log_on(stage, stage.leader).book.summary.pieces


@script(
    Plant(Janitor._release, "piece.epoch, piece.digest) not in named", "piece.epoch) not in kept"),
    "never ended",
)
async def two_commits_of_one_attempt_leave_only_the_winners(stage):
    epoch = await prepare(stage, "c")
    first, second = [await each for each in [commit(stage, "c", epoch, "ab"[at], at) for at in (0, 1)]]
    assert first == second
    await stage.until(lambda: list(held(stage)) == metadata.pieces_in(first, 0, 1))
    assert await read(stage, "c") in (text("a"), text("b"))


@script(Plant(Janitor._release, "else piece.epoch < run.epoch", "else True"), "no longer has the metadata")
async def a_commit_is_slow_to_write_its_record(stage):
    view = stage.program(stage.workers[0]).process.view
    epoch, write = await prepare(stage, "c"), view._write

    async def slowly(*arguments, **options):
        await asyncio.sleep(3)
        return await write(*arguments, **options)

    view._write = slowly
    await commit(stage, "c", epoch, "c")
    assert await read(stage, "c") == text("c")


@script(Plant(metadata_pieces.latest, "next(reversed(shard.pieces.values()), None)", "None"), "never ended")
async def a_piece_comes_long_after_its_attempt_was_aborted(stage):
    epoch = await prepare(stage, "c")
    await stage.requests.abort("c", epoch)
    await asyncio.sleep(3)
    ledger = stage.program(stage.workers[0]).session.ledger
    await stage.start(
        stage.workers[0], ledger.ask(0, commands.Attach(Piece(1, epoch, b"late", 0), b"data"), 1)
    )
    await stage.until(lambda: not held(stage))


STORED_FIRST = "await attach(replace(run.pause.checkpoint, metadata=metadata), self._session.ledger.ask, 1)"


@script(Plant(Coordinator._release, "assert run.pause", STORED_FIRST), "A client waited")
async def clients_go_on_while_it_is_stored_and_the_commit_waits(stage):
    epoch, ledger = await prepare(stage, "c"), stage.program(stage.workers[0]).session.ledger
    ask, go = ledger.ask, asyncio.Event()

    async def held_up(shard, command, *rest):
        if isinstance(command, commands.Attach):
            await go.wait()
        return await ask(shard, command, *rest)

    ledger.ask = held_up
    committing = commit(stage, "c", epoch, "c")
    connection = stage.send(stage.workers[1])
    await asyncio.sleep(1)  # Later, the stored release would let it go in any case.
    assert connection.exchange.call, "A client waited for the metadata."
    await asyncio.sleep(2)
    assert not committing.done()
    stage.start(stage.workers[0], asyncio.sleep(0)).add_done_callback(lambda _: go.set())
    await committing
    stage.cluster.kill(keeper_name(lost := stage.leader))
    stage.faults.vandal.empty(lost)
    assert await read(stage, "c") == text("c")


@script(Plant(metadata_pieces.first_position, "stored.entry for", "otherwise for"), "cut off")
async def compaction_moves_it_and_a_deletion_frees_it(stage):
    epoch = await take(stage, "c")
    for _ in range(3):
        await trim_past(stage, metadata_pieces.latest(log_on(stage, stage.leader).book.summary).entry)
        assert min(each.entry for each in held(stage).values()) >= log_on(stage, stage.leader).first, (
            "It was cut off."
        )
    assert await read(stage, "c") == text("c")
    assert (found := await verify(stage)) == [], found
    await stage.requests.delete_checkpoint(stage.world.history.pauses[epoch])
    await stage.until(lambda: not log_on(stage, stage.leader).book.summary.live_bytes)


@script(Plant(Recount.matches, "in checkpoint.pieces", "in ()"), "AssertionError")
async def a_verification_finds_that_every_copy_lacks_a_piece(stage):
    await take(stage, "a"), await take(stage, "b")
    store = stage.cluster.store
    [(key, stored)] = store.read(("checkpoint/b",)).items.items()
    record = msgpack.decode(stored.value, type=run.Checkpoint)
    store.swap({}, {key: msgpack.encode(replace(record, attached=replace(record.attached, digest=b"other")))})
    assert await verify(stage) == [(None, "checkpoint", "unrepaired", ("b",))]


@script(Plant(examination._Examination._read_book, "await self._look_at_pieces()", "pass"), "AssertionError")
async def a_verification_names_the_checkpoint_of_a_piece_that_no_copy_can_read(stage):
    stage.patch(janitor, "WASTE", 1)
    stage.patch(timing, "SCRUB", 1000)
    await take(stage, "c")
    stored = next(iter(held(stage).values()))
    stage.patch("rollbook.protocol.keepers.log.TAIL_BYTES", 0)  # Or the leader could save it from memory.
    logs = [log_on(stage, host) for host in stage.cluster.hosts]
    while any(log.indexed <= stored.entry or log._tail.has(stored.entry) for log in logs):
        await stage.requests.pad_logs(50)
        await asyncio.sleep(1)
    for drive in stage.cluster.drives.values():
        drive.ever_faulty, drive.files[0].flips = True, {stored.entry + frames.HEADER_SIZE: 1}
    assert await verify(stage) == [(host, "log", "unrepaired", ("c",)) for host in stage.cluster.hosts]
    for drive in stage.cluster.drives.values():
        drive.files[0].flips = {}


@script(Plant(Metadata._upgrade, "and metadata.is_bulky(old)", "and False"), "AssertionError")
async def records_of_format_1_are_upgraded_through_a_flaky_store(stage):
    names, store = "abcdef", stage.cluster.store
    for name in names:
        await checkpoint(stage, name)
    for key, stored in store.read(("checkpoint/",)).items.items():
        record = msgpack.decode(stored.value, type=run.Checkpoint)
        store.swap({}, {key: msgpack.encode(replace(metadata.filled(record, text(record.name)), format=1))})
    store.swap({}, {"live/run": msgpack.encode(replace(store.run, serial=store.run.serial + 1, format=1))})
    await asyncio.sleep(1)
    for name in stage.cluster.processes:
        stage.cluster.kill(name)
    for name in stage.cluster.processes:
        stage.cluster.start(name)
    await stage.health()
    store.flakiness = 0.2
    for name in stage.workers:
        stage.start(name, Metadata(stage.program(name)).upgrade_records())
    await stage.until(lambda: store.run.format == 10)
    store.flakiness = 0
    await asyncio.sleep(5)
    records = [
        msgpack.decode(each.value, type=run.Checkpoint)
        for each in store.read(("checkpoint/",)).items.values()
    ]
    assert all(each.attached and each.format == 2 for each in records)
    assert [await read(stage, name) for name in names] == list(map(text, names))


@script.each()
def test_a_script_passes_only_with_its_guard(function, undone, symptom, shape):
    def perform_afresh(seed, plant=None):
        with pytest.MonkeyPatch.context() as patches:
            patches.setattr(metadata, "INLINE_BYTES", 10)
            patches.setattr(metadata, "PIECE_BYTES", 20)

            async def patched(stage):
                stage.patch = patches.setattr
                await function(stage)

            return perform(patched, seed, plant, churns=True, **shape)

    for seed in range(1, 7):
        assert perform_afresh(seed) is None, seed
    failures = map(partial(perform_afresh, plant=undone), range(1, 13))
    assert any(failure and symptom in failure.message for failure in failures)
