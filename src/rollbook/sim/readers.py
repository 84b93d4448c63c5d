"""A trainer's ranks, which follow the endings unevenly, change in number, and go back with each restore."""

from hashlib import blake2b

from rollbook.core.errors import ApiError
from rollbook.core.parts import Part
from rollbook.protocol.control import feed
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.workers.session import Session
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.history import NEVER, Ranks
from rollbook.sim.requests import Requests
from rollbook.sim.world import World

_GROUPINGS = ("", "", "1", "-")


class Readers:
    """Their state is in the history, where a checkpoint has the last from before it began."""

    def __init__(self, world: World, requests: Requests) -> None:
        self._world, self._requests, self._history = world, requests, world.history

    async def step(self) -> None:
        world = self._world
        for _ in range(world.random.randint(0, 4)):  # Agents alone end too few for ranks to be uneven.
            if self._requests.timeline:
                await self._requests.declare(
                    "cancel", f"idle{world.random.randrange(9)}-{world.random.getrandbits(24)}"
                )
        try:
            if ranks := await self._present():
                if world.chance(0.3):
                    await self._repartition(ranks, ranks.timeline)
                for rank in range(len((ranks := self._latest(ranks.timeline)).cursors)):
                    if world.chance(0.7):
                        await self._read(ranks.timeline, rank, world.random.choice((0, 0.3)), whole=False)
        except ApiError:
            return  # A restore has ended the timeline. Any other error has failed the run.

    async def catch_up(self) -> None:
        """Each rank reads on to the last ending of the present timeline."""
        if ranks := await self._present():
            for rank in range(len(ranks.cursors)):
                while await self._read(ranks.timeline, rank, 0, whole=True):
                    pass

    def _latest(self, timeline: int, before: float = NEVER) -> Ranks:
        own = (each for each in reversed(self._history.ranks) if each.timeline == timeline)
        if found := next((each for each in own if each.at < before), None):
            return found
        if start := self._history.starts.get(timeline):
            return self._latest(start.base.timeline, start.base.began_at)
        return Ranks(0, timeline, "", (None,), ())

    def _note(self, ranks: Ranks) -> Ranks:
        self._history.ranks.append(ranks._replace(at=self._world.now))
        self._history.endings[ranks.timeline] = list(ranks.read)
        return ranks

    async def _present(self) -> Ranks | None:
        """None during a restore. After one they have what was saved with its checkpoint."""
        world, timeline = self._world, self._requests.timeline
        if timeline not in (1, *self._history.starts, *(each.timeline for each in self._history.ranks)):
            return None
        if (ranks := self._latest(timeline)).timeline == timeline:
            return ranks
        base = self._history.starts[timeline].base
        if not base.archived and ranks.timeline == base.timeline and world.chance(0.5):
            return self._note(ranks._replace(timeline=timeline))
        # If they read nothing in the checkpoint's own timeline, their cursors may be from before a load.
        if moved := await self._repartition(ranks, timeline, may_fail=ranks.timeline != base.timeline):
            world.counts[f"readers.went_on_after_a_{'load' if base.archived else 'restore'}"] += bool(
                ranks.read
            )
            return moved
        return self._note(Ranks(0, timeline, "", (None,), ()))

    async def _repartition(self, ranks: Ranks, timeline: int, *, may_fail: bool = False) -> Ranks | None:
        world = self._world
        count, until = world.random.randint(1, 4), world.random.choice(_GROUPINGS)

        async def divide(_: Worker, session: Session) -> list[str]:
            await (shards := Shards(session)).require_timeline(timeline)
            try:
                return await feed.repartition(shards, ranks.cursors, count, until)
            except ApiError as error:
                if may_fail and error.code == "invalid_cursor":
                    return []
                raise

        if not (cursors := await self._requests.ask(f"repartition {ranks.cursors} to {count}", divide)):
            return None
        world.counts["readers.repartitioned"] += 1
        world.counts["readers.left_a_backlog"] += any("-" in each for each in cursors)
        return self._note(Ranks(0, timeline, until, tuple(cursors), ranks.read))

    async def _read(self, timeline: int, rank: int, wait_s: float, *, whole: bool) -> bool:
        """Returns whether there may be more."""
        world, ranks = self._world, self._latest(timeline)
        part, cursors = Part(rank, len(ranks.cursors), ranks.group_until), list(ranks.cursors)

        async def read(_: Worker, session: Session) -> feed.Endings:
            return await feed.read(Shards(session), ranks.cursors[rank] or "", part, timeline, wait_s)

        found = await self._requests.ask(f"follow {part}", read)
        taken, cursors[rank] = found.items, found.cursor
        if taken and not whole and world.chance(0.4):
            taken = taken[: world.random.randint(1, len(taken))]
            cursors[rank] = taken[-1][1]
        for ended, _ in taken:
            group = ended.rollout.split(part.group_until)[0] if part.group_until else ended.rollout
            if int(blake2b(group.encode(), digest_size=8).hexdigest(), 16) % part.world != rank:
                world.fail("endings", f"The ending of {ended.rollout} went to {part}.")
        world.counts["trainer.ending_followed"] += len(taken)
        world.counts["readers.went_past_a_shard"] += bool(found.unanswered)
        read_now = (*ranks.read, *(ended.rollout for ended, _ in taken))
        self._note(Ranks(0, timeline, ranks.group_until, tuple(cursors), read_now))
        return found.more
