"""An archive's storage, which is slow, and whose failed writes may still have landed."""

import asyncio
from collections.abc import Sequence

from rollbook.archive.stores import Entry
from rollbook.core.errors import ApiError
from rollbook.sim.world import World


class Bucket:
    def __init__(self, world: World, location: str) -> None:
        self._world = world
        self._files = world.archives.setdefault(location, {})

    async def _travel(self) -> None:
        await asyncio.sleep(self._world.about(self._world.shape.archive_s))
        if self._world.tends("archive_errors", 0.01):
            raise ApiError(424, "archive_unavailable", "The store failed.")

    async def read(self, name: str) -> bytes | None:
        await self._travel()
        if name.endswith(".index") and self._world.tends("archives", 0.2):  # So a run gets ahead of its load.
            await asyncio.sleep(self._world.about(0.4))
        return self._files[name][0] if name in self._files else None

    async def read_ranges(self, name: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
        data = await self.read(name) or b""
        return [data[start : start + length] for start, length in ranges]

    async def size(self, name: str) -> int:
        return len(await self.read(name) or b"")

    async def write(self, name: str, data: bytes, *, replace: bool = True) -> bool:
        await self._travel()
        if written := replace or name not in self._files:
            self._files[name] = data, self._world.now
        await self._travel()
        return written

    async def entries(self, folder: str) -> dict[str, Entry]:
        await self._travel()
        inside = (item for item in self._files.items() if item[0].startswith(f"{folder}/"))
        return {name: Entry(len(data), modified) for name, (data, modified) in inside}

    async def delete(self, name: str) -> bool:
        await self._travel()
        self._files.pop(name, None)
        return True

    async def flush(self, folder: str) -> None:
        await self._travel()
