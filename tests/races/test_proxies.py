"""The example configurations, and the same with disconnects hidden."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, closing
from http.client import HTTPConnection

import pytest

from rollbook.drill.races.proxies import running_proxy
from rollbook.drill.settings import Proxy
from tests.support.http import bearer
from tests.support.scene import RETRY
from tests.support.waiting import PATIENCE_S

pytestmark = pytest.mark.parametrize("program", ["nginx", "haproxy"])


@pytest.fixture
def hides():
    return False


@pytest.fixture
def proxy(scene, program, hides, tmp_path):
    running = running_proxy(Proxy(program, hides), tmp_path / "proxy", scene.cluster.workers)
    with asyncio.Runner() as loop:
        stack = AsyncExitStack()
        yield loop.run(stack.enter_async_context(running))
        loop.run(stack.aclose())


def hold(scene, proxy, agent):
    checkpoint, exchange = scene.checkpoint(), agent.generating(at=proxy)
    checkpoint.prepare().ok()
    agent.let_generate()
    scene.cluster.wait_for_calls("held", 1)
    return checkpoint, exchange


@pytest.mark.parametrize("connection", ["keep-alive", "close"])
def test_a_conversation_with_large_requests_is_delivered_and_linked(scene, proxy, connection):
    agent = scene.agent()
    agent.messages[0]["content"] *= 100_000
    calls = [agent.turn(at=proxy, headers={"Connection": connection}) for _ in range(3)]
    assert [agent.link(call) for call in calls[1:]] == [("verified", call) for call in calls[:-1]]


def test_a_client_that_hangs_up_on_taking_its_reply_has_been_delivered_it(scene, proxy):
    """Nothing quotes these replies, so only the proxy's acknowledgement can say that they arrived."""

    def call_and_hang_up(agent):
        path, body = f"/r/{agent.rollout}/v1/chat/completions", {**agent.fields, "messages": agent.messages}
        with closing(HTTPConnection(proxy.removeprefix("http://"), timeout=PATIENCE_S)) as connection:
            for _ in range(4):  # A kernel delays its acknowledgements only on a connection in use.
                connection.request("POST", path, json.dumps(body), bearer(scene.cluster.token))
                yield json.load(connection.getresponse())["id"]

    with ThreadPoolExecutor(8) as pool:
        taken = pool.map(list, map(call_and_hang_up, scene.agents(60)))
        expected = {call: "delivered" for calls in taken for call in calls}
    assert scene.checkpoint().take().kinds() == expected


def test_the_trainer_and_a_held_stream_may_use_it(scene, proxy):
    checkpoint, held = hold(scene, proxy, scene.agent(stream=True))
    assert not held.has_bytes(0.3)
    checkpoint.commit(at=proxy).ok()
    [row] = scene.cluster.get(f"/v1/rollouts/{min(scene.rollouts)}/calls", at=proxy).rows()
    assert checkpoint.kinds() == {row["id"]: "held"}
    assert row["id"].encode() in held.answer().body


@pytest.mark.parametrize("way", ["close", "reset", "vanish"])
def test_the_example_passes_on_that_a_client_left(scene, proxy, way):
    agent = scene.agent()
    checkpoint, held = hold(scene, proxy, agent)
    getattr(held, way)()
    agent.wait_for_fates("abandoned")
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {}


@pytest.mark.parametrize("hides", [True])
@pytest.mark.parametrize("word", ["retry", "cancel", "abandon"])
def test_word_from_elsewhere_keeps_out_a_call_whose_disconnect_is_hidden(scene, proxy, word):
    agent = scene.agent()
    checkpoint, held = hold(scene, proxy, agent)
    [gone] = agent.rows()
    held.close()
    if word == "retry":
        retry = agent.send(RETRY, at=proxy)
        scene.cluster.wait_for_calls("queued", 1)
    else:
        agent.tell(word, at=proxy).ok()
    agent.wait_for_fate(gone, "abandoned")
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {}
    assert agent.rows()[gone]["cause"] != "client_left"
    assert word != "retry" or retry.answer().id != gone


@pytest.mark.parametrize("hides", [True])
def test_with_no_word_the_proxy_takes_the_reply_and_a_late_retry_gets_that_one(scene, proxy):
    """The limit that docs/operations/proxies.md states. It also shows that these configurations do hide."""
    agent = scene.agent()
    checkpoint, held = hold(scene, proxy, agent)
    held.close()
    checkpoint.commit().ok()
    assert checkpoint.kinds() == {agent.ask(RETRY, at=proxy).id: "held"}
    assert agent.generated == 1
