"""Streams that outlast the keep-alive interval, which is shortened here."""

import asyncio
import json
import socket

import pytest

from rollbook.adapters.net import client_socket
from rollbook.core.errors import ApiError
from rollbook.engines.upstream import Rejected
from rollbook.protocol import timing
from rollbook.protocol.ports import Presence
from rollbook.server.calls.caller import HttpCaller
from tests.front.socket_pairs import deafen, until
from tests.front.support import Client, kept_alive
from tests.support.dialects import Responses, events_in, every_dialect
from tests.support.sdks import ERRORS, sdk_for
from tests.wire.samples import answer, as_quoted, assistant, call, user

REPLY = assistant("Secret text.", call("secret-id", arguments='{"secret": 1}'), reasoning="Secret thought.")
IMPATIENT_S = 15
"""An SDK with a longer timeout gets no keep-alive event for a while."""


@pytest.fixture
def keep_alive_s():
    return 0.01


@pytest.fixture(autouse=True)
def holding(front):
    front.engine.script = [answer(REPLY)]
    front.worker.gate.clear()


@every_dialect
async def test_keep_alives_are_events_that_say_nothing_of_the_reply(front, dialect):
    client = Client(front, dialect)
    with client.sock:
        await kept_alive(front)
        await client.read_until(lambda got: got.count(b"\n\n\r\n") >= 4)
        assert client.got.startswith(b"HTTP/1.1 200") and b"secret" not in client.got.lower()
        assert len(events_in(client.got)) >= 4
        front.worker.gate.set()
        await client.read_until(lambda got: got.endswith(b"\r\n0\r\n\r\n"))
        assert not await asyncio.get_running_loop().sock_recv(client.sock, 1)
    id, message = dialect.heard(client.got, streamed=True)
    assert (id, message["content"], message["reasoning"]) == ("call-1", "Secret text.", "Secret thought.")


@every_dialect
async def test_an_sdk_assembles_the_reply_that_follows_them(front, dialect):
    async with sdk_for(dialect, f"{front.url}/r/a", front.token, timeout=IMPATIENT_S) as sdk:
        asking = asyncio.create_task(sdk.ask([user("Hi")], True))
        await kept_alive(front)
        front.worker.gate.set()
        id, text, echo = await asking
        assert (id, text) == ("call-1", "Secret text.")
        assert not (await front.worker.settling).unacknowledged
        await sdk.ask([user("Hi"), *echo], False)
    assert front.worker.requests[1].fingerprint.quote == as_quoted(front.worker.drafts[0].history_digest)


@every_dialect
@pytest.mark.parametrize(
    "error",
    [
        ApiError(503, "x", "Why not."),
        ApiError(410, "x", "Why not."),
        Rejected(429, b'{"message":"Why not."}', {}),
    ],
    ids=lambda error: str(error.status),
)
async def test_an_error_after_the_headers_makes_the_sdk_raise(front, dialect, error):
    front.worker.late_error = error
    async with sdk_for(dialect, f"{front.url}/r/a", front.token, timeout=IMPATIENT_S) as sdk:
        asking = asyncio.create_task(sdk.ask([user("Hi")], True))
        await kept_alive(front)
        front.worker.gate.set()
        with pytest.raises(ERRORS, match="Why not"):
            await asking


@pytest.mark.parametrize("status, code", [(503, "server_error"), (410, "invalid_prompt")])
async def test_a_failed_response_says_whether_to_try_again(front, status, code):
    front.worker.late_error = ApiError(status, "x", "Why not.")
    client = Client(front, Responses)
    with client.sock:
        await kept_alive(front)
        front.worker.gate.set()
        await client.read_until(lambda got: got.endswith(b"\r\n0\r\n\r\n"))
    last = events_in(client.got)[-1]
    assert (last["type"], last["response"]["error"]["code"]) == ("response.failed", code)


@every_dialect
async def test_a_client_that_leaves_at_the_last_event_has_taken_the_reply(front, dialect):
    """It reads a byte at a time, so it leaves unread whatever was sent after that event."""
    last = {"chat": b"[DONE]", "responses": b"event: response.completed", "messages": b"event: message_stop"}
    client = Client(front, dialect)
    with client.sock:
        await kept_alive(front)
        client.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)  # As on a real network.
        front.worker.gate.set()
        while not (last[dialect.name] in client.got and client.got.endswith(b"\n\n")):
            client.got += await asyncio.get_running_loop().sock_recv(client.sock, 1)
    assert not (await front.worker.settling).unacknowledged


async def test_a_stream_begins_only_once_its_worker_agrees(front, monkeypatch):
    asked, generate = [], HttpCaller.generate

    def asking(caller, *arguments):
        caller.begin_when(lambda: asked.append(caller.socket.begun) or len(asked) > 3)
        return generate(caller, *arguments)

    monkeypatch.setattr(HttpCaller, "generate", asking)
    with Client(front, Responses).sock:
        await kept_alive(front)
    assert asked[:4] == [False] * 4


