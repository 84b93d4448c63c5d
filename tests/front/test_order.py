"""A rollout's requests leave the worker's front in the order in which they reached the host."""

import asyncio
import contextlib
import json
import socket
import time
from unittest.mock import patch

import uvloop
from aiohttp import web

from rollbook.core.errors import ApiError
from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.workers import scheduler
from rollbook.server.calls.model_api import add_routes
from rollbook.server.http import arrival
from rollbook.server.http.arrival import TICK_S
from tests.front.conftest import Worker, serving


def on_uvloop(test):
    """A worker's own loop, since it matters how many turns that takes to start a connection."""

    async def run():
        worker, app = Worker(), web.Application()
        worker.error = ApiError(400, "seen", "The worker has noted it.")
        add_routes(app, worker, Models([Upstreams([])]), "token")
        async with serving(app) as port:
            with contextlib.ExitStack() as stack:
                await test(worker, lambda: stack.enter_context(socket.create_connection(("127.0.0.1", port))))

    return lambda: uvloop.run(run())


def request(retry, rollout="r", text="Go."):
    body = json.dumps({"model": "m", "messages": [{"role": "user", "content": text}]})
    head = f"POST /r/{rollout}/v1/chat/completions HTTP/1.1\r\nHost: x\r\nx-api-key: token\r\n"
    return f"{head}x-stainless-retry-count: {retry}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()


def stall():
    """The worker's loop stands still, for long enough that the kernel's clock moves."""
    time.sleep(5 * TICK_S)


async def served(worker, count):
    """The retry counts of rollout `r`, in the order in which they went on."""
    async with asyncio.timeout(20):
        while len(counts := [each.retry for each in worker.requests if each.rollout == "r"]) < count:
            await asyncio.sleep(0.01)
    return counts


@on_uvloop
async def test_a_retry_goes_ahead_of_a_crowd_but_not_of_its_own_first_try(worker, connect):
    for number in range(100):
        connect().sendall(request(0, f"crowd-{number}"))
    for retry, rollout in (0, "r"), (1, "r"), (1, "other"):
        connect().sendall(request(retry, rollout))
    with patch.object(scheduler, "TURN_S", -1):
        assert await served(worker, 2) == [0, 1]
    assert [each.rollout for each in worker.requests].index("other") < 50


@on_uvloop
async def test_a_retry_on_an_open_connection_waits_for_a_first_try_in_the_accept_queue(worker, connect):
    used = connect()
    await asyncio.sleep(0.05)
    connect().sendall(request(0))
    stall()
    used.sendall(request(1))
    assert await served(worker, 2) == [0, 1]


@on_uvloop
async def test_a_request_whose_end_comes_only_once_its_start_is_read_stays_ahead(worker, connect):
    """As when it is larger than the socket's buffer."""
    first, whole = connect(), request(0)
    first.sendall(whole[:-1])
    time.sleep(1)
    connect().sendall(request(1))
    with patch.object(arrival, "_REFILL_S", 20):
        for _ in range(20):
            await asyncio.sleep(0)
        first.sendall(whole[-1:])
        assert await served(worker, 2) == [0, 1]


async def overtake_upload(worker, connect, bytes_each_time):
    slow, whole = connect(), request(0, text="x" * 10_000)
    sent = slow.send(whole[:500])
    stall()
    connect().sendall(request(1))
    async with asyncio.timeout(20):
        while not worker.requests:
            sent += slow.send(whole[sent : sent + bytes_each_time])
            await asyncio.sleep(0.01)
    slow.sendall(whole[sent:])
    assert await served(worker, 2) == [1, 0]


@on_uvloop
async def test_a_stalled_upload_holds_nothing_up(worker, connect):
    await overtake_upload(worker, connect, 0)


@on_uvloop
async def test_a_slow_upload_holds_nothing_up(worker, connect):
    await overtake_upload(worker, connect, 1)


@on_uvloop
async def test_the_wait_in_the_kernel_counts_against_a_calls_deadline(worker, connect):
    connect().sendall(request(0))
    time.sleep(0.5)
    await served(worker, 1)
    assert worker.waits[0] > 0.4
