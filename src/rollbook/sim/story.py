"""The course of one run: start, trouble, healing, a demand for progress, and the audit."""

import asyncio
from collections.abc import Awaitable

from rollbook.core.cluster.placement import host_of
from rollbook.sim.agents import Fleet
from rollbook.sim.archives import Archives
from rollbook.sim.books import Fold, check_books, check_rest, copies
from rollbook.sim.cluster import Cluster
from rollbook.sim.faults import Faults
from rollbook.sim.history import NEVER, Listing
from rollbook.sim.inspector import Inspector
from rollbook.sim.loop import Timer
from rollbook.sim.operator import Operator
from rollbook.sim.oracle import racks
from rollbook.sim.oracle.moves import imbalance, uneven_leads
from rollbook.sim.oracle.verdict import judge
from rollbook.sim.purge import Purge
from rollbook.sim.rack_loss import RackLoss
from rollbook.sim.readers import Readers
from rollbook.sim.requests import Requests
from rollbook.sim.trainer import Trainer
from rollbook.sim.world import World

_RECOVERY_S = 90.0
"""Room for a pause that a late request began, and for every timeout to run out in turn."""
_LONGEST_REST = 4
"""Times `quarantine_s`: how long in all a story waits for keepers that stay aside after their faults."""
_STALL_S = 8.0


