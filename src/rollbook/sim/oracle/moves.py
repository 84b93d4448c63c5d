"""Checks on the moving of copies between hosts."""

from collections.abc import Mapping

from rollbook.core.cluster.placement import Placement, shard_of
from rollbook.core.cluster.run import Run
from rollbook.sim.disk import Drive
from rollbook.sim.history import NEVER
from rollbook.sim.oracle.freeing import may_be_freed
from rollbook.sim.oracle.racks import misplaced
from rollbook.sim.world import World

_LOOK_S = 0.5
"""Longer than the time between a leader's looks at its followers."""


class Moves:
    """Is shown each change to a placement, as the control store makes it."""

    def __init__(self, world: World, drives: Mapping[str, Drive]) -> None:
        self._world = world
        self._drives = drives
        self._began: dict[int, float] = {}
        self._wanted: list[set[str]] = []
        """The hosts that were not being drained, at each change of those."""
        self._grew: dict[int, int] = {}
        """Which of those held when each shard last got more voters."""

    def witness_run(self, run: Run) -> None:
        if [active := set(run.hosts).difference(run.draining)] != self._wanted[-1:]:
            self._wanted.append(active)

    def witness(self, shard: int, old: Placement, new: Placement) -> None:
        world = self._world
        if len(new.voters) > len(old.voters):
            self._grew[shard] = len(self._wanted) - 1
        asked = self._wanted[self._grew.get(shard, 0) :]  # A leader may act just after a change of mind.
        if new.quorum < old.quorum and set(new.voters) not in asked:
            world.fail("moves", f"Shard {shard} went down to one copy, and nobody asked for that.")
        if world.shape.weather == "calm" and len(new.voters) < min(len(old.voters), *map(len, asked)):
            world.fail("moves", f"Shard {shard} went down to {new.voters} with no fault.")
        if new.quorum != old.quorum:
            world.counts[f"shard.quorum_of_{new.quorum}"] += 1
            self._require_copies(shard, new, NEVER, new.quorum)
        if new.leaving and not old.leaving:
            self._began[shard] = world.now
            if len(self._began) > world.shape.moves_at_once:
                world.fail("moves", f"The shards {list(self._began)} are all moving.")
        elif old.leaving and not new.leaving:
            began = self._began.pop(shard)
            if old.learner in new.voters:
                world.counts["shard.voter_swapped"] += 1
                self._require_copies(shard, new, NEVER, 2)
                self._require_copies(shard, new, began - _LOOK_S, 3)

    def _require_copies(self, shard: int, placement: Placement, before: float, wanted: int) -> None:
        """Of the last reply that was sent before that time."""
        world = self._world
        sent = [
            each
            for each in world.history.exchanges
            if world.history.founded_at < each.written_at < before
            and not each.replay
            and not may_be_freed(world, each)
            and shard_of(each.prompt.rollout, world.shape.shards) == shard
        ]
        drives = [self._drives[host] for host in placement.voters]
        if not sent or any(drive.ever_faulty for drive in self._drives.values()):
            return
        last = max(sent, key=lambda each: each.written_at)
        holders = [drive.host for drive in drives if drive.synced(world.history.calls[last.call].row)]
        if len(holders) < wanted:
            world.fail("moves", f"Of the new voters {placement.voters}, only {holders} have {last}.")


def imbalance(run: Run, placements: Mapping[int, Placement]) -> str | None:
    """With every host running: what is not yet where it belongs."""
    active = [host for host in run.hosts if host not in run.draining]
    for shard, placement in placements.items():
        if placement.learner or not set(placement.voters) <= set(active):
            return f"shard {shard} is still on {placement.members}, and the active hosts are {active}"
    copies = [sum(host in placement.voters for placement in placements.values()) for host in active]
    if max(copies) > min(copies) + 1 and not run.racks:
        return f"the hosts {active} have {copies} copies"
    return misplaced(run, placements) or uneven_leads(run, placements)


def uneven_leads(run: Run, placements: Mapping[int, Placement]) -> str | None:
    active = [host for host in run.hosts if host not in run.draining]
    leads = {host: sum(host == placement.leader for placement in placements.values()) for host in active}
    for shard, placement in placements.items():
        if leads.get(placement.leader or "", 0) > 1 + min(leads.get(host, 0) for host in placement.voters):
            return f"shard {shard} could even out the leads {leads}"
    return None
