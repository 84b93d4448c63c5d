"""A call's way to a model server that works, by its deadline."""

import asyncio
import socket
from unittest.mock import Mock

import pytest
from aiohttp import web

from rollbook.adapters.net.client_socket import ignore_peer
from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.core.worker.engines import Health
from rollbook.engines.servers import pool as engine_pool
from rollbook.engines.servers import probe as engine_probe
from rollbook.engines.servers.pool import Member, reaching_by
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.waiting import now
from rollbook.protocol.workers.engine_monitor import Sign
from rollbook.stub import Model
from rollbook.stub.answers import Engine as Flavour
from rollbook.stub.server import make_app
from tests.front.conftest import Engine as Played
from tests.front.conftest import serving

LEFT_S = 2.0
"""Of its deadline, for a call that has waited through the longest pause."""


@pytest.fixture(params=["frozen", "silent"])
def dead_url(request):
    """A frozen process's kernel still makes connections. With its queue full, it ignores them too."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener, socket.socket() as filler:
        if request.param == "silent":
            filler.connect(listener.getsockname())
        yield f"http://127.0.0.1:{listener.getsockname()[1]}/v1"


def rollout_of(upstreams, url):
    return next(name for name in map(str, range(999)) if upstreams.pool.ranking(name)[0] == url)


async def generate(upstreams, rollout, left_s=LEFT_S):
    async with asyncio.timeout(20):
        with reaching_by(now() + left_s):
            return await upstreams.generate(rollout, b"{}")


async def test_a_call_with_little_time_left_leaves_a_dead_server_for_another(start_engine, dead_url):
    engine = await start_engine()
    async with Upstreams([dead_url, engine.url]) as upstreams:
        await generate(upstreams, rollout_of(upstreams, dead_url))
    assert len(engine.seen) == 1


@pytest.mark.parametrize("dead_url", ["silent"], indirect=True)
async def test_connecting_ends_at_the_deadline(dead_url):
    async with Upstreams([dead_url]) as upstreams:
        with pytest.raises(ApiError, match="within 30 s"):
            await generate(upstreams, "r", 0.2)


async def test_a_generation_that_outlasts_the_deadline_is_left_alone(start_engine):
    busy, idle = await start_engine(), await start_engine()
    busy.script = ["hang"]
    async with Upstreams([busy.url, idle.url]) as upstreams:
        call = asyncio.create_task(generate(upstreams, rollout_of(upstreams, busy.url)))
        await asyncio.wait([call], timeout=LEFT_S + 0.2)
        assert not call.done() and not idle.seen and not busy.left.is_set()
        call.cancel()


async def test_a_hung_server_loses_new_calls_then_waiting_ones_and_gets_its_rollouts_back(start_engine):
    hung, sound = await start_engine(), await start_engine()
    hung.script = ["hang"]
    async with Upstreams([hung.url, sound.url]) as upstreams:
        rollout = rollout_of(upstreams, hung.url)
        waiting = asyncio.create_task(generate(upstreams, rollout, 30))
        await hung.hanging.wait()
        upstreams.pool.obey([Health(hung.url, "hung")])
        assert (await generate(upstreams, rollout)).restarts == 0 and not waiting.done()
        upstreams.pool.obey([Health(hung.url, "hung", move=True)])
        assert (await waiting).restarts == 1
        await hung.left.wait()
        upstreams.pool.obey([Health(hung.url, "ok")])
        await generate(upstreams, rollout)
    assert (len(hung.seen), len(sound.seen)) == (2, 2)


async def test_a_call_that_was_just_moved_is_not_moved_back(start_engine, monkeypatch):
    """Or two full servers could pass a long generation between them for ever."""
    one, other = await start_engine(), await start_engine()
    one.script, other.script = ["hang"], ["hang"]
    async with Upstreams([one.url, other.url]) as upstreams:
        call = asyncio.create_task(generate(upstreams, rollout_of(upstreams, one.url), 30))
        for engine in one, other:
            await engine.hanging.wait()
            upstreams.pool.obey([Health(engine.url, "hung", move=True)])
        assert not (await asyncio.wait([call], timeout=0.6))[0]
        monkeypatch.setattr(engine_pool, "MOVE_AGAIN_S", 0)
        upstreams.pool.obey([Health(other.url, "hung", move=True)])
        assert (await call).restarts == 2


async def test_a_clients_last_retry_goes_to_another_server(start_engine):
    home, other = await start_engine(), await start_engine()
    async with Upstreams([home.url, other.url]) as upstreams:
        for retry, counts in enumerate([(1, 0), (2, 0), (2, 1)]):
            with reaching_by(now() + 30, retry):
                await upstreams.generate(rollout_of(upstreams, home.url), b"{}")
            assert (len(home.seen), len(other.seen)) == counts


async def test_a_server_that_dies_and_returns_is_not_blamed_on_the_way_to_it(start_engine, monkeypatch):
    monkeypatch.setattr(engine_pool, "CUT_OFF_S", 0)
    engine = await start_engine()
    async with Upstreams([engine.url]) as upstreams:
        pool, answers = upstreams.pool, [False, False, True]
        (member,) = pool.listed.values()

        async def ping():
            return answers.pop(0)

        monkeypatch.setattr(member.probe, "ping", ping)
        for state in "ok", "unreachable", "ok":
            pool.obey([Health(engine.url, state)])
            assert pool.check_the_way() is None
            await member.pinging
        assert (pool.check_the_way(), answers) == (None, [])


def member_at(port):
    return Member(f"http://127.0.0.1:{port}/v1", Engine())


@pytest.mark.parametrize(
    ("sglang", "pause"),
    [(False, b"/pause?mode=keep"), (False, b"/pause?mode=abort"), (True, b"/pause_generation")],
)
async def test_either_engine_is_seen_to_be_paused(sglang, pause):
    async with serving(make_app(Model(), engine=Flavour(sglang=sglang))) as port:
        member = member_at(port)
        assert await member.probe.paused() is False and await member.probe.progress() is Sign.PROGRESS
        await member.server.exchange(pause, b"{}", root=True)
        assert await member.probe.paused() is True
        assert b'"requests":0' in (await member.server.exchange(b"/stats", None, root=True)).body
        member.server.close()


@pytest.mark.parametrize(("status", "sound"), [(200, True), (404, True), (401, False), (502, False)])
async def test_a_server_that_would_turn_every_call_away_is_failing(status, sound):
    async def models(_):
        return web.Response(status=status)

    app = web.Application()
    app.router.add_get("/v1/models", models)
    async with serving(app) as port:
        member = member_at(port)
        found = await member.probe.ping()
        assert found is True if sound else found[0] == "failing"
        member.server.close()


async def test_an_engine_with_no_check_of_its_own_is_asked_for_one_token(start_engine):
    engine = await start_engine()
    engine.script = [web.Response(status=500), web.Response(status=503)]
    member = Member(engine.url, Engine())
    assert await member.probe.ping() is True
    assert [await member.probe.progress() for _ in range(3)] == [Sign.NONE, Sign.PAUSED, Sign.PROGRESS]
    assert all((body["model"], body["max_tokens"]) == ("m", 1) for _, body in engine.seen)
    member.server.close()


@pytest.mark.parametrize(("step", "sign"), [(1, Sign.PROGRESS), (0, Sign.NONE)])
async def test_a_full_engine_is_told_from_a_hung_one_by_its_count_of_tokens(monkeypatch, step, sign):
    monkeypatch.setattr(engine_probe, "_COUNT_EVERY_S", 0.01)
    monkeypatch.setattr(engine_probe, "PROGRESS_S", 20 if step else 0.3)
    app, scrapes = web.Application(), iter(range(10**6))

    async def queue(_):
        await asyncio.Future()

    async def metrics(_):
        number = next(scrapes)
        return web.Response(
            text=f'http_requests_total {number}\nvllm:generation_tokens_total{{a="b"}} {step * number}\n'
        )

    app.router.add_post("/v1/chat/completions", queue)
    app.router.add_get("/metrics", metrics)
    async with serving(app) as port:
        member = member_at(port)
        assert await member.probe.progress() is sign
        member.server.close()


async def test_a_worker_that_lost_a_server_first_is_healthy_again_once_it_is_down_for_everybody(monkeypatch):
    clock = [0.0]
    monkeypatch.setattr(engine_pool, "now", lambda: clock[0])
    pool = engine_pool.Pool([url := "http://127.0.0.1:9/v1"], Engine())
    (member,) = pool.listed.values()

    async def refused():
        return False

    async def problem_after_a_while(state):
        for _ in range(20):
            clock[0] += 1
            pool.obey([Health(url, state)])
            problem = pool.check_the_way()
            await member.pinging
        return problem

    monkeypatch.setattr(member.probe, "ping", refused)
    assert "cannot reach" in await problem_after_a_while("ok")
    assert await problem_after_a_while("down") is None


async def unanswered(request):
    await asyncio.Future()


@pytest.mark.parametrize("has_other", [True, False])
async def test_calls_leave_a_lost_machine_with_no_verdict_but_only_for_one_that_answers(has_other):
    """The machine has taken one request. Its listener's queue is then full, so it answers no packet."""
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener, socket.socket() as filler:
        listener.setblocking(False)
        url, sound, app = f"http://127.0.0.1:{listener.getsockname()[1]}/v1", Played(), web.Application()
        app.router.add_post("/v1/chat/completions", sound.complete)
        app.router.add_get("/v1/models", sound.models if has_other else unanswered)
        async with serving(app) as port, Upstreams([url, f"http://127.0.0.1:{port}/v1"]) as upstreams:
            call = asyncio.create_task(generate(upstreams, rollout_of(upstreams, url), 30))
            with (await asyncio.get_running_loop().sock_accept(listener))[0] as taken:
                filler.connect(listener.getsockname())
                await asyncio.get_running_loop().sock_recv(taken, 1)
                assert not (await asyncio.wait([call], timeout=engine_pool.LOST_S + 1))[0]
                ignore_peer(taken)
                if has_other:
                    assert (await asyncio.wait_for(call, 12)).restarts == 1
                else:
                    assert not (await asyncio.wait([call], timeout=engine_pool.LOST_S + 1))[0]
                    call.cancel()


