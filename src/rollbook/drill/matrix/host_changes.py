"""Hosts are added, drained and replaced under load. No call may fail, and the cluster must end up balanced.

The first host always stays, since the trainer has only the list of workers that it started with.
"""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Callable
from functools import partial

from rollbook.client import Hosts
from rollbook.drill.cluster import Host
from rollbook.drill.errors import DrillError
from rollbook.drill.faults import revive_host
from rollbook.drill.matrix import probes
from rollbook.drill.matrix.harms import Blow, kill_host
from rollbook.drill.trainer import Trainer


async def add_then_drain(trainer: Trainer, _: Host) -> Blow:
    old = _any_but_the_first(trainer)

    async def mend(trainer: Trainer) -> None:
        new = trainer.cluster.hosts[-1]
        await _balanced(trainer, f"adding {new.name}", lambda hosts: hosts.until_added(new.name))
        await trainer.fleet.route(trainer.cluster.workers)
        await _drain(old, trainer)
        await _retire(old, trainer)

    return Blow(_add, mend)


async def replace_host(trainer: Trainer, _: Host) -> Blow:
    old = _any_but_the_first(trainer)
    await _add_running(trainer)
    return Blow(partial(_drain, old), partial(_retire, old))


async def replace_dead(trainer: Trainer, _: Host) -> Blow:
    old = _any_but_the_first(trainer)
    death = await kill_host(trainer, old)

    async def mend(trainer: Trainer) -> None:
        await _add_running(trainer)
        await _drain(old, trainer)
        await _retire(old, trainer)

    return Blow(death.strike, mend, old.workers)


async def kill_in_move(trainer: Trainer, _: Host) -> Blow:
    """The victim is the host that a copy is leaving, the one that it is going to, or its shard's leader."""
    old = _any_but_the_first(trainer)
    await _add_running(trainer)
    await _drain(old, trainer)
    await trainer.fleet.route(trainer.cluster.workers)
    found = await probes.until_hosts(trainer, "a move", lambda hosts: None if hosts.moves else "none yet")
    move = trainer.rng.choice(found.moves)
    leader = (await trainer.book.status()).shards[move.shard].leader
    name = trainer.rng.choice([each for each in (move.source, move.target, leader) if each])
    victim = next(host for host in trainer.cluster.hosts if host.name == name)
    death = await kill_host(trainer, victim)

    async def strike(trainer: Trainer) -> None:
        await death.strike(trainer)
        trainer.say(f"Shard {move.shard} was moving from {move.source} to {move.target}, led by {leader}")

    async def mend(trainer: Trainer) -> None:
        if victim is not old:  # A draining host is never healthy, and need not return.
            await revive_host(trainer, victim)
        await _retire(old, trainer)

    return Blow(strike, mend, victim.workers)


def _any_but_the_first(trainer: Trainer) -> Host:
    return trainer.rng.choice(trainer.cluster.hosts[1:])


async def _add(trainer: Trainer) -> None:
    trainer.say(f"Added host {(await trainer.cluster.add_host()).name}")


async def _add_running(trainer: Trainer) -> None:
    await _add(trainer)
    await trainer.cluster.until_healthy(trainer.cluster.hosts[-1].workers)


async def _drain(host: Host, trainer: Trainer) -> None:
    trainer.say(f"Draining host {host.name}")
    await trainer.book.drain_host(host.name)


async def _retire(host: Host, trainer: Trainer) -> None:
    """Once it is drained, as an operator would: take it out of the agents' list, stop it and remove it."""
    cluster = trainer.cluster
    await _balanced(trainer, f"draining {host.name}", lambda hosts: hosts.until_drained(host.name))
    cluster.hosts.remove(host)
    await trainer.fleet.route(cluster.workers)
    await asyncio.sleep(0.5)
    if (found := (await trainer.book.hosts()).find(host.name)) and found.running:
        with contextlib.suppress(ProcessLookupError):
            os.kill(host.pid, signal.SIGTERM)
    await cluster.operate("remove", host.name)


async def _balanced(trainer: Trainer, what: str, left: Callable[[Hosts], str | None]) -> None:
    """The cluster's word that it is done, checked against where its keepers say that the copies are."""
    began = time.monotonic()
    hosts = (await probes.until_hosts(trainer, f"the end of {what}", left)).hosts
    trainer.say(f"Done {what} after {time.monotonic() - began:.1f} s more")
    active = [host.name for host in hosts if host.state == "active"]
    status = await probes.until_status(trainer, "leaders", lambda s: all(each.leader for each in s.shards))
    copies = [host for shard in status.shards for host in set(shard.copies)]
    leads = [shard.leader or "" for shard in status.shards]
    for kind, places, each in ("copies", copies, 3), ("leads", leads, 1):
        counts = [places.count(host) for host in active]
        if sum(counts) != each * len(status.shards) or max(counts) > min(counts) + 1:
            raise DrillError(f"After {what}, the hosts {active} have {counts} {kind}.")
    members = [host.name for host in hosts if host.etcd]
    if trainer.settings.control == "etcd" and (len(members) != 3 or not set(members) <= set(active)):
        raise DrillError(f"After {what}, etcd's members are on {members}.")
