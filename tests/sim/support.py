"""What the tests of this folder share."""

import asyncio

from rollbook.core.cluster.placement import keeper_name
from rollbook.protocol.control.recovery import find_stall, recover
from rollbook.protocol.control.verification import Verification
from tests.sim.stage import KnownBug, perform


def generating_until(stage, worker, condition, prompt=None):
    connection = stage.send(worker, prompt)
    generate = connection.generate

    async def slowly(*args):
        draft = await generate(*args)
        await stage.until(condition)
        connection._note_reply()
        return draft

    connection.generate = slowly
    return connection


def play(script, check, **shape):
    for seed in range(1, 4):
        failure = perform(script, seed, pause_limit_s=28, clock_skew=0, **shape)
        if failure and failure.check == check:
            raise KnownBug(failure.message)
        assert failure is None


SEEDS = range(1, 6)
SEEDS_WITHOUT_FIX = range(1, 41)  # Some symptoms also need one message to overtake another.


async def recover_from(stage, survivor, kept=()):
    """The disks come back empty, but for the survivor's and those that are `kept`."""
    cluster, worker = stage.cluster, stage.workers[0]
    cluster.confirmed.clear()  # Recovery gives up confirmed entries.
    for host in cluster.hosts:
        if host == survivor or host in kept:
            cluster.drives[host].files[0].confirmed = 0
        else:
            stage.faults.vandal.empty(host)
        cluster.start(keeper_name(host))
    await asyncio.sleep(2)
    process = stage.program(worker).process
    stall = await stage.start(worker, find_stall(process, 0))
    assert stall, "The shard did not stall."
    assert stall.survivor == survivor, f"It chose {stall.survivor}."
    assert await stage.start(worker, recover(process, stall))
    await stage.health()


def verify(stage, bytes_per_s=1e9, at=0):
    async def findings(verification):
        found = [each async for step in verification.run() for each in step.findings]
        return [(each.host, each.kind, each.outcome, each.checkpoints) for each in found]

    worker = stage.workers[at]
    return stage.start(worker, findings(Verification(stage.program(worker).process, bytes_per_s)))
