"""A follower gives rollouts in order, so it leaves a worker that is far slower than its others."""

import asyncio
from collections import Counter

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from rollbook.client import AsyncRollbook, follow

WORKERS, ROUNDS = 12, 4


async def requests_to_each(slow):
    names, asked = [f"r{number}" for number in range(ROUNDS * follow.ABREAST)], Counter()
    about = {"state": "finished", "metadata": {}, "timeline": 1, "left_out": []}

    def listing(rows, **end):
        lines = (web.json_response(each).text for each in [*rows, {"end": True, "count": len(rows), **end}])
        return web.Response(text="\n".join(lines))

    def worker(number):
        async def endings(_):
            rows = [{"rollout": name, "cursor": name, **about} for name in names]
            return listing(rows, cursor=names[-1], timeline=1, more=False)

        async def samples(request):
            asked[number] += 1
            await asyncio.sleep(slow.get(number, 0))
            return listing([], rollouts=[about for _ in request.query["rollouts"].split(",")])

        app = web.Application()
        app.add_routes([web.get("/v1/endings", endings), web.get("/v1/samples", samples)])
        return TestServer(app)

    servers = [worker(number) for number in range(WORKERS)]
    await asyncio.gather(*(each.start_server() for each in servers))
    try:
        book = AsyncRollbook([f"http://127.0.0.1:{each.port}" for each in servers], "token")
        assert [ended.rollout async for ended in book.follow(wait=False)] == names
    finally:
        await asyncio.gather(*(each.close() for each in servers))
    return asked


@pytest.fixture(autouse=True)
def one_rollout_a_request(monkeypatch):
    monkeypatch.setattr(follow, "AT_ONCE", 1)


async def test_a_slow_worker_is_asked_for_samples_once():
    assert (await requests_to_each({3: 1}))[3] == 1


async def test_workers_that_are_slow_alike_are_kept():
    asked = await requests_to_each(dict.fromkeys(range(WORKERS), 0.3))
    assert list(asked.values()) == [ROUNDS] * follow.ABREAST
