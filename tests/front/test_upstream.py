import asyncio
import socket

import pytest
from aiohttp import web

from rollbook.core.errors import ApiError
from rollbook.engines.upstream import Upstreams
from tests.wire.samples import answer


@pytest.fixture
def dead_url():
    with socket.socket() as sock:
        sock.bind(("127.0.0.1", 0))  # Ours, and not listening.
        yield f"http://me:secret@127.0.0.1:{sock.getsockname()[1]}/v1"


def test_rollouts_spread_out_and_move_only_when_their_server_goes():
    urls = [f"http://engine-{i}/v1" for i in range(4)]
    everyone, reordered, fewer = Upstreams(urls), Upstreams(urls[::-1]), Upstreams(urls[1:])
    homes = {f"r{i}": everyone.pool.ranking(f"r{i}")[0] for i in range(400)}
    assert all(70 < list(homes.values()).count(url) < 130 for url in urls)
    assert all(reordered.pool.ranking(rollout)[0] == home for rollout, home in homes.items())
    assert all(fewer.pool.ranking(rollout)[0] == home for rollout, home in homes.items() if home != urls[0])


async def test_a_rollout_sticks_to_a_live_server(start_engine, dead_url):
    engines = [await start_engine(), await start_engine()]
    async with Upstreams([dead_url, *(engine.url for engine in engines)]) as upstreams:
        rollout = next(r for r in map(str, range(999)) if upstreams.pool.ranking(r)[0] == dead_url)
        for _ in range(4):
            await upstreams.generate(rollout, b"{}")
    assert sorted(len(engine.seen) for engine in engines) == [0, 4]


async def test_aborts_errors_and_dropped_connections_are_retried(start_engine):
    engine = await start_engine()
    engine.script = [answer(finish_reason="abort"), web.Response(status=503), "drop", answer(tokens=[9])]
    async with Upstreams([engine.url]) as upstreams:
        assert (await upstreams.generate("r", b"{}")).token_ids == [9]


async def test_retries_are_bounded_however_many_servers_there_are(start_engine):
    engines = [await start_engine() for _ in range(6)]
    for engine in engines:
        engine.script = [web.Response(status=500)]
    async with Upstreams([engine.url for engine in engines]) as upstreams:
        with pytest.raises(ApiError, match="answered 500") as caught:
            await upstreams.generate("r", b"{}")
    assert caught.value.status == 503 and sum(len(engine.seen) for engine in engines) == 4


async def test_no_server_is_a_503_that_shows_no_password(dead_url, caplog):
    async with Upstreams([dead_url]) as upstreams:
        with pytest.raises(ApiError, match="could not be reached") as caught:
            await upstreams.generate("r", b"{}")
    assert caught.value.status == 503 and "secret" not in caught.value.message + caplog.text


async def test_generations_do_not_queue_for_a_connection(start_engine):
    engine = await start_engine()
    engine.script = ["hang"] * 120  # aiohttp's default limit is 100.
    async with Upstreams([engine.url]) as upstreams:
        calls = [asyncio.create_task(upstreams.generate("r", b"{}")) for _ in engine.script]
        while engine.script:
            await asyncio.sleep(0.01)
        assert not any(call.done() for call in calls)
        for call in calls:
            call.cancel()
        await asyncio.wait(calls)
