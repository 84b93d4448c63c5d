"""Rewinds whose tries race with one another."""

import asyncio

from rollbook.core.commands import Rewind
from rollbook.core.shard import rewinding as rule
from rollbook.protocol.control.rewinding import rewind
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.sim.plants import Plant
from tests.sim.stage import perform


async def a_try_from_before_the_deletion_comes_after_the_answer(stage):
    requests, lives = stage.requests, {(await stage.call(stage.workers[0])).prompt.rollout: 1}
    epoch = (await requests.prepare("c", 0, 28, "refuse")).epoch
    await requests.commit("c", epoch)
    slow, quick = (Shards(stage.program(name).session) for name in stage.workers[:2])
    ask = slow.ask

    async def ask_late(shard, command, *more):
        await asyncio.sleep(isinstance(command, Rewind))
        return await ask(shard, command, *more)

    slow.ask = ask_late
    first = stage.start(stage.workers[0], rewind(slow, "c", epoch, "id", lives))
    await asyncio.sleep(0.3)
    await requests.delete_checkpoint(stage.world.history.pauses[epoch])
    repeat = await stage.start(stage.workers[1], rewind(quick, "c", epoch, "id", lives))
    assert not first.done()
    assert [each.state for each in (*repeat, *await first)] == ["no_checkpoint"] * 2, "It acted after all."


def test_a_rewind_that_was_told_no_checkpoint_never_acts(monkeypatch):
    monkeypatch.setattr(
        Janitor, "_release", lambda _: asyncio.sleep(0)
    )  # The shard has yet to drop its seal.
    script = a_try_from_before_the_deletion_comes_after_the_answer
    forgetful = Plant(rule._without_acting, "remember=not command.is_open", "remember=False")
    assert perform(script, 1) is None
    assert "acted after all" in perform(script, 1, forgetful).message
