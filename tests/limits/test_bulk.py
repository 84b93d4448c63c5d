"""Costly control requests take bounded room, and a bounded part of each turn of the loop."""

import asyncio
import gc
import time
from itertools import pairwise
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.protocol.workers.bulk import Bulk, Lane, Turns
from rollbook.protocol.workers.scheduler import TURN_S
from rollbook.server.control_api import listings
from rollbook.server.http.leftovers import Leftovers


async def test_a_lane_keeps_order_and_frees_room_however_a_request_ends():
    lane, inside, go = Lane(4, "forks"), [], asyncio.Event()

    async def request(name, size):
        await lane.take(size)
        inside.append(name)
        await go.wait()

    tasks = [asyncio.create_task(request(*each)) for each in zip("abcde", (99, 1, 2, 2, 1), strict=True)]
    await asyncio.sleep(0)
    assert inside == ["a", "b"]
    tasks[0].cancel()
    tasks[2].cancel()
    go.set()
    await asyncio.wait(tasks)
    await asyncio.sleep(0)
    assert (inside, lane._free) == (["a", "b", "d", "e"], 4)


async def test_a_request_that_finds_no_room_in_time_is_refused():
    lane = Lane(2, "forks", 0.01)
    await lane.take()
    await lane.take()
    with pytest.raises(ApiError) as refusal:
        await lane.take()
    assert (refusal.value.status, refusal.value.code) == (503, "worker_busy")


async def test_a_crowd_of_listings_takes_little_of_each_turn_and_each_gets_its_share():
    steps, seen = [], [0]
    turns = Turns(lambda: len(steps) * TURN_S / 2.5)

    async def listing(name):
        for _ in range(3):
            steps.append(name)
            await asyncio.sleep(0)
        return name

    async def request(name):
        return await turns.share(listing(name))

    crowd = asyncio.gather(*map(request, range(200)))
    while not crowd.done():
        await asyncio.sleep(0)
        seen.append(len(steps))
    assert crowd.result() == [*range(200)]
    assert max(later - earlier for earlier, later in pairwise(seen)) <= 6
    assert len(set(steps[:300])) == 200


async def test_shared_work_keeps_its_own_time_limits_and_errors():
    async def work():
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.001):
                await asyncio.Future()
        raise KeyError

    with pytest.raises(KeyError):
        await Turns(float).share(work())


async def test_a_crowd_of_large_calls_that_fail_together_costs_one_collection(monkeypatch):
    collections, leftovers = [], Leftovers()
    monkeypatch.setattr(gc, "collect", lambda: collections.append(1))
    monkeypatch.setattr(time, "thread_time", lambda: 60 * len(collections))
    for _ in range(1000):
        leftovers.add(2**21)
        await asyncio.sleep(0)
    await asyncio.sleep(0.01)
    assert collections == [1]


async def test_calls_have_the_loop_for_a_while_after_one_long_step():
    began = []

    async def listing():
        for _ in range(2):
            began.append(time.monotonic())
            await asyncio.sleep(0)

    await Turns(lambda: 0.2 * len(began)).share(listing())
    assert began[1] - began[0] > 0.15


async def test_readers_of_large_samples_take_room_by_their_size(monkeypatch):
    building, counts = set(), []

    async def outlines_of(_):
        steps = [SimpleNamespace(size=limits.WORKER_CONTROL_BYTES // 8)] * 2
        yield [SimpleNamespace(steps=steps, deleted=False)]

    async def build(request, harvest, outlines, *_):
        async for _ in outlines:
            building.add(task := asyncio.current_task())
            await asyncio.sleep(0.001)
            counts.append(len(building))
            building.remove(task)

    monkeypatch.setattr(listings, "SampleReader", lambda *_, **__: SimpleNamespace(outlines_of=outlines_of))
    monkeypatch.setattr(listings, "_samples", build)
    request = AsyncMock(worker=SimpleNamespace(bulk=Bulk()), query=Mock(), take_room=Lane.take)
    await asyncio.gather(*(listings.rollout_samples(request) for _ in range(20)))
    assert len(counts) == 20 and max(counts) <= 4
