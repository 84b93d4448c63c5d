"""Against stand-ins for workers, which can fail in any way at any moment."""

import asyncio
import json
import multiprocessing
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext

import aiohttp
import openai
import pytest
from aiohttp import web

from rollbook.adapters.net.client_socket import ignore_peer
from rollbook.agent import AsyncHttpClient, HttpClient, network, receipts, route, transport
from rollbook.relay import retrying
from rollbook.relay.caller import Caller
from rollbook.relay.workers import Cluster
from rollbook.system import connections
from tests.agent import stand_ins
from tests.support.threaded import serving
from tests.support.waiting import PATIENCE_S, until

ASK = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]}
EVENTS = b'data: {"id": "c", "choices": []}\n\n' * 3 + b"data: [DONE]\n\n"


class Worker:
    def __init__(self, stack):
        self.calls, self.receipts, self.probes, self.left = [], [], 0, 0
        self.drops, self.drop_after_s = 0, 0
        self.listing, self.frozen, self.generating, self.refusals = None, False, False, []
        self.key, self.refuses_receipts, self.absent = "k", False, []
        self.says = {}
        app = web.Application(client_max_size=2**24)
        app.router.add_route("*", "/r/{rollout}/v1/{what:.*}", self.handle)
        self.url = stack.enter_context(serving(app))
        stack.callback(self.__dict__.update, frozen=False, generating=False)

    async def handle(self, request):
        what, given = request.match_info["what"], request.headers.get("rollbook-receipts", "none")
        if "Content-Encoding" in request.headers:  # As a worker that knows nothing of pieces does.
            return web.json_response({"error": {"code": "unsupported_encoding"}}, status=415)
        if is_call := what == "chat/completions":
            body = await request.json()
            self.calls.append(request.headers)
            if len(self.calls) <= self.drops:
                await asyncio.sleep(self.drop_after_s)
                request.transport.abort()
        try:
            while self.frozen or (is_call and self.generating):
                await asyncio.sleep(0.01)
        except asyncio.CancelledError:
            self.left += is_call
            raise
        if request.headers["Authorization"] != f"Bearer {self.key}":
            return web.Response(status=401)
        if what == "workers":
            return web.json_response({"workers": self.listing or [], "absent": self.absent})
        if self.refuses_receipts and what == "receipts":
            return web.json_response({"error": {"code": "worker_stopping"}}, status=503)
        if self.refusals and (is_call or given != "none"):
            status, code = self.refusals.pop(0)
            return web.json_response(
                {"error": {"code": code}}, status=status, headers={"Retry-After": "0.01"}
            )
        self.receipts += [
            (what, each) for each in given.split(",") if each != "none" and ":pending-" not in each
        ]
        if not is_call:
            self.probes += given == "none"
            return web.Response(status=204, headers=self.says)
        headers = self.says | {"Rollbook-Receipt": f"1:c{len(self.calls)}"}
        if body.get("stream"):
            return web.Response(body=EVENTS, headers=headers, content_type="text/event-stream")
        return web.json_response({"id": self.url, "choices": []}, headers=headers)


@pytest.fixture
def workers(monkeypatch):
    for module in receipts, transport:  # On a busy machine, a receipt would go alone, or twice.
        monkeypatch.setattr(module, "WORD_S", 3600)
    monkeypatch.setattr(route, "PROBE_EVERY_S", 0.02)
    monkeypatch.setattr("rollbook.agent.background._by_process", started := {})
    with ExitStack() as stack:
        made = [Worker(stack) for _ in range(2)]
        for worker in made:
            worker.listing = [each.url for each in made]
        yield made
        for each in started.values():
            each.run(each.network.close()).result()
            each.loop.call_soon_threadsafe(each.loop.stop)


@pytest.fixture
def pool():
    with ThreadPoolExecutor() as threads:
        yield threads


@pytest.fixture
def refusing():
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{closed.getsockname()[1]}"


def sdk(url, spares=(), max_retries=0, **options):
    http = HttpClient(spares)
    return openai.OpenAI(
        base_url=f"{url}/r/r/v1", api_key="k", http_client=http, max_retries=max_retries, **options
    )


def tries(*workers):
    return [
        (call["idempotency-key"], call["x-stainless-retry-count"]) for each in workers for call in each.calls
    ]


