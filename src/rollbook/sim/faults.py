"""Faults. Each starts at a random time or lies in wait for a step of the protocol, and later ends."""

import asyncio
import errno
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import product

from rollbook.core.call import Incarnation
from rollbook.core.cluster import run as barrier
from rollbook.core.cluster.placement import host_of
from rollbook.core.errors import ApiError
from rollbook.protocol import timing
from rollbook.protocol.control import hosts
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.workers.worker import Worker
from rollbook.sim.cluster import Cluster
from rollbook.sim.connection import Connection
from rollbook.sim.damage import Vandal
from rollbook.sim.history import NEVER
from rollbook.sim.network import Bottleneck, Firewall, Link
from rollbook.sim.shape import BAD_HOST_FAULTS
from rollbook.sim.uplink import Uplink
from rollbook.sim.world import World

Undo = Callable[[], object]

_MOMENTS = (
    *("admitted", "ready", "released", "written", "settled", "disk write", "disk truncate", "control write"),
    *("Arrive", "Record", "Settle", "Seal", "Declare", "Poll", "Survey", "Follow", "Fetch", "Append"),
    *("Record answered", "Record answered", "Poll answered", "Seal answered", "Survey answered"),
    *("Append answered", "ListDoubts answered", "FindSeal answered", "term won", "voters changed"),
    *("new segment", "index write", "disk trim", "Delete", "Delete answered", "Peek"),
)
_DURATIONS_S = ((0.02, 0.4), (0.4, 2.5), (0.4, 2.5), (3, 9))


def _each(undos: Sequence[Undo]) -> Undo:
    return lambda: [undo() for undo in undos]


async def _fence(lost: Incarnation, witness: Worker) -> None:
    with suppress(ControlUnavailable):
        await witness.process.view.update(lambda run, _: barrier.evict(run, lost, "went silent"))


