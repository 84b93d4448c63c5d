"""The end of some runs: the trainer deletes everything, and the shards must give back all but the
tombstones.
"""

import asyncio
from collections.abc import Callable

from rollbook.core.call import DELIVERED
from rollbook.core.shard.storage import upkeep
from rollbook.protocol.keepers import janitor
from rollbook.protocol.keepers.log import Log
from rollbook.sim.agents import Fleet
from rollbook.sim.books import Fold, copies, whole_log
from rollbook.sim.cluster import Cluster
from rollbook.sim.requests import Requests
from rollbook.sim.world import World

_PATIENCE_S = 60
_SEGMENTS_LEFT = 2
"""A shard may waste one segment, beside the one that it is writing."""
_LOG_PER_TOMBSTONE = 4
"""Half of a log may be waste, and as much again as is live may be waste that moving it would only renew."""


class Purge:
    def __init__(self, world: World, cluster: Cluster, requests: Requests, fleet: Fleet) -> None:
        self._world = world
        self._cluster = cluster
        self._requests = requests
        self._fleet = fleet
        self._numbered: dict[int, int] = {}
        self._compacted: set[tuple[str, int]] = set()
        """The copies that have been down to their limit. The padding takes each above it again, in turn."""

    async def run(self) -> None:
        world, requests, history = self._world, self._requests, self._world.history
        assert history.final
        listed = [row.rollout for row in history.final.rows]
        ended = [word.rollout for word in history.words if word.kind in ("cancel", "finish")]
        ended += [rollout for base in history.bases.values() for rollout in base.without]
        last = max(history.kept(), key=lambda pause: pause.began_at)
        await self._delete(listed + list(last.rollouts or ()) + ended + sorted(history.doubted))
        while kept := [each for each in await requests.checkpoints() if each.state == "committed"]:
            await requests.delete_checkpoint(history.pauses[kept[0].epoch])
        await self._await(self._rows_left)
        for rollout in listed[:1]:
            await self._call_late(rollout)

        called = [each.prompt.rollout for each in history.exchanges]
        await self._delete(called + [word.rollout for word in history.words])
        self._numbered = {shard: log.book.summary.numbered for shard, log in self._leading_logs().items()}
        upkeep.TOMBSTONE_ROLLOUTS = 0  # As if any number of rollouts had come since. `play` puts it back.
        await self._await(self._anything_left, busy=True)
        for rollout in listed[-1:]:
            await self._call_late(rollout)
        world.counts["trainer.purge"] += 1

    async def _delete(self, rollouts: list[str]) -> None:
        async def delete(rollout: str) -> None:
            await self._requests.declare("cancel", rollout)
            while not await self._requests.delete_rollout(rollout):
                await asyncio.sleep(0.2)

        for task in [self._world.spawn(delete(rollout)) for rollout in dict.fromkeys(rollouts)]:
            await task

    async def _call_late(self, rollout: str) -> None:
        fleet = self._fleet
        prompt = fleet.first_prompt()._replace(rollout=rollout)
        connection = fleet.send(
            prompt, fleet.timeline, self._cluster.pick_worker(), marked=False, pinned=False
        )
        await connection.over
        if connection.exchange.call:
            self._world.fail("deleted", f"{connection.exchange} was admitted after its rollout was freed.")

    async def _await(self, leak: Callable[[], str | None], *, busy: bool = False) -> None:
        """With `busy`, the logs go on growing meanwhile, by entries that nothing needs."""
        deadline = self._world.now + _PATIENCE_S
        while found := leak():
            if self._world.now > deadline:
                self._world.fail("leak", f"With everything deleted, {found}.")
            if busy:
                await self._requests.pad_logs(40)
                await self._delete(self._reborn())
            await asyncio.sleep(0.3)

    def _leading_logs(self) -> dict[int, Log]:
        placements = self._cluster.store.placements
        return {shard: log for host, shard, log in copies(self._cluster) if host == placements[shard].leader}

    def _reborn(self) -> list[str]:
        """A message that the faults delayed can outlast a tombstone, now that those last no time at all."""
        found = []
        for shard, log in self._leading_logs().items():
            first = self._numbered.get(shard, 0)
            found += [id for id, rollout in log.book.rollouts.items() if rollout.number >= first]
            found += [id for _, id in log.book.disk_index.by_number(first, 10)]
        return found

    def _rows_left(self) -> str | None:
        """Compaction alone finds a discarded rollout that had only abandoned or owed calls."""
        for shard, placement in self._cluster.store.placements.items():
            fold = Fold(whole_log(self._cluster, placement.leader or placement.voters[0], shard))
            if seals := list(upkeep.seals(fold.book)):
                return f"shard {shard} keeps the seals {seals}"
            for rollout in fold.rollouts():
                if any(call.state is DELIVERED and not call.stamp.held for call in rollout.calls()):
                    return f"shard {shard} keeps the rows of {rollout.id}"
        return None

    def _anything_left(self) -> str | None:
        for host, shard, log in copies(self._cluster):
            book, file = log.book, self._cluster.drives[host].files[shard]
            if left := [*book.rollouts, *(locator.rollout for locator in book.disk_index.locators(None, 3))]:
                return f"the copy of shard {shard} on {host} remembers {left}"
            tombstones, size = book.disk_index.tombstones("", 10**9), book.summary.tombstone_bytes
            if book.summary.blocks or book.summary.live_bytes > size or len(file.index) > 1 + len(tombstones):
                return f"the copy of shard {shard} on {host} still counts or indexes rollouts"
            if len(file.segments) <= _SEGMENTS_LEFT + _LOG_PER_TOMBSTONE * size / janitor.SEGMENT_BYTES:
                self._compacted.add((host, shard))
            elif (host, shard) not in self._compacted:
                return f"the copy of shard {shard} on {host} has {len(file.segments)} segments"
        return None
