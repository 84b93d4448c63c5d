"""A connection that serves plain calls itself must not differ from one that aiohttp serves."""

import asyncio
import contextlib
import gc
import gzip
import json
import random
import re
import socket
from types import SimpleNamespace

import pytest
import uvloop
from aiohttp import web

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.engines.models import Models
from rollbook.engines.upstream import Rejected, Upstreams
from rollbook.protocol.waiting import now
from rollbook.server.calls.model_api import add_routes
from rollbook.server.http import arrival, connection
from rollbook.server.http.intake import HANDLER_ARGS, Intake
from tests.front.conftest import serving

MOST = 2**21
PATHS = "chat/completions", "responses", "messages"


class Echo:
    """Answers with all that it was told of a request, in the way that the rollout's name asks for."""

    def __init__(self):
        self.begun, self.left = asyncio.Event(), asyncio.Event()
        self.served = 0

    async def serve(self, request, caller, waited_s):
        self.served += 1
        assert arrival.current().whole
        match request.rollout:
            case "hang":
                self.begun.set()
                try:
                    await asyncio.Future()
                finally:
                    self.left.set()
            case "bug":
                raise ZeroDivisionError
            case "busy":
                raise ApiError(503, "worker_busy", repr(request))
            case "gone":
                raise ApiError(499, "client_gone", "The client left.")
            case "rejected":
                raise Rejected(429, b"Slow down.", {b"retry-after": b"7\xe9"})
            case "wordy":
                raise Rejected(400, bytes(2**20), {})
            case "mute":
                raise Rejected(498, b"", {})
        await asyncio.sleep(0)
        caller._body = [repr(request).encode()]
        assert caller.write(now() + 5)
        while (progress := caller.progress()).unacknowledged and not progress.closed:
            caller.resume(now() + 5)
            await asyncio.sleep(0.001)
        caller.release(reset=False)


@contextlib.asynccontextmanager
async def site(*, plain=True, room=None):
    """`routed` has the paths of the requests that aiohttp handled."""
    worker, routed, room = Echo(), [], room or Intake()

    @web.middleware
    async def note(request, handler):
        routed.append(request.path)
        return await handler(request)

    app = web.Application(handler_args=HANDLER_ARGS, middlewares=[note])
    add_routes(app, worker, Models([Upstreams([])]), "token", room=room, body_bytes=MOST)
    if not plain:
        del app[connection.ROUTE]
    async with asyncio.timeout(120), serving(app) as port:
        yield SimpleNamespace(port=port, worker=worker, routed=routed, room=room)


@pytest.fixture
async def served():
    async with site() as made:
        yield made


def body_of(size=2):
    turns = [{"role": "user", "content": "x" * size}]
    return json.dumps({"model": "m", "max_tokens": 5, "messages": turns, "input": turns}).encode()


def post(rollout="r", *lines, body=None, target=None, key="token", version="1.1", framed=True):
    body = body_of() if body is None else body
    start = f"POST {target or f'/r/{rollout}/v1/chat/completions'} HTTP/{version}"
    length = [f"Content-Length: {len(body)}"] if framed else []
    return "\r\n".join([start, "Host: x", f"X-Api-Key: {key}", *lines, *length, "\r\n"]).encode() + body


LAST = post("last", "Connection: close")


@contextlib.asynccontextmanager
async def connected(served):
    reader, writer = await asyncio.open_connection("127.0.0.1", served.port)
    try:
        yield reader, writer
    finally:
        writer.transport.abort()


def responses_in(data):
    found = []
    while data:
        head, data = data.split(b"\r\n\r\n", 1)
        start, *lines = re.sub(rb"Date: .* GMT", b"Date: now", head).split(b"\r\n")
        headers = dict(line.split(b": ", 1) for line in lines)
        size = int(headers.get(b"Content-Length", 0))
        found.append((start, headers, data[:size]))
        data = data[size:]
    return found


def statuses(responses):
    return [int(start.split()[1]) for start, _, _ in responses]


async def converse(served, *pieces):
    async with connected(served) as (reader, writer):
        for piece in pieces:
            writer.write(piece)
            await asyncio.sleep(0)
            await asyncio.sleep(0)
        return responses_in(await reader.read())


async def until(condition):
    while not condition():
        await asyncio.sleep(0.005)