class Faults:
    """Each public method but `run` and `heal` is a fault, aimed at one process. It returns how to end it."""

    def __init__(self, world: World, cluster: Cluster) -> None:
        self._world = world
        self._cluster = cluster
        self._network = cluster.network
        self._store = cluster.store
        self.vandal = Vandal(world, cluster)
        self._active: dict[Undo, str] = {}
        self._healed = False

    async def run(self) -> None:
        world, shape = self._world, self._world.shape
        if shape.weather == "disaster":
            world.scheduler.after(
                world.random.uniform(0.2, 0.9) * shape.duration_s, self._strike, "disaster", ""
            )
        while shape.faults:
            await asyncio.sleep(world.about(shape.fault_gap_s))
            self.vandal.look_around()
            kind = world.random.choice(shape.faults)
            if world.chance(0.5):
                world.traps[world.random.choice(_MOMENTS)] = partial(self._ambush, kind)
            else:
                self._strike(kind, world.random.choice(self._cluster.processes))

    def heal(self) -> None:
        self._healed = True
        self._world.traps.clear()
        self._world.note("fault", "everything heals")
        for undo in list(self._active):
            self._end(undo)
        for name in self._cluster.processes:
            self._cluster.start(name)

    def _ambush(self, kind: str, name: str) -> None:
        if life := self._cluster.lives.get(name):
            self._world.counts["fault.aimed"] += 1
            life.loop.interrupt(self._world.random.choice((1, 1, 2, 3, 5)), partial(self._strike, kind, name))

    def _strike(self, kind: str, name: str) -> None:
        world = self._world
        if self._healed:
            return
        what = f"{kind} {name}"
        world.note("fault", "%s", what)
        if undo := getattr(self, kind)(name):
            world.counts[f"fault.{kind}"] += 1
            self._active[undo] = what
            seconds = world.random.uniform(*world.random.choice(_DURATIONS_S))
            seconds += 4 * (kind in BAD_HOST_FAULTS)  # A verdict takes a while.
            long = world.shape.duration_s > 30 and world.chance(0.1)
            world.scheduler.after(world.random.uniform(10, 45) if long else seconds, self._end, undo)

    def _end(self, undo: Undo) -> None:
        if what := self._active.pop(undo, None):
            self._world.note("fault", "end of %s", what)
            undo()

    # Processes

    def crash(self, *names: str) -> Undo:
        for name in names:
            self._cluster.kill(name)
        return _each([partial(self._cluster.start, name) for name in names])

    def freeze(self, *names: str) -> Undo:
        loops = [self._cluster.lives[name].loop for name in names if name in self._cluster.lives]
        for loop in loops:
            loop.freeze()
        return _each([loop.thaw for loop in loops])

    def coma(self, _: str) -> Undo:
        """The next worker to be given permission to send freezes before it hears so, and wakes up fenced."""
        self._world.traps["Record answered"] = lambda name: self._fall(name, 2, 10)
        return lambda: None

    def straggler(self, _: str) -> Undo:
        """Like `coma`, but it is fenced at once, as by a suspicion whose write was delayed.

        Its clients ask again elsewhere, and it wakes as soon as a checkpoint is prepared.
        """
        world, cluster = self._world, self._cluster

        def fall(name: str) -> None:
            if name not in self._store.run.roster or name not in cluster.lives:
                return
            lost, wake = Incarnation(name, self._store.run.roster[name]), self._fall(name, 0.2, 4)
            world.traps["prepared"] = lambda _: world.scheduler.after(world.about(0.02), self._end, wake)
            cluster.run_on(cluster.pick_worker(), partial(_fence, lost))
            for each in cluster.lives[name].on_death:
                if isinstance(each, Connection) and each.exchange.written_at == NEVER:
                    each.leave("hidden")

        world.traps["Record answered"] = fall
        return lambda: None

    def _fall(self, name: str, shortest_s: float, longest_s: float) -> Undo:
        world, wake = self._world, self.freeze(name)
        self._active[wake] = f"coma {name}"
        world.note("fault", "%s freezes", name)
        world.scheduler.after(world.random.uniform(shortest_s, longest_s), self._end, wake)
        return wake

    def stop(self, name: str) -> Undo | None:
        """A graceful restart."""
        patience = self._world.random.choice((0, 0, 0.5, 3))

        async def restart(worker: Worker) -> None:
            await worker.drain(patience)
            self._world.scheduler.after(0.1, self.crash(name))

        return (lambda: None) if self._cluster.run_on(name, restart) else None

    def host_crash(self, name: str) -> Undo:
        return self.crash(*self._cluster.on(host_of(name)))

    def host_freeze(self, name: str) -> Undo:
        return self.freeze(*self._cluster.on(host_of(name)))

    def host_off(self, name: str) -> Undo:
        self._network.dark.add(host_of(name))
        return _each([partial(self._network.dark.discard, host_of(name)), self.host_crash(name)])

    def power_cut(self, _: str) -> Undo:
        for host in self._cluster.hosts:
            undo = self.host_off(host)
            self._active[undo] = f"power_cut {host}"
            self._world.scheduler.after(self._world.random.uniform(0.05, 1.5), self._end, undo)
        return lambda: None

    # Racks

    def _in_rack(self, name: str) -> list[str]:
        return [each for host in self._cluster.rack_with(host_of(name)) for each in self._cluster.on(host)]

    def rack_off(self, name: str) -> Undo:
        return _each([self.host_off(host) for host in self._cluster.rack_with(host_of(name))])

    def rack_freeze(self, name: str) -> Undo:
        return self.freeze(*self._in_rack(name))

    def rack_cut(self, name: str) -> Undo:
        """Its hosts still reach one another, and clients."""
        inside = self._in_rack(name)
        links = list(product(inside, [other for other in self._cluster.processes if other not in inside]))
        return self._perhaps_with_control(inside, self._cut(links + [(b, a) for a, b in links]))

    def rack_wiped(self, name: str) -> Undo | None:
        rack = self._cluster.rack_with(host_of(name))
        if not self._world.racks_apart or not self.vandal.may_damage(*rack):
            return None
        undo = self.rack_off(name)
        for host in rack:
            self.vandal.empty(host)
        return undo

    # Bad hosts

    def _pulse(self, begin: Callable[[], Undo], bad_s: float, good_s: float) -> Undo:
        """The fault comes and goes until it is ended."""
        scheduler = self._world.scheduler
        undo: Undo | None = None
        over = False

        def turn() -> None:
            nonlocal undo
            ending, undo = undo, None if undo or over else begin()
            if ending:
                ending()
            if not over:
                scheduler.after(bad_s if undo else good_s, turn)

        def end() -> None:
            nonlocal over
            over = True
            turn()

        turn()
        return end

    def flap(self, name: str, bad_s: float = 0, good_s: float = 0, how: str = "") -> Undo:
        random = self._world.random
        fault = getattr(self, how or random.choice(("host_freeze", "isolate", "host_crash", "freeze")))
        bad_s, good_s = (
            bad_s or random.uniform(1.2, 1.8) * timing.WORKER_SILENCE,
            good_s or random.uniform(0.5, 2),
        )
        return self._pulse(partial(fault, name), bad_s, good_s)

    def slow_host(self, name: str, stopped_s: float = 0) -> Undo:
        """It runs for a moment now and then, as under a CPU quota."""
        stopped_s = stopped_s or self._world.random.choice((0.09, 0.3, 0.6, 0.95))
        return self._pulse(partial(self.host_freeze, name), stopped_s, min(0.05, stopped_s / 6))

    def short_cpu(self, name: str, step_s: float = 0) -> Undo | None:
        if not (life := self._cluster.lives.get(name)):
            return None
        life.loop.step_s = step_s or self._world.random.choice((0.0003, 0.001, 0.003))
        return partial(setattr, life.loop, "step_s", 0)

    def narrow_link(self, name: str, bytes_per_s: float = 0) -> Undo:
        rate, uplinks = bytes_per_s or self._world.random.choice((1e4, 3e4, 1e5)), self._network.uplinks
        uplinks[host_of(name)] = Uplink(self._world.scheduler, rate)
        return partial(uplinks.pop, host_of(name), None)

    def slow_link(self, name: str, delay_s: float = 0) -> Undo:
        slow = self._network.slow_hosts
        slow[host_of(name)] = delay_s or self._world.random.choice((0.06, 0.15, 0.3))
        return partial(slow.pop, host_of(name), None)

    def quarantine(self, name: str) -> Undo:
        """An operator's, at any moment. Once it is over, the operator undoes it whenever it shows."""
        world, cluster, host = self._world, self._cluster, host_of(name)

        async def change(verb: Callable[[View], Awaitable[None]], worker: Worker) -> None:
            with suppress(ApiError, ControlUnavailable):
                await verb(worker.process.view)

        confine = partial(hosts.quarantine_host, host=host, at=0)
        cluster.run_on(cluster.pick_worker(), partial(change, confine))

        def release() -> None:
            if host in self._store.run.quarantined:
                cluster.run_on(cluster.pick_worker(), partial(change, partial(hosts.release_host, host=host)))
            world.scheduler.after(0.3, release)

        return release

    # The network

    def _cut(self, links: list[tuple[str, str]]) -> Undo:
        self._network.cuts.update(links)
        return lambda: self._network.cuts.subtract(links)

    def _links(self, name: str) -> list[tuple[str, str]]:
        """From the host of `name`, perhaps with a second one, to all the others or some."""
        world, cluster = self._world, self._cluster
        near = [host_of(name)] + ([world.random.choice(cluster.hosts)] if world.chance(0.25) else [])
        far = [host for host in cluster.hosts if host not in near]
        far = world.random.sample(far, 1) if far and world.chance(0.3) else far
        return [link for a, b in product(near, far) for link in product(cluster.on(a), cluster.on(b))]

    def isolate(self, name: str) -> Undo:
        """A process, or its whole host, reaches nothing but clients."""
        inside = self._cluster.on(host_of(name)) if self._world.chance(0.6) else [name]
        links = list(product(inside, [other for other in self._cluster.processes if other not in inside]))
        return _each([self._cut(links + [(b, a) for a, b in links]), self._cut_from_control(inside)])

    def partition(self, name: str) -> Undo:
        links = self._links(name)
        return self._cut(links + [(b, a) for a, b in links])

    def one_way(self, name: str) -> Undo:
        links = self._links(name)
        return self._cut(links if self._world.chance(0.5) else [(b, a) for a, b in links])

    def _inward(self, inside: list[str]) -> frozenset[Link]:
        """To these processes of one host, from all the other hosts."""
        outside = [name for name in self._cluster.processes if host_of(name) != host_of(inside[0])]
        return frozenset(product(outside, inside))

    def _outward(self, inside: list[str]) -> frozenset[Link]:
        return frozenset((b, a) for a, b in self._inward(inside))

    def _firewall(self, links: frozenset[Link]) -> Undo:
        world = self._world
        firewall = Firewall(links, "new" if world.chance(0.4) else "all", rejects=world.chance(0.3))
        world.note("fault", "it stops %s connections, rejecting: %s", firewall.stops, firewall.rejects)
        self._network.firewalls.append(firewall)
        return partial(self._network.firewalls.remove, firewall)

    def _bottleneck(self, links: frozenset[Link]) -> Undo:
        """The simulator's rows are short, so a packet is sometimes large at a few hundred bytes."""
        bottleneck = Bottleneck(links, self._world.random.choice((150, 400, 1400)))
        self._world.note("fault", "it drops what is over %d bytes", bottleneck.most_bytes)
        self._network.bottlenecks.append(bottleneck)
        return partial(self._network.bottlenecks.remove, bottleneck)

    def _perhaps_with_control(self, inside: list[str], undo: Undo) -> Undo:
        return _each([undo, self._cut_from_control(inside)]) if self._world.chance(0.5) else undo

    def undialable(self, name: str) -> Undo:
        """Its host can dial the others, and they cannot dial it."""
        return self._firewall(self._inward(self._cluster.on(host_of(name))))

    def cannot_dial(self, name: str) -> Undo:
        inside = self._cluster.on(host_of(name))
        return self._perhaps_with_control(inside, self._firewall(self._outward(inside)))

    def blocked_port(self, name: str) -> Undo:
        """The other hosts cannot dial this one port, and sometimes nor can its own."""
        behind = self._network.sharing_port(name)
        local = product(self._cluster.on(host_of(name)) if self._world.chance(0.3) else (), behind)
        return self._firewall(self._inward(behind).union(local))

    def large_in(self, name: str) -> Undo:
        inside = self._cluster.on(host_of(name))
        return self._perhaps_with_control(inside, self._bottleneck(self._inward(inside)))

    def large_out(self, name: str) -> Undo:
        inside = self._cluster.on(host_of(name))
        return self._perhaps_with_control(inside, self._bottleneck(self._outward(inside)))

    def _set(self, target: object, setting: str, *choices: float) -> Undo:
        setattr(target, setting, self._world.random.choice(choices))
        return lambda: setattr(target, setting, 0)

    def lossy(self, _: str) -> Undo:
        return self._set(self._network, "loss", 0.02, 0.1, 0.4)

    def delays(self, _: str) -> Undo:
        """Messages are also repeated, and so reordered."""
        return self._set(self._network, "delays", 0.05, 0.2, 0.6)

    # The control store

    def _cut_from_control(self, names: list[str]) -> Undo:
        self._store.cut_off.update(names)
        return lambda: self._store.cut_off.subtract(names)

    def control_down(self, _: str) -> Undo:
        return self._cut_from_control(self._cluster.processes)

    def control_cut(self, name: str) -> Undo:
        return self._cut_from_control(self._cluster.on(host_of(name)) if self._world.chance(0.6) else [name])

    def control_slow(self, _: str) -> Undo:
        return self._set(self._store, "slowness_s", 0.02, 0.15, 0.7)

    def control_flaky(self, _: str) -> Undo:
        return self._set(self._store, "flakiness", 0.1, 0.3, 0.6)

    # Disks

    def slow_disk(self, name: str) -> Undo:
        return self._set(self._cluster.drives[host_of(name)], "slowness_s", 0.1, 0.5, 2)

    def _break_disk(self, name: str, code: int) -> Undo:
        drive = self._cluster.drives[host_of(name)]
        drive.ever_faulty = True
        return self._set(drive, "error", code)

    def full_disk(self, name: str) -> Undo:
        return self._break_disk(name, errno.ENOSPC)

    def failing_sync(self, name: str) -> Undo:
        return self._break_disk(name, errno.EIO)

    def _damage(self, name: str, spoil: Callable[[str], None], *, restart: bool = True) -> Undo | None:
        host = host_of(name)
        if not self.vandal.may_damage(host):
            self._world.note("fault", "not now: another disk is bad")
            return None
        if not restart:
            spoil(host)
            return lambda: None
        undo = (
            self.power_cut(name) if self._world.chance(0.2) else self.crash(*self._cluster.keepers_on(host))
        )
        spoil(host)
        return undo

    def empty_disk(self, name: str) -> Undo | None:
        return self._damage(name, self.vandal.empty)

    def old_disk(self, name: str) -> Undo | None:
        return self._damage(name, self.vandal.age)

    def flipped_bit(self, name: str) -> Undo | None:
        return self._damage(name, self.vandal.flip, restart=self._world.chance(0.6))

    def lost_segment(self, name: str) -> Undo | None:
        return self._damage(name, self.vandal.lose_segment)

    def lost_index(self, name: str, *, old: bool = False) -> Undo:
        undo = self.crash(*self._cluster.keepers_on(host_of(name)))
        self.vandal.replace_index(host_of(name), old=old)
        return undo

    def old_index(self, name: str) -> Undo:
        return self.lost_index(name, old=True)

    def disaster(self, _: str) -> Undo | None:
        victims = self.vandal.disaster_victims()
        undo = self.crash(*(name for host in victims for name in self._cluster.keepers_on(host)))
        for host in victims:
            self.vandal.wreck(host)
        return undo if victims else None
