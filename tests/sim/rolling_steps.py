"""Steps and stories about rolling checkpoints."""

import asyncio
from unittest.mock import patch

from rollbook.core.call import Incarnation
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.run import evict
from rollbook.protocol import timing
from rollbook.protocol.keepers.holds import Waiters
from rollbook.sim.history import NEVER, Start
from rollbook.sim.rolls import RollRequests


async def opened(stage, on_doubt="refuse", limit_s=600, name="roll"):
    roll = RollRequests(stage.world, stage.cluster, stage.requests, name, on_doubt)
    await roll.open(limit_s)
    return roll


async def state_of_hold(roll, rollout):
    [outcome] = await roll.hold([rollout])
    return outcome.state


async def committed(stage, roll, without=()):
    checkpoint = await roll.commit(list(without))
    assert checkpoint.state == "committed", checkpoint.detail
    await stage.requests.read_checkpoint(roll.seen)
    return {id: "held" if row.held else "delivered" for id, row in roll.seen.rows.items()}


async def with_a_held_reply(stage, worker, **options):
    """Opens a roll, and holds a rollout while its call generates. Returns the roll and the connection."""
    connection, may_answer = stage.send(worker), []
    generate = connection.generate

    async def generate_until_held(*args):
        draft = await generate(*args)
        await stage.until(lambda: may_answer)
        connection._note_reply()
        return draft

    connection.generate = generate_until_held
    await stage.until(lambda: connection.exchange.call)
    roll = await opened(stage, **options)
    may_answer.append(await state_of_hold(roll, connection.exchange.prompt.rollout))
    await stage.until(lambda: stage.program(worker).session.gate.withheld)
    return roll, connection


def bystander(stage):
    return next(worker for worker in stage.workers if host_of(worker) != stage.leader)


async def lose(stage, worker):
    """It freezes, and is fenced at once. Returns how to wake it."""
    thaw, lost = stage.faults.freeze(worker), Incarnation(worker, stage.cluster.store.run.roster[worker])
    witness = next(each for each in stage.workers if each != worker)
    stage.cluster.pick_worker = lambda: witness
    view = stage.program(witness).process.view
    await stage.start(witness, view.update(lambda run, _: evict(run, lost, "went silent")))
    return thaw


async def a_commit_follows_a_release_whose_wake_up_is_lost(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    with patch.object(Waiters, "_wake", lambda *_, **__: None):
        await roll.release({connection.exchange.prompt.rollout: True})
        await committed(stage, roll)
    await connection.over
    await asyncio.sleep(1)


async def a_snapshot_takes_40_s(stage):
    roll, connection = await with_a_held_reply(stage, stage.workers[0])
    rollout, exchange = connection.exchange.prompt.rollout, connection.exchange
    await asyncio.sleep(40)
    cut = await roll.release({rollout: True})
    await connection.over
    assert (cut, round(exchange.written_at - exchange.generated_at)) == ([], 28)
    await roll.hold([rollout])
    await roll.release({rollout: True})
    assert await committed(stage, roll) == {exchange.call: "delivered"}


async def a_reply_is_quoted_in_a_hold_whose_snapshot_fails(stage):
    first = await stage.call(stage.workers[0])
    rollout, roll = first.prompt.rollout, await opened(stage)
    await roll.hold([rollout])
    quoting = stage.send(stage.workers[0], stage.fleet.next_prompt(first))
    await stage.until(lambda: quoting.exchange.withheld)
    quoting.leave("close")
    await asyncio.sleep(1)
    await roll.release({rollout: False})
    await roll.hold([rollout])
    await roll.release({rollout: True})
    assert await committed(stage, roll) == {first.call: "delivered"}


async def a_lost_workers_kernel_sends_into_a_hold(stage):
    connection = stage.send(stage.workers[0])
    connection.lost_s = 0.95 * timing.SEND_LEASE
    await stage.until(lambda: connection.exchange.written_at < NEVER)
    thaw = await lose(stage, stage.workers[0])
    roll, rollout = await opened(stage, "keep"), connection.exchange.prompt.rollout
    assert await state_of_hold(roll, rollout) == "held"
    await asyncio.sleep(4)
    await roll.release({rollout: True})
    thaw()
    assert await committed(stage, roll) == {}
    assert list(roll.seen.unconfirmed) == [connection.exchange.call]


async def a_rollout_in_without_is_never_idle(stage):
    """Its sends overlap, so that there is always one under way."""
    prompt = stage.fleet.first_prompt()

    async def keep_asking():
        while True:
            stage.send(stage.workers[0], stage.fleet.rerun(prompt)).lost_s = 1
            await asyncio.sleep(0.25)

    asking = stage.world.spawn(keep_asking())
    await asyncio.sleep(1)
    limit = stage.world.loop.call_later(30, stage.world.fail, "progress", "The roll does not commit.")
    await committed(stage, await opened(stage), [prompt.rollout])
    limit.cancel()
    asking.cancel()
    await asyncio.sleep(3)


async def an_id_that_a_restore_discarded_is_used_again_in_a_roll(stage):
    """It began in the restored checkpoint's pause, so the shard still has a number for it."""
    prepared = await stage.requests.prepare("c", 0, 28, "refuse")
    late = stage.send(stage.workers[0])
    await asyncio.sleep(0.5)
    await stage.requests.commit("c", prepared.epoch)
    await late.over
    await stage.requests.read_checkpoint(base := stage.world.history.pauses[prepared.epoch])
    timeline = await stage.requests.restore("c")
    stage.world.history.starts[timeline] = Start(base, stage.world.now)
    roll = await opened(stage)
    again = stage.fleet.send(late.exchange.prompt, timeline, stage.workers[0], marked=False, pinned=False)
    await again.over
    if await state_of_hold(roll, late.exchange.prompt.rollout) == "held":
        await roll.release({late.exchange.prompt.rollout: True})
    await committed(stage, roll)


async def a_roll_is_committed_before_its_snapshots(stage):
    first = await stage.call(stage.workers[0])
    rollout, roll = first.prompt.rollout, await opened(stage)
    if (await roll.commit([])).state == "committed":
        await stage.requests.read_checkpoint(roll.seen)
        return
    await roll.hold([rollout])
    await roll.release({rollout: True})
    assert await committed(stage, roll) == {first.call: "delivered"}
