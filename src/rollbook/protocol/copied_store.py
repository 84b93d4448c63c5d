"""A control store whose answers wait until other hosts have copied what they show, if any keep a copy.

So nobody acts on a write that only one disk has, and no log gets ahead of the copy that a recovery starts
from. A host that does not answer in time is not waited for again until it has caught up.
"""

import asyncio
from collections.abc import Mapping
from dataclasses import dataclass

from rollbook.core.cluster import hosts
from rollbook.core.cluster.placement import keeper_name
from rollbook.core.commands import Done
from rollbook.protocol import timing
from rollbook.protocol.messages import AwaitCopy
from rollbook.protocol.ports import ControlStore, Snapshot
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import ask


@dataclass
class _Copy:
    revision: int = 0
    is_late: bool = False
    asking: asyncio.Task[None] | None = None


class CopiedStore:
    def __init__(self, store: ControlStore) -> None:
        self._store = store
        self.process: Process | None = None
        """The process that uses this store, which is made after it."""
        self._seats: tuple[str, ...] = ()
        self._copies: dict[str, _Copy] = {}

    async def read(self, *prefixes: str) -> Snapshot:
        return await self._once_copied(await self._store.read(*prefixes))

    async def page(self, prefix: str, after: str, most: int) -> Snapshot:
        return await self._once_copied(await self._store.page(prefix, after, most))

    async def wait(self, prefix: str, after: int) -> Snapshot | None:
        written = await self._store.wait(prefix, after)
        return written and await self._once_copied(written)

    async def swap(
        self, expect: Mapping[str, int], put: Mapping[str, bytes | None], *, hurried: bool = False
    ) -> int | None:
        if revision := await self._store.swap(expect, put, hurried=hurried):
            await self._until_copied(revision)
        return revision

    def shun(self) -> None:
        self._store.shun()

    async def _once_copied(self, snapshot: Snapshot) -> Snapshot:
        await self._until_copied(max((item.version for item in snapshot.items.values()), default=0))
        return snapshot

    async def _until_copied(self, revision: int) -> None:
        process = self.process
        assert process
        view, awaited = process.view, []
        if view.run.seats != self._seats:  # Other members may count revisions afresh.
            self._seats, self._copies = view.run.seats, {}
        for host in hosts.awaited_copies(view.run, view.placements):
            copy = self._copies.setdefault(host, _Copy())
            if copy.revision < revision and not (copy.is_late and copy.asking and not copy.asking.done()):
                copy.asking = process.crew.spawn(_ask_for(process, host, copy, revision))
                awaited += [] if copy.is_late else [copy.asking]
        if awaited:
            await asyncio.wait(awaited)


async def _ask_for(process: Process, host: str, copy: _Copy, revision: int) -> None:
    reply = await ask(process.network, keeper_name(host), AwaitCopy(revision), timing.PING_REPLY)
    copy.is_late = not isinstance(reply, Done)
    if not copy.is_late:
        copy.revision = max(copy.revision, revision)