def any_request(rng):
    """One that leaves its connection open."""
    rollout = rng.choice(
        ["r", "a.b:c-d_", "r", "busy", "rejected", "mute"] * 4 + ["_x", "r" * 201, "%72", ".."]
    )
    timeline = rng.choice([""] * 30 + ["/t/3", "/t/007", "/t/0", "/t/x", "/t/" + "9" * 30])
    query = rng.choice([""] * 30 + ["?beta=true", "?", "?a=%20", "/"])
    how = {"target": f"{timeline}/r/{rollout}/v1/{rng.choice(PATHS)}{query}"}
    how["key"] = rng.choice(["token"] * 6 + ["token \t", "wrong", ""])
    body = rng.choice([body_of(), body_of(rng.randrange(10**6))] * 8 + [b"{", post(), b""])
    lines = rng.sample(
        ["IDEMPOTENCY-KEY:  k 1 ", "x-stainless-retry-count: 2", "Authorization: bearer token", "Accept:"],
        rng.randrange(4),
    )
    match rng.randrange(60):
        case 0:
            return b"GET /r/r/v1/nothing HTTP/1.1\r\nHost: x\r\n\r\n"
        case 1:
            lines.append("Content-Encoding: gzip")
            body = gzip.compress(body, mtime=0)
        case 2:
            lines.append("Transfer-Encoding: chunked")
            how["framed"], body = False, b"1\r\n \r\n%x\r\n%b \r\n0\r\n\r\n" % (len(body) + 1, body)
        case 3:
            lines.append("Expect: 100-continue")
        case 4:
            lines.append("Connection: keep-alive")
            how["version"] = "1.0"
        case 5:
            lines += "Idempotency-Key: first", "Idempotency-Key: second"
        case 6:
            lines.append("Idempotency-Key: clé")
        case 7:
            body = bytes(MOST + rng.randrange(2))
        case 8:
            return b"\r\n" + post()
    return post(rollout, *lines, body=body, **how)


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_random_pipelines_in_random_pieces_get_what_aiohttp_would_answer(run, seeds=range(100)):
    async def main():
        async with site() as plain, site(plain=False) as routed:
            for seed in seeds:
                rng = random.Random(seed)
                last = rng.choice([LAST, post("gone"), post("bug"), post("busy", "Connection: Close")])
                requests = [*(any_request(rng) for _ in range(rng.randrange(6))), last]
                whole = b"".join(requests)
                cuts = sorted(rng.randrange(len(whole)) for _ in range(rng.randrange(4)))
                pieces = [whole[a:b] for a, b in zip([0, *cuts], [*cuts, None], strict=True)]
                got = await converse(plain, *(pieces if seed % 2 else requests))
                assert got == await converse(routed, whole), seed
                assert len(got) >= len(requests) - 1
            assert len(plain.routed) < 0.7 * len(routed.routed)
            assert (plain.room.used.requests, plain.room.used.bytes) == (0, 0)

    run(main())


@pytest.mark.parametrize(
    "request_",
    [
        post("r", "Content-Length: 1"),
        post("r", "Transfer-Encoding: chunked"),
        post("r", "Host: y"),
        post("r", "A: " + "a" * 9000),
        post("r", *(f"A{number}: a" for number in range(200))),
        post("r", "A : a"),
        post("r", "A: a", " folded"),
        post().replace(b"Host: x\r\n", b""),
        post().replace(b"\r\n", b"\n"),
    ],
    ids=range(9),
)
async def test_a_malformed_request_is_refused_by_aiohttp(served, request_):
    async with site(plain=False) as routed:
        assert (got := await converse(served, request_)) == await converse(routed, request_)
    assert (statuses(got), served.worker.served) == ([400], 0)


async def test_calls_are_served_without_aiohttp_until_another_kind_of_request_comes(served):
    calls = [post(target=f"/t/1/r/r/v1/{path}?beta=true") for path in PATHS]
    got = await converse(served, b"".join([*calls, post("busy"), post(target="/other"), LAST]))
    assert statuses(got) == [200, 200, 200, 503, 404, 200]
    assert served.routed == ["/other", "/r/last/v1/chat/completions"]


@pytest.mark.parametrize("plain_first", [True, False])
def test_plain_and_other_requests_go_on_in_the_order_in_which_they_were_read(plain_first):
    async def main():
        async with site() as served:
            order, lines = [], [["Content-Encoding: identity"], []]

            async def serve(request, caller, waited_s):
                order.append(request.retry)
                raise ApiError(400, "seen", "The worker has noted it.")

            served.worker.serve = serve
            address = "127.0.0.1", served.port
            with socket.create_connection(address) as first, socket.create_connection(address) as second:
                await asyncio.sleep(0.05)
                for retry, client in enumerate([first, second]):
                    client.sendall(
                        post("r", f"x-stainless-retry-count: {retry}", *lines[retry ^ plain_first])
                    )
                await until(lambda: len(order) == 2)
            assert (order, len(served.routed)) == ([0, 1], 1)

    uvloop.run(main())


async def test_a_client_that_expects_it_is_told_to_continue(served):
    async with connected(served) as (reader, writer):
        head, body = post("r", "Expect: 100-continue", "Connection: close").split(b"\r\n\r\n")
        writer.write(head + b"\r\n\r\n")
        assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        writer.write(body)
        assert statuses(responses_in(await reader.read())) == [200]


