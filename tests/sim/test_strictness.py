"""Wrong answers that lie close to what the oracle excuses. It must pass the right one and fail each."""

import asyncio

import pytest
from msgspec.structs import replace

from rollbook.core.request import Sender
from rollbook.core.shard import arrivals, senders
from rollbook.core.shard.inference import parents
from rollbook.sim import engine, starts
from rollbook.sim.history import Birth, Image
from rollbook.sim.models import settings_of
from rollbook.sim.plants import Plant
from rollbook.sim.rewinds import rewind
from rollbook.sim.sandbox import Agent, Sandbox
from tests.sim.stage import Scripts, perform
from tests.sim.storage_steps import checkpoint
from tests.sim.support import play

script = Scripts()
FIRST_KEY, SECOND_KEY = Sender(1, 1, "first"), Sender(1, 2, "second")


async def ask(stage, prompt, key=FIRST_KEY):
    connection = stage.send(stage.workers[0], prompt)
    connection.exchange.credential = key
    await connection.over
    await asyncio.sleep(0.1)
    return connection.exchange


async def save(stage, name):
    await checkpoint(stage, name)
    (base,) = (each for each in stage.world.history.pauses.values() if each.name == name)
    await stage.requests.read_checkpoint(base)
    return base


async def go_back(stage, base, rollout, life, used=()):
    await rewind(stage.world, stage.requests, base, {rollout: life}, refuses=False)
    stage.world.history.births[1, life + 1, rollout] = Birth(used, true_copy=True)


async def finish(stage, rollout):
    word = stage.requests.word("finish", rollout)
    word.one_agent = True
    await stage.requests.say(word)
    await asyncio.sleep(0.1)
    await stage.requests.read_samples(rollout)


async def a_second_key_calls(stage):
    rollout = (await ask(stage, stage.fleet.first_prompt())).prompt.rollout
    await go_back(stage, before := await save(stage, "before"), rollout, 1)
    await ask(stage, stage.fleet.first_prompt(rollout), SECOND_KEY)
    return rollout, before


@script(Plant(senders.refusal, "sender.made_for < branch.newest_key", "branch.life > 2"), "replaced")
async def a_key_of_a_discarded_life_replaces_no_other(stage):
    rollout, before = await a_second_key_calls(stage)
    await go_back(stage, before, rollout, 2)
    await ask(stage, stage.fleet.first_prompt(rollout))


@script(Plant(senders.refusal, "sender.made_for < branch.newest_key", "False"), "replaced")
async def a_key_stays_replaced_in_a_checkpoint(stage):
    rollout, _ = await a_second_key_calls(stage)
    await go_back(stage, await save(stage, "after"), rollout, 2)
    await ask(stage, stage.fleet.first_prompt(rollout))


@script(Plant(arrivals._keep_refused, "asked.with_parent(parent.id)", "asked"), "main_line")
async def a_request_past_its_budget_sends_a_reply_back(stage):
    names = (f"rs{number}" for number in range(100))
    rollout = next(each for each in names if settings_of(each).train and settings_of(each).max_calls == 1)
    task = stage.fleet.first_prompt(rollout)
    agent = Agent(stage.world, stage.cluster, Sandbox(Image(task, ()), 1, 1), task)
    starting = stage.world.spawn(starts.start(stage.world, stage.cluster, agent, 1), agent.loop)
    await stage.until(starting.done)
    refused = await ask(stage, stage.fleet.next_prompt(await ask(stage, task)))
    assert refused.error == "budget_spent"
    await finish(stage, rollout)


@script(
    Plant(parents._quoted, "candidates=ids)", "candidates=ids if len(ids) > 1 else ())"),
    "main_line",
)
async def a_memory_image_sends_back_a_reply_that_equals_a_discarded_one(stage):
    stage.world.habits.add("equal_replies")
    rollout = (await ask(stage, stage.fleet.first_prompt())).prompt.rollout
    base = await save(stage, "c")
    prompt = next(each for _ in range(100) if (each := stage.fleet.first_prompt(rollout)).digest[0] % 2)
    prompt = prompt._replace(digest=prompt.digest[:1] + b"\x01" + prompt.digest[2:])  # No tool call's id.
    await ask(stage, prompt)
    await go_back(stage, base, rollout, 1)
    await ask(stage, stage.fleet.next_prompt(await ask(stage, prompt)))
    await finish(stage, rollout)


@script.each()
@pytest.mark.parametrize("seed", [1, 2])
def test_only_the_right_answer_passes(function, undone, symptom, shape, seed):
    assert perform(function, seed, **shape) is None
    assert perform(function, seed, undone, **shape).check == symptom


@pytest.mark.parametrize("key", [SECOND_KEY, FIRST_KEY], ids=["new", "old"])
def test_an_echo_counts_though_a_discarded_call_with_another_prompt_said_the_same(key, monkeypatch):
    def generate(*arguments, real=engine.generate):
        made = real(*arguments)
        same = {} if made.exchange.prompt.quote else {"whole": (b"words",), "telling": True}
        return made._replace(history_digest=replace(made.history_digest, **same))

    async def say_it_again(stage):
        base = await save(stage, "c")
        rollout = (await ask(stage, stage.fleet.first_prompt())).prompt.rollout
        await go_back(stage, base, rollout, 1)
        whole = stage.fleet.next_prompt(await ask(stage, stage.fleet.first_prompt(rollout), key))
        await ask(stage, whole._replace(parent=None, quote=replace(whole.quote, chain=b"pruned")), key)
        await finish(stage, rollout)

    monkeypatch.setattr(engine, "generate", generate)
    play(say_it_again, "main_line")