async def test_a_client_that_vanishes_among_keep_alives_is_silent(front):
    client = Client(front, Responses)
    with client.sock:
        await kept_alive(front)
        await until(lambda: front.worker.caller.presence() is Presence.THERE)
        deafen(client.sock)
        await until(lambda: front.worker.caller.presence() is Presence.SILENT)
        for _ in range(20):
            await asyncio.sleep(0.01)
            assert front.worker.caller.presence() is Presence.SILENT


@every_dialect
async def test_a_call_that_is_not_streamed_keeps_its_status(front, dialect):
    front.worker.late_error = ApiError(503, "x", "Why not.")
    client, streaming = Client(front, dialect, stream=False), Client(front, dialect)
    with client.sock, streaming.sock:
        await streaming.read_until(lambda got: got.count(b"data: ") >= 3)
        front.worker.gate.set()
        await client.read_until(bool)
    assert client.got.startswith(b"HTTP/1.1 503")


@every_dialect
async def test_an_sdk_gets_no_headers_while_it_can_wait_and_so_still_retries(front, dialect):
    front.worker.late_error = ApiError(503, "x", "Why not.")
    async with sdk_for(dialect, f"{front.url}/r/a", front.token, max_retries=0) as sdk:
        asking = asyncio.create_task(sdk.ask([user("Hi")], streamed=True))
        await until(lambda: front.worker.caller)
        other = Client(front, dialect)
        with other.sock:
            await other.read_until(lambda got: got.count(b"data: ") >= 3)
        front.worker.gate.set()
        with pytest.raises(ERRORS) as raised:
            await asking
    assert raised.value.status_code == 503


@pytest.mark.parametrize(
    "agent, timeout, first_s",
    [
        ("Anthropic/JS 1", 600, 285),
        ("OpenAI/JS 7", 100, 85),
        ("OpenAI/JS 7", "", 0),
        ("claude-cli/2", 600, 0),
    ],
)
async def test_a_node_sdk_that_states_its_timeout_gets_no_headers_while_it_can_retry(
    front, monkeypatch, agent, timeout, first_s
):
    firsts = []
    monkeypatch.setattr(HttpCaller, "keep_alive", lambda _, first_s, every_s: firsts.append(first_s))
    with Client(front, Responses, headers={"user-agent": agent, "x-stainless-timeout": timeout}).sock:
        await until(lambda: firsts)
    assert firsts[0] == pytest.approx(first_s, abs=30)


@pytest.mark.parametrize("headers", [{"user-agent": "OpenAI/JS 7"}, {"sec-fetch-mode": "cors"}])
@pytest.mark.parametrize("status", [200, 503])
async def test_a_call_that_is_not_streamed_is_kept_alive_too(front, headers, status):
    interim = b"HTTP/1.1 102 Processing\r\n\r\n"
    front.worker.late_error = ApiError(503, "x", "Why not.") if status == 503 else None
    client = Client(front, Responses, stream=False, headers=headers)
    with client.sock:
        async with asyncio.timeout(20):
            await client.read_until(lambda got: got.count(interim) >= 2)
            assert not client.got.replace(interim, b"")
            front.worker.gate.set()
            await client.read_until(lambda got: got.endswith(b"}"))
            assert not await asyncio.get_running_loop().sock_recv(client.sock, 1)
    head, body = client.got.replace(interim, b"").split(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 %d" % status) and b"Connection: close" in head
    assert ("output" if status == 200 else "error") in json.loads(body)


SO_DETACH_FILTER = 27


@pytest.mark.parametrize("keep_alive_s", [3600])
async def test_a_frozen_client_gets_no_event_until_it_is_thawed(front):
    client = Client(front, Responses)
    with client.sock:
        await until(lambda: front.worker.caller)
        deafen(client.sock)
        await until(lambda: front.worker.caller.presence() is Presence.SILENT)
        front.worker.caller.quieten()
        front.worker.caller.keep_alive(0, 3600)
        await asyncio.sleep(0.1)
        assert not front.worker.caller.socket.begun
        client.sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        await client.read_until(lambda got: b"data: " in got)


async def test_a_client_that_froze_as_an_event_left_has_until_the_kernel_sends_it_again(front, monkeypatch):
    monkeypatch.setattr(client_socket, "_TCP_RTO_MAX_MS", 999)  # As before Linux 6.15, which lacks it.
    client = Client(front, Responses)
    with client.sock:
        await kept_alive(front)
        deafen(client.sock)
        await until(lambda: front.worker.caller.unprobed_s() > timing.PROBE)
        client.sock.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        await asyncio.sleep(front.worker.caller.unprobed_s() + timing.PROBE)
        front.worker.caller.quieten()
        assert not front.worker.caller.unprobed_s()
        await until(lambda: front.worker.caller.presence() is Presence.THERE)


async def test_an_event_is_sent_again_each_second_however_long_its_client_is_frozen(front):
    client = Client(front, Responses)
    with client.sock:
        if not client_socket._prefer(client.sock, client_socket._TCP_RTO_MAX_MS, 1000):
            pytest.skip("It needs Linux 6.15.")
        await kept_alive(front)
        deafen(client.sock)
        while (quiet_s := front.worker.caller.quiet_s()) < 6:
            assert front.worker.caller.unprobed_s() < timing.PROBE
            await asyncio.sleep(0.05)
        assert quiet_s < float("inf")
