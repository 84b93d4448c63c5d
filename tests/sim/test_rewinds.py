"""Rewinds whose tries race with one another."""

import asyncio
from functools import partial

import pytest

from rollbook.core.commands import Rewind
from rollbook.core.shard import arrivals
from rollbook.core.shard import rewinding as rule
from rollbook.protocol.control.rewinding import rewind
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.keepers.janitor import Janitor
from rollbook.sim import rewinds
from rollbook.sim.archives import Archives
from rollbook.sim.books import check_books
from rollbook.sim.oracle.evidence import Evidence
from rollbook.sim.plants import Plant
from tests.sim.stage import perform
from tests.sim.storage_steps import checkpoint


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
    one, other = (stage.program(name).process for name in stage.workers[:2])
    first = stage.start(stage.workers[0], rewind(one, slow, "c", epoch, "id", lives))
    await asyncio.sleep(0.3)
    await requests.delete_checkpoint(stage.world.history.pauses[epoch])
    repeat = await stage.start(stage.workers[1], rewind(other, quick, "c", epoch, "id", lives))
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


async def a_request_is_delayed_past_a_rewind(stage, *, on_its_way):
    """It waits in a frozen worker, or its worker has sent it on and it has yet to reach the shard."""
    world, requests, name = stage.world, stage.requests, stage.workers[0]
    await requests.read_checkpoint(before := await checkpoint(stage, "before"))
    worker, loop = stage.program(name), stage.cluster.lives[name].loop
    requests.ask = lambda _, obey: stage.start(stage.workers[1], obey(other, other.session))
    other, tell = stage.program(stage.workers[1]), worker.session.ledger.tell
    if on_its_way:
        worker.session.ledger.tell = lambda *command: loop.call_later(1, tell, *command)
    else:
        loop.freeze()
    late = stage.send(name)
    await asyncio.sleep(0.1)
    await rewinds.rewind(world, requests, before, {late.exchange.prompt.rollout: 1}, refuses=False)
    if not on_its_way:
        loop.thaw()
    await late.over
    del requests.ask
    assert (late.exchange.error, late.exchange.final) == ("life_ended", False), "It was served."
    await asyncio.sleep(1)
    await (retry := stage.send(name, late.exchange.prompt)).over
    assert retry.exchange.read


@pytest.mark.parametrize("on_its_way", [False, True])
def test_a_request_from_before_a_rewind_is_no_call_of_the_next_life(on_its_way):
    script = partial(a_request_is_delayed_past_a_rewind, on_its_way=on_its_way)
    trusting = Plant(arrivals.arrive, "request.serial < branch.rewound.serial", "False")
    assert perform(script, 1) is None
    assert "was served" in perform(script, 1, trusting).message


async def a_reply_is_discarded_and_brought_back(stage, *, quoted_in_between):
    """The second rewind takes a second to reach its shard."""
    world, requests = stage.world, stage.requests
    await requests.read_checkpoint(before := await checkpoint(stage, "before"))
    first = await stage.call(stage.workers[0])
    await requests.read_checkpoint(after := await checkpoint(stage, "after"))
    await rewinds.rewind(world, requests, before, {first.prompt.rollout: 1})
    ask = requests.ask

    async def ask_late(*arguments):
        await asyncio.sleep(1)
        return await ask(*arguments)

    requests.ask = ask_late
    second = world.spawn(rewinds.rewind(world, requests, after, {first.prompt.rollout: 2}))
    await asyncio.sleep(0.1 if quoted_in_between else 2)
    await (quote := stage.send(stage.workers[0], stage.fleet.next_prompt(first))).over
    assert quote.exchange.error == ("discarded_history" if quoted_in_between else None)
    assert [each.state for each in await second] == ["rewound"]
    quote.exchange.error = "discarded_history"


def test_the_oracle_allows_a_refusal_from_before_a_rewind_only_if_the_two_raced():
    raced = partial(a_reply_is_discarded_and_brought_back, quoted_in_between=True)
    later = partial(a_reply_is_discarded_and_brought_back, quoted_in_between=False)
    last_life_only = Plant(Evidence.lives_met, "life - 1)", "life - 1) + 1")
    assert perform(raced, 1) is None
    assert "wrongly told" in perform(raced, 1, last_life_only).message
    assert "wrongly told" in perform(later, 1).message


async def a_checkpoint_is_deleted_and_loaded_again(stage, *, restored):
    world, requests = stage.world, stage.requests
    first = await stage.call(stage.workers[0])
    await asyncio.sleep(0.3)
    pause = await checkpoint(stage, "c")
    await (archives := Archives(world, stage.cluster, requests, stage.fleet)).save(pause)
    if restored:
        await requests.restore("c")
    other = await stage.call(stage.workers[0])
    await asyncio.sleep(0.3)
    await archives.load(pause)
    lives = {each.prompt.rollout: 1 for each in (first, other)}
    outcomes = await rewinds.rewind(world, requests, pause, lives)
    assert [each.state for each in outcomes] == ["rewound", "restarted"], outcomes
    await archives._delete(pause)  # The new life must outlast the load that it was copied from.
    await asyncio.sleep(3)
    assert [row.id for row in await requests.calls(None)] == [first.call]
    await requests.read_checkpoint(later := await checkpoint(stage, "d"))
    assert [*later.rows] == [first.call]
    check_books(world, stage.cluster)


@pytest.mark.parametrize("restored", [False, True])
def test_a_rewind_goes_back_to_a_checkpoint_that_was_loaded_again(restored):
    script = partial(a_checkpoint_is_deleted_and_loaded_again, restored=restored)
    for seed in range(1, 5):
        assert perform(script, seed, churns=bool(seed % 2), habits=("archives",), archive_s=0.05) is None