def test_a_rollout_leaves_a_worker_that_is_behind_only_for_one_that_is_not(workers, monkeypatch):
    monkeypatch.setattr(route, "PROBE_EVERY_S", 60)
    own, other = workers
    own.says = other.says = {"Rollbook-Behind": "1"}
    ask = sdk(own.url, [other.url]).chat.completions.create
    for probes in 1, 2:
        assert ask(**ASK).id == own.url
        until(lambda probes=probes: other.probes == probes, "the other to be asked")
    other.says = {}
    until(lambda: ask(**ASK).id == other.url, "the move")
    elsewhere = openai.OpenAI(base_url=f"{own.url}/r/another/v1", api_key="k", http_client=HttpClient())
    assert elsewhere.chat.completions.create(**ASK).id == own.url


def test_a_quarantined_worker_is_avoided_for_longer_than_a_busy_one(workers, monkeypatch):
    monkeypatch.setattr(network, "AVOID_REFUSED_S", 0)
    own, other = workers
    own.refusals = [(503, "worker_quarantined")]
    ask = sdk(own.url, [other.url]).chat.completions.create
    assert [ask(**ASK).id for _ in range(3)] == [other.url] * 3 and len(own.calls) == 1


def test_a_call_stays_through_a_long_generation_and_leaves_once_its_worker_is_silent(workers, pool):
    own, other = workers
    own.generating = True
    reply = pool.submit((client := sdk(own.url)).chat.completions.create, **ASK)
    until(lambda: own.probes > 5, "probes")
    assert not other.calls and not other.probes
    own.frozen = True
    assert reply.result(PATIENCE_S).id == other.url
    key = own.calls[0]["idempotency-key"]
    assert tries(own, other) == [(key, "0"), (key, "1")]
    until(lambda: own.left, "the first try to be closed")
    assert client.chat.completions.create(**ASK).id == other.url and tries(other)[1][0] != key


@pytest.mark.parametrize("why", ["it drains", "a firewall", "it froze"])
def test_a_call_stays_with_a_worker_that_refuses_connections_only_if_it_drains(
    workers, pool, monkeypatch, why
):
    monkeypatch.setitem(
        connections.KEEP_ALIVE, "TCP_USER_TIMEOUT", 256_000
    )  # So the kernel does not end the call.
    other = workers[0]
    with socket.create_server(("127.0.0.1", 0)) as port, ExitStack() as stack:
        own = f"http://127.0.0.1:{port.getsockname()[1]}"
        other.absent = [workers[1].url, *([own] if why == "it froze" else [])]
        reply = pool.submit(sdk(own, [other.url], timeout=PATIENCE_S).chat.completions.create, **ASK)
        port.settimeout(PATIENCE_S)
        while (
            not (call := stack.enter_context(port.accept()[0])).recv(2**16).startswith(b"POST /r/r/v1/chat")
        ):
            call.close()
        port.close()
        if why == "it drains":
            time.sleep(2 * network.UNACKNOWLEDGED_S)
            until(lambda: other.probes >= 3 or reply.done(), "several rounds of probes")
            body = b'{"id": "drained", "choices": []}'
            call.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n")
            call.sendall(b"Content-Length: %d\r\n\r\n%b" % (len(body), body))
            assert reply.result(PATIENCE_S).id == "drained" and not other.calls
        else:
            if why == "a firewall":
                ignore_peer(call)
            assert reply.result(PATIENCE_S).id == other.url


def test_it_stays_while_no_worker_answers_since_its_own_network_may_be_stopped(workers, pool, monkeypatch):
    own, other = workers
    own.generating = True
    reply = pool.submit(sdk(own.url, [other.url]).chat.completions.create, **ASK)
    until(lambda: own.probes, "a probe")
    asked, real = [], route.Route.ask

    async def unless_stopped(self, worker, *more):
        if len(asked) < 9:
            asked.append(worker)
            raise TimeoutError
        return await real(self, worker, *more)

    monkeypatch.setattr(route.Route, "ask", unless_stopped)
    until(lambda: len(asked) == 9, "probes to fail")
    probes = own.probes
    until(lambda: own.probes > probes + 2, "probes to be answered")
    own.generating = False
    assert reply.result(PATIENCE_S).id == own.url and not other.calls