class Story:
    def __init__(self, world: World) -> None:
        self._world = world
        self._cluster = Cluster(world)
        self._faults = Faults(world, self._cluster)
        self._fleet = Fleet(world, self._cluster)
        self._requests = Requests(world, self._cluster)
        self._archives = Archives(world, self._cluster, self._requests, self._fleet)
        self._inspector = Inspector(world, self._cluster, self._requests)
        self._trainer = Trainer(world, self._cluster, self._requests, self._fleet, self._archives)
        self._goal = ""
        self._deadline: Timer | None = None
        self._due_at = NEVER
        self._rest_left_s = _LONGEST_REST * world.shape.quarantine_s

    async def run(self) -> None:
        world, shape = self._world, self._world.shape
        for name in self._cluster.processes:
            world.scheduler.after(world.about(0.02), self._cluster.start, name)
        if shape.weather == "calm" or world.chance(0.9):
            self._set_deadline()
            await self._health()
            self._lift_deadline()

        trouble = world.spawn(self._faults.run())
        operating = world.spawn(Operator(world, self._cluster).run()) if shape.changes_hosts else trouble
        inspecting = world.spawn(self._inspector.run())
        self._trainer.start()
        await asyncio.sleep(shape.duration_s)
        trouble.cancel()
        operating.cancel()
        inspecting.cancel()
        check_books(world, self._cluster)
        world.habits.clear()
        self._faults.heal()

        world.loop.call_later(_STALL_S, self._accept_stall)
        self._set_deadline()
        self._goal = "the trainer is not answered"
        await self._trainer.stop()
        await self._health()
        if shape.changes_hosts or shape.racks:
            await Operator(world, self._cluster).name_racks()
            await self._balance()
        if shape.racks and shape.weather == "faulty":
            await self._lose_rack()
        if shape.loses_host:
            self._set_deadline()
            await self._lose_host()
        await self._progress()
        await self._audit()
        judge(world, count_known_bugs=True)
        check_books(world, self._cluster)
        self._lift_deadline()
        await check_rest(world, self._cluster)
        if shape.churns and shape.purges:
            world.loop.call_later(2 * _RECOVERY_S, self._give_up)
            self._goal = "a deletion is not answered"
            await Purge(world, self._cluster, self._requests, self._fleet).run()
            check_books(world, self._cluster)
        if shape.churns:
            for fold in (Fold(bytes(log)) for log in self._cluster.confirmed.values() if log):
                world.counts.update({"book.relocated": fold.relocations, "book.reburied": fold.reburials})
        world.scheduler.stopped = True

    def _set_deadline(self, paced_s: float = 0, spent_s: float = 0) -> None:
        """With tiny chunks, one lap of the scrub over a long log can outlast everything else."""
        seconds = max(_RECOVERY_S, _RECOVERY_S / 3 + max(paced_s, 2 * self._faults.vandal.scrub_s()))
        self._give_up_in(seconds - spent_s)

    def _give_up_in(self, seconds: float) -> None:
        self._lift_deadline()
        self._due_at = self._world.now + seconds
        self._deadline = self._world.loop.call_later(seconds, self._give_up)

    async def _timed_apart(self, reading: Awaitable[object]) -> None:
        """Reading back is no part of the recovery, whose clock stops meanwhile."""
        left_s = self._due_at - self._world.now
        self._give_up_in(max(left_s, _RECOVERY_S))
        await reading
        self._give_up_in(left_s)

    def _lift_deadline(self) -> None:
        if self._deadline:
            self._deadline.cancel()

    def _moving_s(self, shard: int) -> float:
        """The least time in which the operator's pace lets a copy of this shard move."""
        sizes = (log.end - log.first for _, number, log in copies(self._cluster) if number == shard)
        return max(sizes, default=0) / self._world.shape.move_bytes_per_s

    def _accept_stall(self) -> None:
        counts = self._world.counts
        if self._cluster.problem() and self._faults.vandal.excuses_stall():
            counts["stall.disaster" if counts["fault.disaster"] else "stall.bad_disk_and_empty_copy"] += 1
            self._world.history.stalled = True
            judge(self._world, count_known_bugs=True)
            self._world.scheduler.stopped = True

    def _give_up(self) -> None:
        if self._world.counts["fault.disaster"] and any(log.unmended for *_, log in copies(self._cluster)):
            self._accept_stall()  # Old damage shows only once it is read.
        self._world.fail("progress", f"With every fault healed, {self._goal}.")

    def _waits_for_a_resting_keepers_leads(self) -> bool:
        """A rest explains uneven leads, and no other lack of progress."""
        store = self._cluster.store
        return self._cluster.has_resting_keeper() and self._goal == uneven_leads(store.run, store.placements)

    async def _health(self) -> None:
        while problem := self._cluster.problem():
            self._goal = problem
            await asyncio.sleep(0.1)

    async def _balance(self) -> None:
        """Each move is allowed its time at the set pace once, so one that starts over gains nothing."""
        store, began_at = self._cluster.store, self._world.now
        moves: dict[tuple[int, str], float] = {}
        self._fleet.stop()
        self._set_deadline()
        while problem := self._cluster.problem() or imbalance(store.run, store.placements):
            self._goal = problem
            for shard, placement in store.placements.items():
                if placement.learner and (shard, placement.learner) not in moves:
                    moves[shard, placement.learner] = self._moving_s(shard)
                    self._set_deadline(sum(moves.values()), self._world.now - began_at)
            if self._rest_left_s > 0 and self._waits_for_a_resting_keepers_leads():  # The clock stops.
                self._rest_left_s, began_at = self._rest_left_s - 0.1, began_at + 0.1
                self._give_up_in(self._due_at + 0.1 - self._world.now)
            await asyncio.sleep(0.1)

    async def _lose_host(self) -> None:
        world = self._world
        await asyncio.sleep(_STALL_S / 2)  # What the faults delayed has yet to land.
        await self._health()
        host = world.random.choice(self._cluster.hosts)
        waited = False
        while not self._faults.vandal.may_damage(host):
            self._goal, waited = "a disk stays bad", True
            await asyncio.sleep(0.1)
            await self._health()
        if waited:  # Mending that disk was a recovery of its own, and the log grew meanwhile.
            self._set_deadline()
        world.note("fault", "%s is lost for good", host)
        world.counts["fault.host_lost"] += 1
        self._faults.host_off(host)
        self._fleet.stop()
        await self._health()

    async def _lose_rack(self) -> None:
        world, cluster = self._world, self._cluster
        await asyncio.sleep(_STALL_S)  # What the faults delayed has yet to land.
        await self._balance()
        self._goal = "a disk stays bad, or a checkpoint open"
        while not self._faults.vandal.may_damage() or cluster.store.run.attempt or cluster.problem():
            await asyncio.sleep(0.1)
        if racks.rack_count(cluster.store.run) >= 3:
            self._set_deadline()
            self._goal, world.racks_apart = "the loss of a rack is not got over", True
            lost = cluster.rack_with(world.random.choice(cluster.members))
            await RackLoss(world, cluster, self._faults, self._fleet).run(self._trainer, lost)
            await self._health()

    async def _progress(self) -> None:
        """Every worker serves a call, each continuing the last, and a checkpoint commits."""
        fleet, dark = self._fleet, self._cluster.network.dark
        fleet.stop()
        prompt = fleet.first_prompt()
        for worker in self._cluster.workers:
            marked = False
            while host_of(worker) not in dark and host_of(worker) in self._cluster.members:
                self._goal = f"{worker} serves no call"
                connection = fleet.send(prompt, fleet.timeline, worker, marked=marked, pinned=False)
                await connection.over
                if connection.exchange.read:
                    prompt = fleet.next_prompt(connection.exchange)
                    break
                if connection.exchange.error == "rollout_ended":
                    prompt = fleet.first_prompt()
                marked = True
                await asyncio.sleep(0.2)
        self._goal = "no checkpoint commits"
        while (checkpoint := await self._trainer.checkpoint()).state != "committed":
            self._goal = f"no checkpoint commits: {checkpoint.detail}"
            await asyncio.sleep(0.2)

    async def _audit(self) -> None:
        world, requests = self._world, self._requests
        self._goal = "a load does not end"
        await self._archives.audit()
        self._goal = "the ledger cannot be read"
        listed = {each.epoch for each in await requests.checkpoints() if each.state == "committed"}
        for epoch, pause in list(world.history.pauses.items()):
            if pause.committed and epoch not in listed and pause.deleted_at == NEVER:
                world.fail("immutable", f"{pause.name} was committed, and is no longer listed so.")
            elif pause.committed:
                await self._timed_apart(requests.read_checkpoint(pause))
                world.counts["checkpoint.held_rows"] += pause.committed.counts.held
                world.counts["checkpoint.carried_calls"] += pause.committed.counts.carried
        while not self._fleet.is_quiet:  # A request that has yet to reach its shard is in no listing.
            self._goal = "a request stays at its worker"
            await asyncio.sleep(0.1)
        while unsettled := [row for row in await requests.calls(None) if row.fate in ("open", "in_doubt")]:
            self._goal = "a call stays open or in doubt"
            await asyncio.sleep(0.3)
            await self._trainer.settle_doubts(dict.fromkeys(row.rollout for row in unsettled))
        world.history.final = Listing(requests.timeline, world.history.listings[-1].rows)
        harvests = len(world.history.harvests)
        while len(world.history.harvests) == harvests:  # A late deletion may cut a reading short.
            await self._timed_apart(requests.read_samples(None))
        if "follows" in world.shape.habits:
            await self._timed_apart(Readers(world, requests).catch_up())
        for row in world.history.final.rows:
            world.counts[f"row.{row.fate}"] += 1
            world.counts[f"parent.{row.parent.reason or row.parent.link}"] += 1
        while lagging := self._lagging_copy():
            self._goal = lagging
            await asyncio.sleep(0.1)
        self._goal = "verifying does not find every copy sound"
        while (
            "verifies" in world.shape.habits
            and not self._cluster.network.dark
            and await self._inspector.verify()
        ):
            await asyncio.sleep(0.1)

    def _lagging_copy(self) -> str | None:
        cluster = self._cluster
        for host, shard, log in copies(cluster):
            if log.behind:  # Its book could not be compared.
                return f"the copy of shard {shard} on {host} is still being folded"
        firsts = {(host, shard): log.first for host, shard, log in copies(cluster)}
        for shard, confirmed in cluster.confirmed.items():
            for host in cluster.store.placements[shard].voters:
                file, first = cluster.drives[host].files.get(shard), firsts.get((host, shard), 0)
                if host not in cluster.network.dark and not (
                    file and file.read(first, len(confirmed) - first) == confirmed[first:]
                ):
                    return f"the copy of shard {shard} on {host} differs from what was confirmed"
        return None
