"""The rank and the session that a model server is told."""

from aiohttp import web

from rollbook.core.engine_queues import EngineQueue
from rollbook.core.worker.engines import Health
from rollbook.engines.servers.pool import reaching_by
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.waiting import now


async def ranks_asked(engine, placed_on, *, ranks=4, state="ok", retry=0):
    engine.seen.clear()
    async with Upstreams([engine.url]) as upstreams:
        upstreams.pool.obey([Health(engine.url, state, ranks=ranks)])
        if visit := upstreams.pool.visit():
            visit.told(EngineQueue(engine.url, placed_on))
        with reaching_by(now() + 30, retry, visit):
            await upstreams.generate("task-7", b"{}")
    return [headers.get("X-data-parallel-rank") for headers, _ in engine.seen]


async def test_a_lone_server_may_be_a_router_and_gets_a_session_but_no_rank(start_engine):
    engine = await start_engine()
    assert await ranks_asked(engine, None, ranks=1) == [None]
    [(headers, _)] = engine.seen
    assert headers["X-Session-ID"] == headers["X-SMG-Routing-Key"] == "task-7"


async def test_a_rollout_with_no_rank_that_exists_still_keeps_to_one(start_engine):
    engine = await start_engine()
    [rank] = await ranks_asked(engine, None)
    assert rank in "0123" and await ranks_asked(engine, 7) == [rank]


async def test_a_server_that_has_shrunk_is_asked_again_with_no_rank(start_engine):
    engine, message = await start_engine(), "data_parallel_rank 3 is out of range [0, 2)."
    engine.script = [web.json_response({"error": {"message": message}}, status=400)]
    assert await ranks_asked(engine, 3) == ["3", None]


async def test_a_call_does_not_insist_on_a_rank_that_may_be_broken(start_engine):
    engine = await start_engine()
    engine.script = [web.Response(status=500), web.Response(status=500)]
    assert await ranks_asked(engine, 3) == ["3", "3", None]
    assert await ranks_asked(engine, 3, retry=2) == [None]
    assert await ranks_asked(engine, 3, state="hung", retry=2) == [None]
    assert await ranks_asked(engine, 3, state="hung") == ["3"]  # Or every rollout would meet the hung rank.


async def test_a_worker_that_has_not_heard_of_the_ranks_trusts_the_rollouts(start_engine):
    engine, other = await start_engine(), await start_engine()
    async with Upstreams([engine.url, other.url]) as upstreams:
        (visit := upstreams.pool.visit()).told(EngineQueue(engine.url, 3))
        with reaching_by(now() + 30, 0, visit):
            await upstreams.generate("task-7", b"{}")
    assert [headers["X-data-parallel-rank"] for headers, _ in engine.seen] == ["3"]
