"""Several model servers, whose list and ranks keep changing, and the checks on where rollouts are placed.

Workers hear nothing of one another's loads here, so their offers differ as much as they can.
"""

from random import Random

from rollbook.core.cluster.placement import shard_of
from rollbook.core.engine_queues import EngineQueue
from rollbook.core.models import name_of
from rollbook.core.worker.loads import Loads, Visit, engine_queues_of
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.history import Exchange
from rollbook.sim.models import source_of
from rollbook.sim.world import World


class Servers:
    def __init__(self, world: World) -> None:
        self._world, self._random = world, Random(world.shape.duration_s)
        self._loads: dict[tuple[Worker, str], Loads] = {}
        self._exchanges: dict[Loads, list[Exchange]] = {}
        self._homes: dict[tuple[str, str], list[tuple[Exchange, EngineQueue]]] = {}

    def visit(self, worker: object, exchange: Exchange) -> Visit | None:
        if "several_servers" not in self._world.habits:
            return None
        assert isinstance(worker, Worker)
        random = self._random
        loads = self._loads.setdefault((worker, name_of(source_of(exchange.prompt))), Loads(random))
        self._check_count(loads, exchange)
        loads.offer_only(
            engine_queues_of({f"s{n}": random.randint(1, 3) for n in random.sample(range(5), 3)})
        )
        return Visit(loads)

    def _check_count(self, loads: Loads, new: Exchange) -> None:
        """A call that is over and still counts would keep rollouts from its server for good."""
        now, earlier = self._world.now, self._exchanges.get(loads, ())
        unanswered = [each for each in earlier if min(each.served_until, each.generated_at) >= now]
        if (counted := sum(load.calls for load in loads.report())) > len(unanswered):
            self._world.fail("placement", f"{new.worker} counts {counted} calls, and has {len(unanswered)}.")
        self._exchanges[loads] = [*unanswered, new]

    def generates(self, exchange: Exchange, visit: Visit) -> None:
        world = self._world
        before = self._homes.setdefault((exchange.prompt.rollout, name_of(source_of(exchange.prompt))), [])
        world.counts["placement.kept" if before else "placement.new"] += 1
        for earlier, home in before:
            if home != visit.home and not self._may_differ(earlier, exchange):
                world.fail("placement", f"{exchange} went to {visit.home}, and {earlier} to {home}.")
        before.append((exchange, visit.home))

    def _may_differ(self, earlier: Exchange, later: Exchange) -> bool:
        """A shard forgets a rollout that was deleted, or that a restore left nothing of.

        And a takeover can lose an arrival, until a reply has synced it.
        """
        world, rollout, since = self._world, later.prompt.rollout, min(earlier.sent_at, later.sent_at)
        history, shard = world.history, shard_of(rollout, world.shape.shards)
        return (
            world.counts["fault.disaster"] > 0
            or any(word.rollout == rollout and word.answered_at > since for word in history.deletions)
            or self._was_discarded(earlier)
            or any(since < each.at < earlier.written_at for each in history.takeovers if each.shard == shard)
        )

    def _was_discarded(self, exchange: Exchange) -> bool:
        """Whether a later restore went back to before the rollout's first reply."""
        history, rollout = self._world.history, exchange.prompt.rollout
        own = [each for each in history.exchanges if each.prompt.rollout == rollout]
        return any(
            not any(each.written_at < base.began_at and each.timeline == base.timeline for each in own)
            for timeline, base in history.bases.items()
            if timeline > exchange.timeline and exchange.call not in (base.rows or ())
        )
