"""A snapshot drops a call's connection, and the retry gets the generation."""

import asyncio
from functools import partial

import openai
import pytest

from rollbook import Rollbook
from tests.cluster.http_roll import Roll
from tests.cluster.token_loop import Loop, either_route
from tests.operations.support import scrape, total
from tests.support.dialects import DIALECTS, Speaker, every_dialect, streamed_or_not
from tests.support.sandbox import running_sandbox
from tests.support.scene import RETRY
from tests.support.sdks import sdk_for
from tests.support.waiting import until


def dropped_in_a_pause(scene, agent, *, finished=False, **options):
    """Returns the checkpoint, which is still prepared, and the abandoned call."""
    before, checkpoint = set(agent.rows()), scene.checkpoint()
    exchange = agent.generating(**options)
    checkpoint.prepare().ok()
    if finished:
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
    [call] = set(agent.rows()) - before
    exchange.reset()
    agent.wait_for_fate(call, "abandoned")
    return checkpoint, call


def told(scene, call):
    explained = scene.cluster.get(f"/v1/calls/{call}").ok()
    return {each["what"]: each["text"] for each in explained["sightings"]}


def adoptions(scene, outcome):
    return total(scrape(scene.cluster), "rollbook_adoptions_total", outcome=outcome)


@pytest.mark.parametrize("finished", [False, True], ids=["generating", "finished"])
@pytest.mark.parametrize("headers", [RETRY, None], ids=["marked", "unmarked"])
def test_the_retry_is_a_new_call_of_the_next_epoch_with_the_same_tokens(scene, finished, headers):
    agent, (here, there, *_) = scene.agent(stub={"tool_calls": 1}), scene.cluster.workers
    first, adopted = agent.turn(), adoptions(scene, "adopted")
    scene.cluster.post("/v1/weights", version=f"old-{agent.rollout}").ok()
    checkpoint, old = dropped_in_a_pause(scene, agent, finished=finished, at=here)
    scene.cluster.post("/v1/weights", version=f"new-{agent.rollout}").ok()
    retry = agent.send(headers, at=there)
    agent.wait_for_fates("delivered", "abandoned", "open")
    epoch = checkpoint.commit().ok()["epoch"]
    agent.let_generate()
    new = agent.take(answer := retry.answer())
    assert agent.generated == 2
    agent.ack(last := agent.turn())

    rows = agent.rows("?include=reply,tokens")
    assert [rows[call]["fate"] for call in (old, new)] == ["abandoned", "delivered"]
    version = f"old-{agent.rollout}" if finished else None  # Nobody knows which weights finished it.
    assert (rows[new]["epoch"], rows[new]["weight_version"]) == (epoch + 1, version)
    made = scene.upstream.generations[answer.message["content"]]
    assert (rows[new]["prompt_token_ids"], rows[new]["token_ids"]) == (made.prompt_token_ids, made.token_ids)
    assert checkpoint.kinds() == {first: "delivered"}
    [sample] = Rollbook.from_dir(scene.cluster.dir).samples(agent.rollout)
    assert sample.calls == [first, new, last]
    listed = scene.cluster.get(f"/v1/rollouts?prefix={agent.rollout}").ok()["rollouts"][-1]
    assert listed["usage"]["completion_tokens"] == sample.loss_mask.sum()
    assert new in told(scene, old)["orphaned"] and old in told(scene, new)["adopted"]
    assert adoptions(scene, "adopted") == adopted + 1


def test_a_retry_may_come_after_the_pause_and_before_the_worker_sees_the_drop(scene):
    agents = [Speaker(scene, dialect, True, stub={"reasoning": True}) for dialect in DIALECTS]
    firsts = [agent.generating() for agent in agents]
    scene.checkpoint().take()
    retries = [agent.send(RETRY, stream=False) for agent in agents]
    for agent, first, retry in zip(agents, firsts, retries, strict=True):
        assert first.answer().error == (503, "call_replaced")
        agent.let_generate()
        retry.streamed = agent.streamed = False
        adopted = agent.take(retry.answer())
        assert agent.generated == 1
        assert agent.link(agent.turn()) == ("verified", adopted)


@either_route
def test_a_prompt_of_token_ids_adopts_too(scene, route):
    loop = Loop(scene, route)
    first = loop.take(loop.delivered())
    checkpoint, _ = dropped_in_a_pause(scene, loop, finished=True)
    checkpoint.commit().ok()
    adopted = loop.take(loop.delivered(RETRY))
    assert loop.generated == 2
    loop.ack(last := loop.take(loop.delivered()))
    [sample] = Rollbook.from_dir(scene.cluster.dir).samples(loop.rollout)
    assert (sample.calls, sample.token_ids.tolist()) == ([first, adopted, last], loop.ids[:-2])


@pytest.mark.parametrize("seen", ["in the hold", "after the cut", "after a lapse"])
def test_a_hold_leaves_an_orphan_and_a_roll_alone_does_not(scene, seen):
    held, free = agents = scene.agents(2)
    first, _ = [agent.turn() for agent in agents]
    dropped, left = [agent.generating() for agent in agents]
    roll = Roll(scene)
    roll.hold(held)
    left.reset()
    until(lambda: scene.upstream.cancelled[free.rollout], "the other generation to stop")
    if seen != "in the hold":
        roll.release(held, ok=seen == "after the cut")
    dropped.reset()
    held.wait_for_fates("delivered", "abandoned")
    retry = held.send(RETRY)
    held.wait_for_fates("delivered", "abandoned", "open")
    if seen != "after the cut":
        roll.hold(held)
        roll.release(held)
    held.let_generate()
    adopted = retry.answer().id
    assert held.generated == 2
    roll.commit(without=[free]).ok()
    assert adopted not in roll.kinds() and first in roll.kinds()