class Outage:
    """Three servers on a clock that the test turns. The first holds a try, and falls silent at 0."""

    def __init__(self, monkeypatch, moves=0):
        self.time = self.packet_at = 0.0
        monkeypatch.setattr(engine_pool, "now", lambda: self.time)
        monkeypatch.setattr(engine_pool.Pool, "_listen_later", Mock())
        monkeypatch.setattr(Member, "ping_unless_heard", Mock())
        self.pool = engine_pool.Pool([f"http://127.0.0.1:{port}/v1" for port in (1, 2, 3)], Engine())
        self.silent, self.second, self.third = self.pool.listed.values()
        self.silent.server.silences_s = lambda: [self.time - self.packet_at]
        this = Mock(began=0.0, sent=True, journey=Mock(moves=moves))
        self.silent.tries.add(this)
        self.move = this.limit.hasten

    def run_until(self, end, *answering):
        while self.time < end:
            self.time += 0.25
            for member in answering:
                member.heard = self.time
            self.pool._leave_the_lost()


@pytest.mark.parametrize("blip_s", [1.75, 3, 10])
async def test_calls_stay_at_a_server_that_answers_a_keep_alive_after_each_blip(monkeypatch, blip_s):
    outage = Outage(monkeypatch)
    for _ in range(2):
        outage.run_until(outage.time + blip_s)
        outage.run_until(outage.time + 1.25, outage.second)
        outage.packet_at = outage.time
    assert not outage.move.called and not outage.silent.shunned and not outage.third.shunned


@pytest.mark.parametrize("moves", [0, 1])
async def test_a_call_leaves_a_lost_machine_within_3_s_for_one_that_answers_even_if_it_has_moved(
    monkeypatch, moves
):
    outage = Outage(monkeypatch, moves)
    outage.run_until(2.75, outage.third)
    assert outage.move.called
    assert {outage.pool.choose(str(rollout), {}) for rollout in range(20)} == {outage.third.url}
