"""What a call's fate says of its client is as true through TLS as without it."""

import json
import os
import socket
from contextlib import closing

import openai
import pytest

from rollbook import Rollbook
from rollbook.client import RollbookError
from tests.security.support import connection_to, rollbook
from tests.support.http import bearer, fetch
from tests.support.scene import LONG_REPLY


def test_a_checkpoint_holds_the_held_calls_whose_clients_stayed(scene):
    stays, unread, closes, resets, says_goodbye = agents = scene.agents(5)
    checkpoint = scene.checkpoint()
    staying, never_reading, closing_, resetting, leaving = checkpoint.hold(*agents)
    assert not staying.has_bytes()
    closing_.close()
    resetting.reset()
    leaving.say_goodbye()
    counts = checkpoint.commit().ok()["counts"]
    [unread_call] = unread.fates()
    assert checkpoint.kinds() == {stays.take(staying.answer()): "held", unread_call: "held"}
    assert never_reading.has_bytes() and counts["held"] == 2
    for agent in closes, resets, says_goodbye:
        assert list(agent.fates().values()) == ["abandoned"]


def test_a_long_reply_is_delivered_only_when_all_of_it_is_taken(scene):
    agent = scene.agent()
    exchange, call = agent.being_sent()
    assert agent.fates() == {call: "open"}
    assert exchange.answer().id == call
    agent.wait_for_fate(call, "delivered")


def test_a_reply_that_was_cut_off_is_replayed(scene):
    agent = scene.agent()
    call = agent.cut_off()
    assert agent.delivered().id == call and agent.generated == 1


def test_a_long_reply_that_is_never_read_is_abandoned_and_not_in_doubt(scene):
    agent = scene.agent()
    exchange, call = agent.being_sent()
    agent.wait_for_fate(call, "abandoned")
    assert scene.checkpoint().take().kinds() == {}
    with pytest.raises(OSError):
        exchange.answer()


def test_a_client_that_vanishes_part_way_is_in_doubt(scene):
    agent = scene.agent()
    exchange, call = agent.being_sent()
    exchange.vanish_while_reading()
    agent.wait_for_fate(call, "in_doubt")


def test_replies_and_errors_share_one_connection(scene):
    agent, calls = scene.agent(), []
    path, key = f"/r/{agent.rollout}/v1/chat/completions", bearer(scene.cluster.token)
    with closing(connection_to(scene.cluster.next_worker())) as connection:
        connection.connect()
        first = connection.sock
        for turn in range(12):
            connection.request("POST", path, b"{}", key)
            assert json.load(connection.getresponse())["error"]
            messages = [{"role": "user", "content": f"{turn} " + "long " * 20_000 * (turn % 2)}]
            fields = {"stub": LONG_REPLY} if turn % 3 == 0 else {}
            connection.request("POST", path, json.dumps(agent.fields | fields | {"messages": messages}), key)
            calls.append(json.load(connection.getresponse())["id"])
        assert connection.sock is first
    agent.wait_for_fates(*["delivered"] * len(calls))
    assert set(agent.fates()) == set(calls)


def test_nothing_follows_a_reply_that_ends_its_connection(scene):
    """The client would close with it unread, and so send a reset in place of its acknowledgement."""
    agent = scene.agent()
    body = json.dumps(agent.fields | {"messages": agent.messages})
    with closing(connection_to(scene.cluster.next_worker())) as connection:
        headers = bearer(scene.cluster.token) | {"Connection": "close"}
        connection.request("POST", f"/r/{agent.rollout}/v1/chat/completions", body, headers)
        with socket.socket(fileno=os.dup(connection.sock.fileno())) as tcp:
            call = json.load(connection.getresponse())["id"]
            tcp.setblocking(True)
            assert tcp.recv(1) == b""
    agent.wait_for_fate(call, "delivered")


@pytest.mark.parametrize("stream", [False, True])
def test_an_sdk_and_the_trainer_need_only_the_ca(scene, stream, monkeypatch):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent()
    monkeypatch.setenv("SSL_CERT_FILE", book.ca)
    url, key = book.base_url(agent.rollout), book.key(agent.rollout)
    with openai.OpenAI(base_url=url, api_key=key) as sdk:
        reply = sdk.chat.completions.create(model="stub", messages=agent.messages, stream=stream)
        call = list(reply)[-1].id if stream else reply.id
    agent.wait_for_fate(call, "delivered")
    with book.checkpoint(name := scene.checkpoint().name):
        pass
    assert call in {row.id for row in book.checkpoint_calls(name)}


def test_the_client_and_the_commands_take_the_ca_and_ask_for_it(scene):
    cluster, ca = scene.cluster, scene.cluster.dir / "rollbook-tls" / "ca.pem"
    assert Rollbook(cluster.workers, cluster.token, ca=ca).status().timeline
    assert Rollbook.from_config(cluster.dir / "rollbook.toml").status().timeline
    with pytest.raises(RollbookError, match=r"not trusted.*ROLLBOOK_CA"):
        Rollbook(cluster.workers, cluster.token, timeout_s=3600).status()
    with pytest.raises(ValueError, match="Cannot read a CA"):
        Rollbook(cluster.workers, cluster.token, ca=cluster.dir / "cluster.json")
    env = os.environ | {"ROLLBOOK_TOKEN": cluster.token, "ROLLBOOK_CA": str(ca)}
    assert rollbook("checkpoint", "list", "--url", cluster.workers[0], env=env).returncode == 0


def test_plain_http_is_told_what_to_use(scene):
    answer = fetch("GET", scene.cluster.next_worker().replace("https:", "http:") + "/healthz")
    assert answer.status == 400 and b"https://" in answer.body
