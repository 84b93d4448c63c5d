"""A follower lists and reads side by side, within bounds, whatever its caller does meanwhile."""

import asyncio
import threading
import time
from collections import Counter
from contextlib import contextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from rollbook.client import AsyncRollbook, Unavailable, follow, transport
from rollbook.client.threads import private_loop
from tests.support.waiting import until

ABOUT = {"state": "finished", "metadata": {}, "timeline": 1, "left_out": []}
NAMES, PAGE = [f"r{number}" for number in range(40)], 4


def listing(rows, **end):
    lines = (web.json_response(each).text for each in [*rows, {"end": True, "count": len(rows), **end}])
    return web.Response(text="\n".join(lines))


class Worker:
    """Each rollout has its own shard, so a cursor is the list of those before it."""

    def __init__(self):
        self.asked, self.held, self.dead, self.refused = Counter(), set(), set(), set()

    async def endings(self, request):
        cursor, rows = request.query.get("cursor", "start"), []
        left = [name for name in NAMES if name not in cursor.split(",")]
        for name in [name for name in left if name not in self.dead][:PAGE]:
            rows.append({"rollout": name, "cursor": (cursor := f"{cursor},{name}"), **ABOUT})
        return listing(rows, cursor=cursor, timeline=1, more=len(rows) < len(left), unanswered=[*self.dead])

    async def samples(self, request):
        self.asked[name := request.query["rollouts"]] += 1
        while name in self.held:
            await asyncio.sleep(0.01)
        return web.Response(status=503) if name in self.refused else listing([], rollouts=[ABOUT])

    def feed(self, **options):
        return aiter(AsyncRollbook(self.url, "token", **options).follow(wait=False))


@pytest.fixture
def worker(monkeypatch):
    monkeypatch.setattr(follow, "AT_ONCE", 1)
    worker, app = Worker(), web.Application()
    app.add_routes([web.get("/v1/endings", worker.endings), web.get("/v1/samples", worker.samples)])
    server = TestServer(app)
    with private_loop() as loop:
        asyncio.run_coroutine_threadsafe(server.start_server(), loop).result()
        worker.url = f"http://127.0.0.1:{server.port}"
        yield worker
        worker.held.clear()
        asyncio.run_coroutine_threadsafe(server.close(), loop).result()


async def rest(feed):
    return [ended async for ended in feed]


def names(endings):
    return [each.rollout for each in endings]


async def asked_for(worker, count):
    await asyncio.to_thread(until, lambda: len(worker.asked) >= count, f"{count} to be asked for")


async def test_the_window_spans_pages_and_widens_after_a_wait_up_to_its_limit(worker, monkeypatch):
    monkeypatch.setattr(follow, "WIDEST", 12)
    worker.held = {"r0", "r8", "r20"}
    reading = asyncio.create_task(rest(worker.feed()))
    for first, end in ("r0", 8), ("r8", 20), ("r20", 32):
        await asked_for(worker, end)
        await asyncio.sleep(2 * follow.SLOW_S)
        assert worker.asked == Counter(NAMES[:end])
        worker.held.remove(first)
    assert names(await reading) == NAMES


async def test_a_caller_that_blocks_its_loop_spoils_no_request(worker, monkeypatch):
    monkeypatch.setattr(transport._session, "__defaults__", (1.5,))
    worker.held, feed = set(NAMES[1:]), worker.feed()
    first = await anext(feed)
    await asked_for(worker, PAGE)
    worker.held.clear()
    time.sleep(2)
    assert len(worker.asked) <= follow.ABREAST
    assert names([first, *await rest(feed)]) == NAMES
    assert worker.asked == Counter(NAMES)


async def test_an_outage_that_ends_while_the_caller_is_away_is_no_error(worker):
    worker.refused, feed = {"r1", "r20"}, worker.feed(timeout_s=1)
    seen = [await anext(feed)]
    await asyncio.sleep(1.5)
    worker.refused.remove("r1")
    with pytest.raises(Unavailable, match="r20"):
        async for ended in feed:
            seen += [ended]
    assert names(seen) == NAMES[:20]


async def test_what_was_read_behind_a_dead_shard_is_given_with_cursors_that_skip_nothing(worker):
    worker.held, feed = {"r0"}, worker.feed()
    first = asyncio.ensure_future(anext(feed))
    await asked_for(worker, follow.ABREAST)
    worker.dead = {"r0"}
    seen = [await first, *[await anext(feed) for _ in NAMES[2:]]]
    worker.dead = worker.held = set()
    seen += await rest(feed)
    assert names(seen) == [*NAMES[1:], "r0"]
    assert [each.cursor.split(",")[1:] for each in seen] == [names(seen[: n + 1]) for n in range(len(seen))]
    assert worker.asked["r1"] == 1


async def test_a_follower_that_is_left_leaves_no_thread(worker):
    worker.held, before = {"r1"}, set(threading.enumerate())
    await anext(feed := worker.feed())
    [thread] = set(threading.enumerate()) - before
    await feed.aclose()
    until(lambda: not thread.is_alive(), "its thread to end")


async def test_a_follower_that_is_left_cancels_its_requests_before_their_loop_may_close(worker, monkeypatch):
    """Cancelling one at the moment of that close would print a traceback."""
    requests, pending = [], []

    def submit(*arguments, real=asyncio.run_coroutine_threadsafe):
        requests.append(real(*arguments))
        return requests[-1]

    @contextmanager
    def watched_loop():
        with private_loop() as loop:
            try:
                yield loop
            finally:
                pending.extend(not each.done() for each in requests)

    monkeypatch.setattr(asyncio, "run_coroutine_threadsafe", submit)
    monkeypatch.setattr(follow, "private_loop", watched_loop)
    worker.held = {"r1"}
    await anext(feed := worker.feed())
    await feed.aclose()
    assert pending and not any(pending)