def test_a_held_reply_whose_client_is_silent_at_the_reopening_is_adopted(scene):
    agent, checkpoint = scene.agent(), scene.checkpoint()
    [held] = checkpoint.hold(agent)
    held.vanish()
    until(lambda: held.unanswered_probes() > 1, "the worker's probes to go unanswered")
    checkpoint.commit().ok()
    agent.delivered()
    assert sorted(agent.fates().values()) == ["abandoned", "delivered"]
    assert (agent.generated, checkpoint.kinds()) == (1, {})


def test_only_one_request_gets_the_tokens(scene):
    agent = scene.agent()
    checkpoint, _ = dropped_in_a_pause(scene, agent)
    checkpoint.commit().ok()
    repeats = [agent.send() for _ in range(3)]
    agent.let_generate()
    assert len({repeat.answer().message["content"] for repeat in repeats}) == agent.generated == 3


@pytest.mark.parametrize("word", ["abandon", "cancel", "restore"])
def test_the_trainers_word_stops_the_generation(scene, word):
    agent = scene.agent()
    checkpoint, _ = dropped_in_a_pause(scene, agent)
    checkpoint.commit().ok()
    assert not scene.upstream.cancelled[agent.rollout]
    (checkpoint.restore() if word == "restore" else agent.tell(word)).ok()
    until(lambda: scene.upstream.cancelled[agent.rollout], "the generation to stop")
    if word != "cancel":
        agent.let_generate()
        agent.delivered(RETRY)
        assert agent.generated == 2


def test_the_generation_stops_when_its_adopter_is_cancelled(scene):
    agent = scene.agent()
    checkpoint, _ = dropped_in_a_pause(scene, agent)
    checkpoint.commit().ok()
    retry = agent.send(RETRY)
    agent.wait_for_fates("abandoned", "open")
    agent.tell("cancel").ok()
    assert retry.answer().status == 410
    until(lambda: scene.upstream.cancelled[agent.rollout], "the generation to stop")


def test_an_orphan_counts_against_its_workers_room_until_it_goes(scene):
    agent, worker = scene.agent(), scene.cluster.workers[0]

    def buffered():
        return total([scene.cluster.get("/metrics", at=worker).body.decode()], "rollbook_buffered_bytes")

    agent.messages[0]["content"] = "long " * 20_000
    checkpoint, _ = dropped_in_a_pause(scene, agent, at=worker)
    assert buffered() > 100_000
    agent.tell("abandon").ok()
    until(lambda: not buffered(), "the room to be given back")
    checkpoint.abort().ok()


def test_the_retry_generates_afresh_if_the_generating_worker_dies(own_scene):
    scene, agent = own_scene, own_scene.agent()
    here, there, *_ = scene.cluster.workers
    checkpoint, _ = dropped_in_a_pause(scene, agent, at=here)
    checkpoint.commit().ok()
    retry = agent.send(RETRY, at=there)
    agent.wait_for_fates("abandoned", "open")
    scene.cluster.kill_worker(here)
    agent.let_generate()
    call = retry.answer().id
    assert agent.generated == 2
    assert "adopted" not in told(scene, call)
    assert adoptions(scene, "lost") == 1


@every_dialect
@streamed_or_not
async def test_an_sdk_with_its_default_retries_gets_through_two_snapshots(scene, dialect, streamed):
    agent, off_loop = scene.agent(), asyncio.to_thread
    requests, stalled = scene.upstream.requests[None], scene.upstream.stalled
    before = len(requests)
    async with (
        running_sandbox(scene.cluster.next_worker) as sandbox,
        sdk_for(dialect, f"{sandbox.url}/r/{agent.rollout}", scene.cluster.token) as sdk,
    ):
        stalled.add(None)  # These SDKs do not say whose request it is.
        try:
            asking = asyncio.create_task(sdk.ask(agent.messages, streamed))
            await off_loop(until, lambda: len(requests) > before, "the call to reach the model")
            for drops in 1, 2:
                checkpoint = scene.checkpoint()
                (await off_loop(checkpoint.prepare)).ok()
                sandbox.drop_connections()
                await off_loop(partial(agent.wait_for_fates, "open", *["abandoned"] * drops))
                (await off_loop(checkpoint.commit)).ok()
        finally:
            stalled.discard(None)
        call, *_ = await asking
    assert len(requests) == before + 1
    agent.wait_for_fate(call, "delivered")


@pytest.mark.xfail(
    strict=True,
    raises=openai.APIConnectionError,
    reason="Each dropped connection costs a retry, and no answer gives one back",
)
async def test_an_sdk_with_its_default_retries_gets_through_three_snapshots(scene):
    agent, off_loop, stalled = scene.agent(), asyncio.to_thread, scene.upstream.stalled
    async with (
        running_sandbox(scene.cluster.next_worker) as sandbox,
        sdk_for(DIALECTS[0], f"{sandbox.url}/r/{agent.rollout}", scene.cluster.token) as sdk,
    ):
        stalled.add(None)
        try:
            asking = asyncio.create_task(sdk.ask(agent.messages, False))
            for drops in range(3):
                await off_loop(partial(agent.wait_for_fates, "open", *["abandoned"] * drops))
                checkpoint = scene.checkpoint()
                (await off_loop(checkpoint.prepare)).ok()
                sandbox.drop_connections()
                (await off_loop(checkpoint.commit)).ok()
        finally:
            stalled.discard(None)
        await asking