async def test_a_body_that_could_not_fit_is_refused_before_it_is_sent():
    async with site(room=Intake(2**20)) as served, connected(served) as (reader, writer):
        writer.write(post(body=bytes(MOST))[:1000])
        assert statuses(responses_in(await reader.readuntil(b"}}"))) == [503]


async def test_a_body_that_came_whole_holds_room_while_it_waits(served):
    held = []

    async def ancestry(rollout, call):
        held.append(served.room.used.bytes)
        raise ApiError(400, "seen", "The worker has noted it.")

    served.worker.ancestry = ancestry
    body = b'{"model": "m", "input": "Go on.", "previous_response_id": "resp_1"}'
    await converse(served, post("r", "Connection: close", body=body, target="/r/r/v1/responses"))
    assert held == [len(body)]


async def test_an_upload_holds_room_for_what_has_come_until_its_client_leaves(served):
    async with connected(served) as (_, writer):
        writer.write(post(body=bytes(MOST))[: -MOST // 4])
        await until(lambda: served.room.used.bytes == MOST - MOST // 4)
    await until(lambda: not served.room.used.requests)
    assert (served.room.used.bytes, served.routed) == (0, [])


async def test_an_upload_that_outgrows_the_room_gets_a_503_and_keeps_its_connection():
    async with site(room=Intake(2**20)) as served, connected(served) as (reader, writer):
        writer.write((request := post(body=bytes(2**19)))[:1000])
        await until(lambda: served.room.used.bytes)
        with served.room.seat("other") as other, served.room.seat("third") as third:
            other.add(2**19)
            third.add(2**18)
            writer.write(request[1000:])
            refusal = await reader.readuntil(b"}}")
        writer.write(LAST)
        assert statuses(responses_in(refusal + await reader.read())) == [503, 200]
        assert served.routed == []


async def test_a_stalled_upload_gets_a_408_and_then_loses_its_connection(served, monkeypatch):
    monkeypatch.setattr(limits, "BODY_PATIENCE_S", 0.05)
    monkeypatch.setattr(connection, "LINGER_S", 0.05)
    assert statuses(await converse(served, post()[:-1])) == [408]
    assert (served.room.used.bytes, served.routed) == (0, [])


async def test_an_idle_connection_is_closed_but_not_one_that_waits_for_a_reply(served, monkeypatch):
    monkeypatch.setattr(connection, "IDLE_S", 0.5)
    async with connected(served) as (_, writer):
        writer.write(post("hang"))
        await served.worker.begun.wait()
        assert await converse(served) == []
        assert statuses(await converse(served, post())) == [200]
        assert not served.worker.left.is_set()
    await served.worker.left.wait()


async def test_a_client_that_sends_ahead_is_kept_waiting_and_not_buffered(served):
    async with connected(served) as (_, writer):
        writer.write(post("hang") + bytes(2**26))
        await served.worker.begun.wait()
        for _ in range(2000):
            await asyncio.sleep(0)
        assert writer.transport.get_write_buffer_size() > 2**25


async def test_a_client_that_reads_no_answers_is_served_no_further_until_it_does(served):
    async with connected(served) as (reader, writer):
        writer.write(post("wordy") * 40 + LAST)
        for _ in range(2000):
            await asyncio.sleep(0)
        assert served.worker.served < 30
        assert statuses(responses_in(await reader.read())) == [400] * 40 + [200]


@pytest.mark.parametrize("run", [uvloop.run, asyncio.run])
def test_the_bodies_of_a_run_of_refused_calls_are_dropped_unread(run, monkeypatch):
    read, received = [], connection.Connection.data_received
    monkeypatch.setattr(
        connection.Connection,
        "data_received",
        lambda self, data: read.append(len(data)) or received(self, data),
    )

    async def main():
        async with site() as served, connected(served) as (reader, writer):
            for size in 2, 30_000, 30_000, 30_000:
                writer.write(post(key="wrong", body=body_of(size)))
                assert statuses(responses_in(await reader.readuntil(b"}}"))) == [401]
            assert sum(read) < 30_000
            writer.write(post(key="wrong", body=bytes(MOST)) + post(body=body_of(30_000)) + LAST)
            assert statuses(responses_in(await reader.read())) == [401, 200, 200]

    run(main())


@pytest.mark.parametrize("rollout", ["r", "r" * 201])
def test_a_closed_connection_is_freed_with_no_help_from_the_cycle_collector(rollout):
    """The second id is refused on its head, before the body has come."""

    def left():
        return sum(type(each) is connection.Connection for each in gc.get_objects())

    async def run():
        async with site() as served:
            request = post(rollout, body=body_of(50_000))
            for _ in range(10):
                answers = await converse(served, request[:1000], *[b""] * 10, request[1000:], LAST)
                assert statuses(answers) == [200 if rollout == "r" else 400, 200]
            return left()

    gc.collect()
    gc.disable()
    try:
        assert -left() + uvloop.run(run()) < 5  # A timer that calls share may keep the one that set it.
    finally:
        gc.enable()
