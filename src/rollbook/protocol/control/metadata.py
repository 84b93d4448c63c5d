"""Putting a checkpoint's metadata into the shards, and reading it back.

Each shard is sent one piece at a time, and no step works on more than one, so calls go on in between.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from hashlib import sha256

import zstandard
from msgspec.structs import replace

from rollbook.core import commands
from rollbook.core.cluster import metadata
from rollbook.core.cluster.run import Change, Checkpoint, Run, digest_of
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.control.shards import ANY_TIMELINE
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.waiting import every
from rollbook.protocol.workers.worker import Worker

logger = logging.getLogger(__name__)

Ask = Callable[[int, commands.Command], Awaitable[commands.Answer]]


async def attach(checkpoint: Checkpoint, ask: Ask, shards: int) -> Checkpoint:
    """The record to write, once all that it leaves out is on two hosts.

    The shards keep the pieces only while the attempt or its load is under way, or a record names them.
    """
    if not metadata.is_bulky(checkpoint):
        return checkpoint
    record = metadata.slim(checkpoint, await _digest(checkpoint.metadata))
    data, size = memoryview(checkpoint.metadata), metadata.PIECE_BYTES
    packing = asyncio.Lock()

    async def send(shard: int) -> None:
        for piece in metadata.pieces_in(record, shard, shards):
            async with packing:  # Or every shard's piece would be packed in one turn of the loop.
                packed = zstandard.compress(data[piece.number * size :][:size], 1)
                await asyncio.sleep(0)
            await ask(shard, commands.Attach(piece, packed))

    await every(map(send, range(shards)))
    return record


async def metadata_digest(checkpoint: Checkpoint) -> bytes:
    """The same whether or not that has been attached."""
    if checkpoint.attached:
        return checkpoint.attached.digest
    return (await _digest(checkpoint.metadata))[: metadata.DIGEST_BYTES]


async def _digest(data: bytes) -> bytes:
    digest, view = sha256(), memoryview(data)
    for at in range(0, len(view), metadata.PIECE_BYTES):
        digest.update(view[at : at + metadata.PIECE_BYTES])
        await asyncio.sleep(0)
    return digest.digest()


class Metadata:
    def __init__(self, worker: Worker) -> None:
        self._worker = worker
        self._view = worker.process.view

    async def _ask(self, shard: int, command: commands.Command) -> commands.Answer:
        return await (await self._worker.enrolled()).ledger.ask(shard, command, ANY_TIMELINE)

    async def attach(self, checkpoint: Checkpoint) -> Checkpoint:
        return await attach(checkpoint, self._ask, self._view.run.shards)

    async def fill(self, checkpoint: Checkpoint) -> Checkpoint:
        """The checkpoint with all of its metadata in it."""
        if not checkpoint.attached:
            return checkpoint
        if (data := await self._read(checkpoint)) is None:
            stored = (await self._view.read(checkpoint.name)).stored
            if not stored or (stored.state, stored.scope) != (checkpoint.state, checkpoint.scope):
                message = f"Checkpoint {checkpoint.name} was deleted meanwhile."
                raise ApiError(404, "checkpoint_deleted", message)
            # A listing may be ahead of `upgrade_records`, which may in turn have got here just now.
            data = await self._read(stored) if stored.attached else stored.metadata
        if data is None:
            message = f"The ledger no longer has the metadata of {checkpoint.name}."
            raise ApiError(500, "checkpoint_lost", message)
        return metadata.filled(checkpoint, data)

    async def _read(self, checkpoint: Checkpoint) -> bytes | None:
        assert checkpoint.attached
        shards, packed = self._view.run.shards, dict[int, bytes]()

        async def fetch(shard: int) -> None:
            for piece in metadata.pieces_in(checkpoint, shard, shards):
                answer = await self._ask(shard, commands.ReadPiece(piece))
                assert isinstance(answer, commands.PieceData)
                if not answer.stored:
                    return
                packed[piece.number] = answer.data

        await every(map(fetch, range(shards)))
        digest, parts = sha256(), []
        for number in sorted(packed):
            parts.append(zstandard.decompress(packed[number]))
            digest.update(parts[-1])
            await asyncio.sleep(0)
        return b"".join(parts) if digest.digest().startswith(checkpoint.attached.digest) else None

    async def upgrade_records(self) -> None:
        """Attach bulky metadata, and give each record a checksum. Of the workers, only the first acts."""
        view, name = self._view, self._worker.process.name
        await view.changed.until(lambda: view.run.serial)

        def my_turn() -> bool:
            return view.run.format < 3 and view.run.first_worker == name

        while view.run.format < 3:
            await view.changed.until(lambda: my_turn() or view.run.format > 2)
            if my_turn():  # While the cluster starts, many are the first for a moment.
                upgrading = self._worker.process.crew.spawn(self._upgrade_all())
                await view.changed.until(lambda: not my_turn())
                upgrading.cancel()

    async def _upgrade_all(self) -> None:
        view, trouble = self._view, Trouble(logger, "Upgrading the checkpoints' records")
        done = set[str]()
        while True:
            with trouble.catching(ApiError, ControlUnavailable):
                for each in await view.checkpoints():
                    if each.name not in done:
                        await self._upgrade(each.name)
                        done.add(each.name)
                while (run := (await view.read()).run).format < 3:
                    await view.update(_counting(run, await view.checkpoints()))
                logger.info("The checkpoints' records now have checksums, and hold no bulky metadata.")
                return
            await asyncio.sleep(trouble.pause_s(timing.UPKEEP, timing.LEDGER_PATIENCE))

    async def _upgrade(self, name: str) -> None:
        reading = await self._view.read(name)
        while (old := reading.stored) and metadata.is_bulky(old):
            reading = await self._view.update(_replacing(old, await self.attach(old)), name, reading)
        await self._view.update(lambda _, stored: Change(None, stored) if stored else None, name, reading)


def _counting(listed_in: Run, records: list[Checkpoint]) -> Callable[[Run, object], Change | None]:
    upgraded = Change(replace(listed_in, format=10, kept=digest_of(records)))
    return lambda run, _: upgraded if run.serial == listed_in.serial else None


def _replacing(old: Checkpoint, new: Checkpoint) -> Callable[[Run, Checkpoint | None], Change | None]:
    return lambda _, stored: Change(None, new) if stored == old else None
