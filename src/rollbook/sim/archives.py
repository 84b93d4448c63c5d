"""The trainer's use of archives: saving at any moment, and loading what it has deleted or never had."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import suppress
from typing import Any, TypeVar

from rollbook.archive.archivist import Archivist
from rollbook.archive.loader import Loader
from rollbook.core.cluster.retention import Target
from rollbook.core.cluster.run import Checkpoint, committed
from rollbook.core.errors import ApiError
from rollbook.protocol.control import records
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.control.retention import CheckpointDeleter
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.agents import Fleet
from rollbook.sim.cluster import Cluster
from rollbook.sim.history import NEVER, Pause
from rollbook.sim.oracle import live
from rollbook.sim.requests import Gone, Requests, checkpoint_samples, collect, unconfirmed_calls
from rollbook.sim.world import World

T = TypeVar("T")
_LOCATIONS = ("/a", "/a", "/b")


class Archives:
    def __init__(self, world: World, cluster: Cluster, requests: Requests, fleet: Fleet) -> None:
        self._world = world
        self._cluster = cluster
        self._requests = requests
        self._fleet = fleet
        self._loads: dict[str, Pause] = {}
        self._loading: list[Any] = []
        """The tasks that have asked for a load, or have worked on one for the trainer."""

    def chores(self) -> Iterator[Coroutine[Any, Any, None]]:
        if "archives" in self._world.habits:
            yield from (self._save_some(), self._save_some(), self._finish_rollouts(), self._meddle())

    async def _rest(self, times: int) -> None:
        await asyncio.sleep(self._world.about(self._world.shape.duration_s / times))

    async def _finish_rollouts(self) -> None:
        history = self._world.history
        while True:
            await self._rest(15)
            busy = {agent.prompt.rollout for agent in self._fleet.agents}
            busy |= {word.rollout for word in history.words if word.timeline == self._requests.timeline}
            for rollout in dict.fromkeys(each.prompt.rollout for each in history.exchanges[-40:]):
                if self._requests.timeline and (rollout not in busy or self._world.chance(0.03)):
                    await self._requests.declare("finish", rollout)

    async def _save_some(self) -> None:
        world = self._world
        while True:
            await self._rest(8)
            if known := world.history.kept() + list(self._loads.values()):
                await self.save(world.random.choice(known[-3:]))

    async def _meddle(self) -> None:
        """Read and delete loaded checkpoints, and loads that are under way."""
        world = self._world
        while True:
            await self._rest(6)
            if self._loads:
                pause = world.random.choice(list(self._loads.values()))
                await (self._delete(pause) if world.chance(0.4) else self._compare(pause))

    async def _ask(self, what: str, pause: Pause, work: Callable[[Worker, Session], Awaitable[T]]) -> T:
        """Raises `Gone` if the checkpoint was deleted, or its name has been prepared again."""
        history = self._world.history

        async def attempt(worker: Worker, session: Session) -> T:
            try:
                return await work(worker, session)
            except ApiError as error:
                drives = self._cluster.drives.values()
                if (
                    error.code == "archive_unavailable"
                    or (error.code == "ledger_damaged" and any(each.ever_faulty for each in drives))
                    or (error.code == "disk_full" and self._world.counts["fault.full_disk"])
                ):
                    raise ApiError(503, error.code, error.message) from error
                if error.code == "name_taken" and self._name_reused(pause):
                    raise ApiError(409, "not_committed", error.message) from error
                raise

        return await self._requests.ask(
            f"{what} {pause.name}",
            attempt,
            lambda: pause.deleted_at < NEVER or pause.name in history.deleted_names,
        )

    def _name_reused(self, pause: Pause) -> bool:
        others = self._world.history.pauses.values()
        return any(other.name == pause.name and other.began_at > pause.began_at for other in others)

    async def save(self, pause: Pause) -> None:
        location = self._world.random.choice(_LOCATIONS)

        async def save(worker: Worker, session: Session) -> object:
            checkpoint = committed(await Coordinator(worker.process, session).find(pause.name))
            return (await Archivist(worker).save(checkpoint, location)).written > 0

        if pause.rows is None:
            await self._requests.read_checkpoint(pause)
        with suppress(Gone):
            if pause.rows is not None and await self._ask(f"save to {location}", pause, save) is not None:
                pause.saved_to += [location]
                self._world.counts["archive.saved_a_loaded_one" if pause.archived else "archive.saved"] += 1

    async def load(self, pause: Pause) -> None:
        """The original goes first, or the load would have nothing to do. Two loads may race."""
        world = self._world
        if pause.deleted_at == NEVER:
            await self._requests.delete_checkpoint(pause)
        pause.archived = pause.doomed = True
        self._loads[pause.name] = pause
        world.counts["archive.calls_to_load"] += len(pause.rows or ())
        rival = world.spawn(self._load(pause)) if world.chance(0.25) else None
        self._loading += [rival] if rival else []
        await self._load(pause)
        if rival and world.chance(0.5):
            await rival

    async def _load(self, pause: Pause) -> None:
        world = self._world
        location = world.random.choice(pause.saved_to)

        async def load(worker: Worker, _: Session) -> Checkpoint:
            self._loading.append(asyncio.current_task())
            loaded = await Loader(worker).load(pause.name, location)
            await Metadata(worker).fill(loaded)  # It raises unless the shards have what the digest says.
            return loaded

        with suppress(Gone):
            live.check_loaded(world, pause, await self._ask(f"load from {location}", pause, load))
            world.counts["archive.loaded_whole"] += 1

    async def _delete(self, pause: Pause) -> None:
        assert pause.committed
        target = Target(pause.name, pause.committed.epoch)
        outcome = await self._ask(
            "delete the loaded",
            pause,
            lambda w, _: CheckpointDeleter(w.process.view, dry_run=False).delete(target),
        )
        self._world.counts[f"archive.delete.{outcome.reason or outcome.state}"] += 1

    async def _compare(self, pause: Pause) -> None:
        world = self._world

        def reader(
            read: Callable[[Shards, Checkpoint], Awaitable[T]],
        ) -> Callable[[Worker, Session], Awaitable[T]]:
            async def work(worker: Worker, session: Session) -> T:
                found = await Coordinator(worker.process, session).find(pause.name)
                if not found.loaded_from:
                    raise ApiError(409, "not_committed", "Its name has been used again.")
                return await read(Shards(session), found)

            return work

        with suppress(Gone):
            listing = reader(lambda shards, found: collect(records.checkpoint_rollouts(shards, found)))
            live.check_loaded_rollouts(
                world, pause, await self._ask("rollouts of the loaded", pause, listing)
            )
            listing_rows = reader(
                lambda shards, found: collect(
                    records.checkpoint_calls(shards, committed(found), with_data=True)
                )
            )
            live.check_loaded_rows(world, pause, await self._ask("rows of the loaded", pause, listing_rows))
            doubts = reader(lambda shards, found: unconfirmed_calls(shards, committed(found)))
            samples = reader(lambda shards, found: checkpoint_samples(shards, committed(found)))
            live.check_loaded_samples(
                world,
                pause,
                await self._ask("unconfirmed calls of the loaded", pause, doubts),
                await self._ask("samples of the loaded", pause, samples),
            )
            world.counts["archive.compared"] += 1

    async def audit(self) -> None:
        """Every load that was recorded ends by itself. One that was cut short is deleted, or repeated."""
        store = self._cluster.store
        await self._loads_answered()
        for pause in self._loads.values():
            await self._compare(pause)
        while store.run.loading:
            pause = self._loads[next(iter(store.run.loading))]
            await (self._delete(pause) if self._world.chance(0.5) else self._load(pause))
            await self._loads_answered()
            await self._compare(pause)

    async def _loads_answered(self) -> None:
        """A load that is still being asked for would rightly bring back what is deleted later."""
        while any(not task.done() and task.get_loop().alive for task in self._loading):
            await asyncio.sleep(0.1)