def test_a_worker_that_is_dead_from_the_start_needs_spares(workers, refusing, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(openai.APIConnectionError):
        patch.setattr(retrying, "PATIENCE_S", 0)
        sdk(refusing).chat.completions.create(**ASK)
    assert sdk(refusing, [workers[1].url]).chat.completions.create(**ASK).id == workers[1].url
    assert tries(workers[1])[0][1] == "0"


def test_a_spare_of_another_cluster_gets_no_call(workers, refusing):
    workers[0].key = "another"
    client = sdk(refusing, [each.url for each in workers])
    for number in range(8):  # Each rollout ranks the spares in its own order.
        client.with_options(base_url=f"{refusing}/r/r{number}/v1").chat.completions.create(**ASK)
    assert not workers[0].calls


@pytest.mark.parametrize("drops", [3, 5])
def test_a_long_call_outlives_dropped_connections_up_to_a_limit(workers, monkeypatch, drops):
    monkeypatch.setattr(retrying, "PATIENCE_S", 0.5)
    monkeypatch.setattr(retrying, "LONG_TRIES", 3)
    own, _ = workers
    own.listing, own.drops, own.drop_after_s = None, drops, 0.6
    with pytest.raises(openai.APIConnectionError) if drops > 3 else nullcontext():
        sdk(own.url).chat.completions.create(**ASK)
    assert len(own.calls) == 4


def test_a_list_that_has_the_urls_worker_by_its_address_is_believed(workers):
    own, other = workers
    own.refusals = [(503, "worker_stopping")] * 10_000
    assert sdk(own.url.replace("127.0.0.1", "localhost")).chat.completions.create(**ASK).id == other.url


def test_the_relay_goes_from_a_name_to_addresses_where_no_certificate_is_needed():
    cluster = Cluster(Caller("http://localhost:1/r/r", "k", "", "", False))
    cluster._first_alive = lambda own: (own[0], {"workers": [("127.0.0.1", 1), ("127.0.0.1", 2)]})
    cluster._learn()
    assert any(each.address[1] == 2 for each in cluster._everyone())


def test_a_list_that_lacks_the_urls_own_worker_is_not_believed(workers):
    """It came through a proxy, and its addresses may be anybody's here."""
    own, other = workers
    own.listing, own.refusals = [other.url], [(503, "worker_busy")] * 3
    assert sdk(own.url).chat.completions.create(**ASK).id == own.url
    assert not other.calls and not other.probes


@pytest.mark.parametrize(
    ("status", "code", "moves"),
    [
        (503, "worker_stopping", True),
        (503, "upstream_unavailable", False),
        (502, "no_token_ids", False),
        (410, "rollout_ended", False),
    ],
)
def test_only_a_refusal_that_is_one_workers_own_is_tried_elsewhere(workers, status, code, moves):
    own, other = workers
    own.refusals = [(status, code)]
    create = sdk(own.url, [other.url]).chat.completions.create
    if moves:
        assert create(**ASK).id == other.url
    else:
        with pytest.raises(openai.APIStatusError) as raised:
            create(**ASK)
        assert raised.value.code == code and not other.calls


def test_the_sdks_own_retry_keeps_the_key_and_goes_on_counting(workers):
    own, _ = workers
    own.listing, own.refusals = [], [(503, "worker_busy"), (503, "worker_busy"), (503, "ledger_busy")]
    create = sdk(own.url, max_retries=1).chat.completions.create
    create(**ASK)
    create(**ASK, extra_headers={"Idempotency-Key": "mine"})
    key = tries(own)[0][0]
    assert tries(own) == [(key, "0"), (key, "1"), (key, "2"), (key, "3"), ("mine", "0")]


async def test_a_timeout_or_a_cancel_closes_the_connection(workers):
    own, _ = workers
    own.generating = True
    options = {"base_url": f"{own.url}/r/r/v1", "api_key": "k", "max_retries": 0}
    async with openai.AsyncOpenAI(**options, http_client=AsyncHttpClient()) as client:
        asking = asyncio.create_task(client.chat.completions.create(**ASK))
        await asyncio.to_thread(until, lambda: own.calls, "the call")
        asking.cancel()
        await asyncio.to_thread(until, lambda: own.left == 1, "it to be closed")
        with pytest.raises(openai.APITimeoutError):
            await client.chat.completions.create(**ASK, timeout=0.2)
    until(lambda: own.left == len(own.calls), "the second to be closed")
    assert not own.receipts


def test_a_receipt_rides_on_the_next_call_that_is_served_and_goes_alone_at_the_close(workers, monkeypatch):
    monkeypatch.setattr(receipts, "RIDE_WAIT_S", 3600)
    own, other = workers
    with sdk(own.url, [other.url]) as client:
        client.chat.completions.create(**ASK)
        own.refusals = [(400, "invalid_request")]
        with pytest.raises(openai.BadRequestError):
            client.chat.completions.create(**ASK)
        client.chat.completions.create(**ASK | {"user": "x" * 2**21})
        own.refusals = [(503, "worker_fenced")]
    assert (own.receipts, other.receipts) == ([("chat/completions", "1:c1")], [("receipts", "1:c3")])


@pytest.mark.parametrize("step", [(aiohttp.ClientResponse, "read"), (transport.Transport, "_ask")])
@pytest.mark.parametrize("follows_a_file", [False, True])
async def test_a_reply_that_comes_as_its_call_is_cancelled_is_reported_and_its_connection_closed(
    step, follows_a_file, monkeypatch, tmp_path
):
    """The cancel comes just as the step ends, when aiohttp has all of the reply."""
    real, loop, has_reply = getattr(*step), asyncio.get_running_loop(), asyncio.Event()

    async def until_cancelled(*given):
        result = await real(*given)
        if getattr(result, "body", result) == b"the reply":
            loop.call_soon_threadsafe(has_reply.set)
            await asyncio.Future()
        return result

    monkeypatch.setattr(*step, until_cancelled)
    monkeypatch.setattr(receipts, "READ_S", 3600)
    if follows_a_file:
        monkeypatch.setenv("ROLLOUT_FILE", str(tmp_path / "absent"))
    with ExitStack() as stack:
        own = stand_ins.Worker(stack)
        async with AsyncHttpClient([]) as http:
            asking = asyncio.create_task(http.post(f"{own.url}/r/r/v1/messages", json={}))
            sent = await asyncio.to_thread(own.next)
            sent.answer(b"the reply", connection=b"keep-alive", more=b"Rollbook-Receipt: 1:c\r\n")
            await has_reply.wait()
            asking.cancel()
            assert await asyncio.to_thread(sent.is_left)
            word = await asyncio.to_thread(own.receipts.get, timeout=PATIENCE_S)
    assert word == (f"0:{sent.key}" if step[1] == "read" else "1:unread-c")


def receipts_at(worker):
    return sorted(each for _, header in worker.receipts for each in header.split(","))


def test_a_stream_has_a_receipt_only_if_it_is_read_to_its_end(workers):
    own, _ = workers
    with sdk(own.url) as client:
        client.chat.completions.create(**ASK, stream=True).close()
        with client.chat.completions.create(**ASK, stream=True) as stream:
            next(stream), next(stream)
        assert len(list(client.chat.completions.create(**ASK, stream=True))) == 3
        until(lambda: "1:c3" in receipts_at(own), "a receipt that goes by itself")
    assert receipts_at(own) == ["1:c3", "1:unread-c1", "1:unread-c2"]


@pytest.mark.parametrize("how", ["gives up", "dies"])
def test_a_worker_sees_an_agent_leave_though_it_has_a_forked_child(workers, how):
    own, _ = workers
    own.generating = True
    script = f"""
import asyncio, os, sys, openai
from rollbook.agent import AsyncHttpClient
async def main():
    client = openai.AsyncOpenAI(base_url="{own.url}/r/r/v1", api_key="k", http_client=AsyncHttpClient())
    call = asyncio.create_task(client.chat.completions.create(**{ASK}))
    await asyncio.to_thread(input)
    if os.fork():
        call.cancel() if {how == "gives up"} else os._exit(0)
        await asyncio.wait([call])
    sys.stdin.read()
    os._exit(0)
asyncio.run(main())
"""
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, bufsize=0) as agent:
        until(lambda: own.calls, "the call")
        agent.stdin.write(b"\n")
        until(lambda: own.left, "its connection to be closed")


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_can_use_its_parents_client(workers):
    create = sdk(workers[0].url).chat.completions.create
    create(**ASK)
    child = multiprocessing.get_context("fork").Process(target=create, kwargs=ASK)
    child.start()
    child.join(PATIENCE_S)
    create(**ASK)
    assert child.exitcode == 0 and len({key for key, _ in tries(workers[0])}) == 3


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("in_thread", [False, True])
def test_a_forked_child_sends_its_last_receipt_as_it_exits(workers, monkeypatch, in_thread):
    monkeypatch.setattr(receipts, "RIDE_WAIT_S", 3600)
    client = sdk(workers[0].url)

    def agent():
        if in_thread:
            threading.main_thread().join()
        client.chat.completions.create(**ASK)

    target = (lambda: threading.Thread(target=agent).start()) if in_thread else agent
    (child := multiprocessing.get_context("fork").Process(target=target)).start()
    child.join(PATIENCE_S)
    assert (child.exitcode, workers[0].receipts) == (0, [("receipts", "1:c1")])


