"""The nginx example while no worker is healthy, as for a moment when a shard changes its leader."""

import asyncio
import socket
from contextlib import AsyncExitStack

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from rollbook.drill.races.proxies import running_proxy
from rollbook.drill.settings import Proxy
from tests.support.waiting import PATIENCE_S


async def unready(_):
    return web.Response(status=503)


async def echo(request):
    return web.Response(body=await request.read())


async def answers(directory, *, awake, frozen):
    """The status, Retry-After and body of three calls in a row."""
    async with AsyncExitStack() as stack:
        ports = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            for _ in range(frozen)
        ]
        for _ in range(awake):
            app = web.Application()
            app.add_routes([web.get("/readyz", unready), web.post("/call", echo)])
            ports.append((await stack.enter_async_context(TestServer(app))).port)
        workers = [f"http://127.0.0.1:{port}" for port in ports]
        url = await stack.enter_async_context(running_proxy(Proxy("nginx"), directory, workers))
        found = []
        for number in range(3):
            limit = aiohttp.ClientTimeout(PATIENCE_S)
            async with aiohttp.request("POST", f"{url}/call", data=str(number), timeout=limit) as answer:
                found.append((answer.status, answer.headers.get("Retry-After"), await answer.text()))
        return found


@pytest.mark.parametrize("frozen", [0, 1])
def test_calls_go_to_a_worker_that_answers_when_none_is_healthy(tmp_path, frozen):
    found = asyncio.run(answers(tmp_path / "proxy", awake=2, frozen=frozen))
    assert found == [(200, None, "0"), (200, None, "1"), (200, None, "2")]


def test_calls_are_told_to_retry_when_no_worker_answers(tmp_path):
    found = asyncio.run(answers(tmp_path / "proxy", awake=0, frozen=1))
    assert [each[:2] for each in found] == [(503, "1")] * 3
