"""The example configurations, and the same with disconnects hidden."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

import pytest

from rollbook.drill.settings import Proxy
from tests.support.cluster import health, running_cluster
from tests.support.http import bearer
from tests.support.proxies import in_front
from tests.support.scene import RETRY, Scene
from tests.support.waiting import PATIENCE_S, until

pytestmark = pytest.mark.parametrize("program", ["nginx", "haproxy"])


@pytest.fixture
def hides():
    return False


@pytest.fixture
def proxy(scene, program, hides, tmp_path):
    with in_front(Proxy(program, hides), tmp_path, scene.cluster) as url:
        yield url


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


def test_a_client_that_closes_as_soon_as_it_has_sent_a_long_history_is_left_out(scene, proxy):
    agents, address = scene.agents(20), urlsplit(proxy)
    for agent in agents:
        agent.upstream.stalled.add(agent.rollout)
        agent.messages[0]["content"] += "a long history " * 20_000
        path, body = f"/r/{agent.rollout}/v1/chat/completions", {**agent.fields, "messages": agent.messages}
        with closing(HTTPConnection(address.netloc, timeout=PATIENCE_S)) as connection:
            connection.request("POST", path, json.dumps(body), bearer(scene.cluster.token))
    stayed = scene.agent().turn(at=proxy)
    until(lambda: all(row["fate"] != "open" for each in agents for row in each.rows().values()), "their ends")
    for agent in agents:
        agent.let_generate()
    assert scene.checkpoint().take().kinds() == {stayed: "delivered"}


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
    with closing(held):
        held.half_close()  # The same FIN as a close, but no reset can stop the proxy in mid-reply.
        checkpoint.commit().ok()
    assert checkpoint.kinds() == {agent.ask(RETRY, at=proxy).id: "held"}
    assert agent.generated == 1


WHY = "The proxy acknowledges for a client that has nothing."
ONLY_THE_PROXY = pytest.mark.xfail(strict=True, raises=AssertionError, reason=WHY)


def taken_by_the_proxy(scene, proxy):
    """A client has read none of a reply that is far too long for its kernel."""
    agent = scene.agent()
    exchange, call = agent.being_sent(at=proxy)
    until(lambda: agent.fates()[call] != "open", "its outcome")
    return exchange, call


@pytest.mark.parametrize("reads", [True, pytest.param(False, marks=ONLY_THE_PROXY)], ids=["reads", "leaves"])
def test_a_slow_client_is_in_a_checkpoint_only_if_it_takes_its_reply(scene, proxy, reads):
    exchange, call = taken_by_the_proxy(scene, proxy)
    exchange.answer().ok() if reads else exchange.reset()
    assert (call in scene.checkpoint().take().kinds()) == reads


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=WHY)
def test_the_end_of_a_reply_does_not_reach_a_slow_client_in_a_pause(scene, proxy):
    exchange, _ = taken_by_the_proxy(scene, proxy)
    scene.checkpoint().prepare().ok()
    with pytest.raises((ConnectionError, HTTPException)):
        exchange.answer()


@pytest.fixture
def front(program, upstream, tmp_path):
    """Two workers of one host that the test may harm, and the proxy before them."""
    with (
        running_cluster(tmp_path / "run", hosts=1, upstreams=[upstream.url]) as cluster,
        in_front(Proxy(program, False), tmp_path, cluster) as url,
    ):
        yield Scene(cluster, upstream), url


def test_calls_leave_a_frozen_worker_and_finish_on_a_draining_one(front, program):
    scene, proxy = front
    first, second = (until(lambda each=each: health(each), "health")["pid"] for each in scene.cluster.workers)
    agents, open_calls = [], []
    while not all(worker.get("generating") for worker in scene.cluster.status()["workers"]):
        agents.append(scene.agent())
        open_calls.append(agents[-1].generating(at=proxy))
    os.kill(second, signal.SIGUSR1)
    until(lambda: not health(scene.cluster.workers[1]), "it to drain")
    until(
        lambda: all(agent.ask(at=proxy).status == 200 for agent in scene.agents(4)), "the proxy to see that"
    )
    for agent in agents:
        agent.let_generate()
    assert [call.answer().status for call in open_calls] == [200] * len(agents)

    until(lambda: (health(scene.cluster.workers[1]) or {"pid": second})["pid"] != second, "its restart")
    until(lambda: scene.cluster.status()["workers"][1]["state"] != "missing", "it to join")
    os.kill(first, signal.SIGSTOP)
    try:
        for agent in scene.agents(4):
            until(lambda agent=agent: is_served(agent, proxy), "a reply")
    finally:
        os.kill(first, signal.SIGCONT)


def is_served(agent, proxy):
    """A connection that the proxy closes is worth another try. One that it leaves open raises."""
    with suppress(ConnectionError):
        return agent.ask(RETRY, at=proxy).status == 200
    return False