def run_agent(url, then):
    script = f"""
import threading, time
from rollbook.agent import HttpClient, receipts
from rollbook.agent.background import background
receipts.RIDE_WAIT_S, http = 3600, HttpClient([])
def call():
    http.post("{url}/r/r/v1/chat/completions", json={{}}, headers={{"Authorization": "Bearer k"}})
{then}
"""
    assert subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=90).stderr == b""


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
def test_an_agent_may_begin_after_the_main_thread_has_ended(workers, host):
    late = "threading.Thread(target=lambda: (threading.main_thread().join(), call())).start()"
    run_agent(workers[0].url.replace("127.0.0.1", host), late)
    assert workers[0].receipts == [("receipts", "1:c1")]


def test_a_receipt_at_exit_goes_to_a_host_that_was_never_needed_before(workers, pool):
    own, other = workers
    own.listing, own.generating = [own.url, other.url.replace("127.0.0.1", "localhost")], True
    agent = pool.submit(run_agent, own.url, "call()\nwhile background().network._tasks: time.sleep(0.01)")
    until(lambda: own.calls, "the call")
    own.refuses_receipts, own.generating = True, False
    agent.result(90)
    assert other.receipts == [("receipts", "1:c1")]


def test_a_body_that_is_read_in_part_has_no_receipt(workers):
    with sdk(workers[0].url) as client:
        with client.chat.completions.with_streaming_response.create(**ASK) as response:
            assert len(next(response.iter_bytes(16))) == 16
        client.chat.completions.create(**ASK)
    assert receipts_at(workers[0]) == ["1:c2", "1:unread-c1"]


