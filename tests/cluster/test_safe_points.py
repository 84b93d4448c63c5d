"""Holds with `when: "in_call"`, and a roll's `hold_limit_s`: through HTTP, Python and the commands."""

import asyncio
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from rollbook import AsyncRollbook
from tests.cluster.http_roll import Roll
from tests.cluster.support import begun, book  # noqa: F401
from tests.support.cluster import ROLLBOOK
from tests.support.http import Exchange, bearer
from tests.support.waiting import PATIENCE_S, until

pytestmark = pytest.mark.usefixtures("book")


@pytest.fixture
def later():
    with ThreadPoolExecutor() as pool:
        yield pool.submit


def test_an_instant_call_is_caught_and_what_it_quotes_is_proven_in_the_checkpoint(scene, book, later):  # noqa: F811
    # After an earlier test's restore, only the timeline shows the requests to be one agent's.
    prefix = f"/t/{book.status().timeline}"
    first = (agent := scene.agent()).turn(prefix=prefix)
    roll = Roll(scene)
    holding = later(roll.hold, agent, when="in_call", wait_s=20)
    until(lambda: roll.uncut()[agent.rollout], "replies to stop")
    assert not holding.done()
    exchange = agent.send(prefix=prefix)
    assert holding.result(PATIENCE_S) == ["held"]
    scene.cluster.wait_for_calls("held", 1)
    assert roll.release(agent) == ["cut"]
    second = exchange.answer().id
    assert roll.commit().ok()["progress"]["lapses"] == 0
    assert roll.kinds() == {first: "delivered", second: "held"}
    [sample] = (each for each in book.all_samples(checkpoint=roll.name) if each.rollout == agent.rollout)
    assert [span.call for span in sample.spans if span.trained] == [first]
    roll.restore().ok()
    assert agent.turn() == second


def test_each_state_of_a_batch(scene):
    working, calling, reading, ended = agents = begun(scene, 4)
    roll = Roll(scene)
    assert roll.hold(working) == ["held"]
    exchange, _ = calling.generating(), reading.being_sent()
    ended.tell("cancel").ok()
    assert roll.hold(*agents, when="in_call", wait_s=0.2) == ["working", "held", "working", "ended"]
    assert roll.uncut() == {working.rollout: False, calling.rollout: True, reading.rollout: False}
    assert roll.release(working) == ["lapsed"]
    working.turn()

    tokens = dict(roll.tokens)
    exchange.close()
    scene.cluster.wait_for_calls("generating", 0)
    assert roll.hold(calling, when="in_call", wait_s=0) == roll.hold(calling) == ["held"]
    assert roll.tokens == tokens and roll.release(calling) == ["cut"]


def test_a_call_whose_connection_was_dropped_in_silence_is_no_safe_point(scene):
    [agent] = begun(scene, 1)
    roll = Roll(scene)
    agent.generating().vanish()
    states = roll.hold(agent, when="in_call", wait_s=0.2)
    roll.abort()
    assert states == ["working"]


def test_a_trainer_that_stops_waiting_leaves_no_hold(scene):
    [agent], roll = begun(scene, 1), Roll(scene)
    body = {"rollouts": [agent.rollout], "when": "in_call", "wait_s": 20, "epoch": roll.opened["epoch"]}
    asking = Exchange(
        "POST", f"{scene.cluster.next_worker()}{roll.path}/hold", body, bearer(scene.cluster.token)
    )
    until(lambda: roll.uncut()[agent.rollout], "replies to stop")
    asking.close()
    began = time.monotonic()
    until(lambda: not roll.uncut()[agent.rollout], "replies to go on")
    assert time.monotonic() - began < body["wait_s"] / 2


def test_bad_input_is_named_and_changes_nothing(scene):
    [agent], path = begun(scene, 1), scene.checkpoint().path
    for body in {"hold_limit_s": 0}, {"hold_limit_s": 601}, {"hold_limit_s": 901, "limit_s": 2000}:
        answer = scene.cluster.post(f"{path}/open", **body)
        assert answer.status == 400 and "hold_limit_s" in answer.json["error"]["message"]
    roll = Roll(scene, limit_s=900, hold_limit_s=900)
    for body in {"when": "soon"}, {"wait_s": 1}, *({"when": "in_call", "wait_s": s} for s in (-1, 21)):
        answer = roll.post("hold", rollouts=[agent.rollout], **body)
        assert answer.status == 400 and [*body][-1] in answer.json["error"]["message"]
    assert roll.uncut() == {agent.rollout: False}


async def test_each_asks_again_and_goes_without_an_agent_that_never_calls(scene, monkeypatch):
    monkeypatch.setattr("rollbook.client.rolling.LONGEST_ASK_S", 0.1)
    (calls, never, idle), opened = begun(scene, 3), []

    async def call_late():
        await asyncio.sleep(0.8)
        opened.append(calls.generating())

    async with AsyncRollbook.from_dir(scene.cluster.dir).rolling(scene.checkpoint().name) as roll:
        for bad in {"when": "soon"}, {"wait_s": 1}, {"when": "in_call", "wait_s": -1}:
            with pytest.raises(ValueError, match=[*bad][-1]):
                await roll.each(str, **bad)
        await roll.each(str, only=idle.rollout.__eq__, when=lambda _: "now")
        await asyncio.gather(call_late(), roll.each(lambda _: len(opened), when="in_call", wait_s=3))
    assert roll.snapshots == {calls.rollout: "1", idle.rollout: idle.rollout}
    assert roll.failures == {never.rollout: "its agent did not call the model within 3 s"}


def test_a_hold_lapses_at_the_limit_that_its_roll_chose(scene, book):  # noqa: F811
    [agent] = begun(scene, 1)
    exchange = agent.generating()
    with book.rolling(scene.checkpoint().name, hold_limit_s=0.5) as roll:
        holds, began = roll.hold([agent.rollout], when="in_call", wait_s=0), time.monotonic()
        agent.let_generate()
        agent.take(exchange.answer())
        assert 0.5 <= time.monotonic() - began < 14
        assert [each.state for each in roll.release(holds)] == ["lapsed"]
        roll.each(str)


def test_the_commands(scene):
    def run(*words):
        command = [ROLLBOOK, "checkpoint", *words, "--dir", scene.cluster.dir]
        return subprocess.run(command, capture_output=True, text=True)

    (calling, working), name = begun(scene, 2), scene.checkpoint().name
    calling.generating()
    assert "limit_s" in run("open", name, "--hold-limit=601").stderr
    assert "--when in_call" in run("roll", name, "--snapshot=true", "--wait=1").stderr
    assert run("open", name, "--hold-limit=120").returncode == 0
    refused = run("hold", name, working.rollout, "--when=in_call", "--wait=0")
    assert refused.returncode == 3 and "running a tool" in refused.stderr
    assert run("abort", name).returncode == 0
    done = run("roll", name, "--snapshot=true", "--when=in_call", "--wait=0.2", "--hold-limit=120", "--json")
    assert json.loads(done.stdout)["progress"]["cut"] == 1 and working.rollout in done.stderr