def test_only_a_model_call_carries_receipts(workers, monkeypatch):
    monkeypatch.setattr(receipts, "RIDE_WAIT_S", 3600)
    with sdk(workers[0].url) as client:
        client.chat.completions.create(**ASK)
        client.post("/messages/count_tokens", body=ASK, cast_to=bytes)
    assert workers[0].receipts == [("receipts", "1:c1")]


def test_the_timeout_ends_a_plain_call_whatever_its_history_says(workers, pool, monkeypatch):
    monkeypatch.setattr(transport, "_KEEP_ALIVE_S", 0)
    workers[0].generating = True
    create = sdk(workers[0].url, timeout=0.2).chat.completions.create
    reply = pool.submit(create, **ASK, extra_body={"tool_input": {"stream": True}})
    try:
        assert isinstance(reply.exception(PATIENCE_S), openai.APITimeoutError)
    finally:
        workers[0].generating = False


@pytest.mark.parametrize("is_listed", [True, False], ids=["direct", "behind a proxy"])
def test_the_timeout_ends_a_stream_only_once_its_worker_is_silent(workers, pool, monkeypatch, is_listed):
    monkeypatch.setattr(transport, "_KEEP_ALIVE_S", 0)
    own, _ = workers
    own.listing, own.generating = [own.url] * is_listed, True
    own.says = {} if is_listed else {"Rollbook-Open": "1"}
    reply = pool.submit(sdk(own.url, timeout=0.2).chat.completions.create, **ASK, stream=True)
    try:
        until(lambda: own.calls, "the call")
        time.sleep(1)
        assert not reply.done()
        own.frozen = True
        assert isinstance(reply.exception(PATIENCE_S), openai.APITimeoutError)
    finally:
        own.frozen = own.generating = False


def test_it_is_for_rollouts_only(workers):
    with HttpClient() as http, pytest.raises(Exception, match="rollout's URL"):
        http.post(f"{workers[0].url}/v1/chat/completions", content=json.dumps(ASK))
