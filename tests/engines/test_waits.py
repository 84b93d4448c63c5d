"""No wait for one model server outlasts that server's health or its place on the list."""

import asyncio
import json
import math
from contextlib import ExitStack, asynccontextmanager

import pytest

from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.core.worker.engines import Health, Sighting
from rollbook.engines.servers import pauses as engine_pauses
from rollbook.engines.servers import pool as engine_pool
from rollbook.engines.servers.engine_http import Answer
from rollbook.engines.servers.probe import EngineProbe
from rollbook.engines.upstream import Upstreams
from rollbook.wire.engine_extras import Span
from tests.engines.reciter import Reciter, ask
from tests.sim.lookouts import Cluster, in_virtual_time
from tests.support.steady_clock import steadily


@asynccontextmanager
async def two_servers(**settings):
    """Rollout `r` goes to the first, which aborts its reply once."""
    engines = [Reciter("vllm", "Plain text."), Reciter("vllm", "Plain text.")]
    with ExitStack() as stack:
        for engine in engines:
            engine.url = stack.enter_context(engine.serve()) + "/v1"
        urls = [each.url for each in engines]
        async with Upstreams(urls, Engine(**settings)) as upstreams, asyncio.timeout(20):
            first, second = sorted(engines, key=lambda each: upstreams.pool.ranking("r").index(each.url))
            first.aborts = [2]
            try:
                yield upstreams, first, second
            finally:
                first.silent_on = second.silent_on = None


async def asked(engine, path, times=1):
    while engine.paths[path] < times:
        await asyncio.sleep(0.01)


@steadily
async def test_the_rest_waits_for_the_server_that_aborted_it_and_has_the_new_version():
    async with two_servers() as (upstreams, first, second):
        first.paused, upstreams._weight_version = True, lambda: "old"
        call = asyncio.create_task(ask(upstreams, "ids", {}))
        await asyncio.wait(
            [call, asyncio.create_task(asked(first, "/is_paused", 3))], return_when="FIRST_COMPLETED"
        )
        upstreams._weight_version, first.paused = lambda: "new", False
        assert (await call).spans == (Span("old", 0, 2), Span("new", 2, len(first.tokens)))
        assert not second.requests


@steadily
async def test_the_rest_leaves_a_paused_server_that_is_removed():
    async with two_servers() as (upstreams, first, second):
        first.paused = True
        upstreams.pool.use([first.url])
        call = asyncio.create_task(ask(upstreams, "ids", {}))
        await asked(first, "/is_paused", 2)
        upstreams.pool.use([second.url])
        assert ((await call).token_ids, second.generated) == (first.tokens, len(first.tokens) - 2)


@steadily
async def test_a_question_is_taken_back_from_a_server_that_has_hung():
    async with two_servers() as (upstreams, first, second):
        first.silent_on = "/detokenize"
        call = asyncio.create_task(ask(upstreams, "ids", {}))
        await asked(first, "/detokenize")
        upstreams.pool.obey([Health(first.url, "hung")])
        made = await call
        assert (made.token_ids, made.restarts, second.generated) == (first.tokens, 0, len(first.tokens) - 2)


@pytest.mark.parametrize("aborts, moves", [([2], False), ([0], False), ([1, 2, 3], True)])
@steadily
async def test_an_aborted_reply_stays_with_its_prefix_cache_unless_that_server_only_aborts(
    aborts, moves, monkeypatch
):
    monkeypatch.setattr("rollbook.engines.upstream._BETWEEN_UPDATES_S", 600)
    async with two_servers() as (upstreams, first, second):
        first.aborts = list(aborts)
        assert ((await ask(upstreams, "ids", {})).token_ids, bool(second.requests)) == (first.tokens, moves)


@steadily
async def test_questions_that_no_server_answers_end_in_a_503(monkeypatch):
    monkeypatch.setattr(engine_pool, "QUESTION_S", 0.05)
    async with two_servers(update_patience_s=0.3) as (upstreams, first, second):
        first.silent_on = second.silent_on = "/v1/models"
        with pytest.raises(ApiError, match=r"unanswered|timed out"):
            await upstreams.models("r")


@steadily
async def test_questions_are_put_again_for_as_long_as_an_update_may_last(monkeypatch):
    monkeypatch.setattr(engine_pool, "QUESTION_S", 0.05)
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 0)
    async with two_servers() as (upstreams, first, second):
        first.silent_on = second.silent_on = "/detokenize"
        call = asyncio.create_task(ask(upstreams, "ids", {}))
        waiting = asyncio.create_task(asked(second, "/detokenize", 4))
        await asyncio.wait([call, waiting], return_when="FIRST_COMPLETED")
        first.silent_on = second.silent_on = None
        waiting.cancel()
        assert (await call).token_ids == first.tokens


@steadily
async def test_the_rest_leaves_a_server_that_stays_paused_for_one_that_is_not(monkeypatch):
    monkeypatch.setattr(engine_pauses, "STEADY_S", 0.05)
    async with two_servers() as (upstreams, first, second):
        first.paused = True
        made = await ask(upstreams, "ids", {})
        assert (made.token_ids, second.generated) == (first.tokens, len(first.tokens) - 2)


async def test_after_a_long_update_it_does_not_rush_to_the_first_server_that_resumes(monkeypatch):
    clock = [0.0]
    monkeypatch.setattr(engine_pauses, "now", lambda: clock[0])

    async def paused(server):
        clock[0] += 0.5
        return clock[0] < {"first": 32, "second": 30}[server.name]

    class Server:
        shunned = False

        def __init__(self, name):
            self.name = name

    monkeypatch.setattr(engine_pauses, "_stays_paused", paused)
    monkeypatch.setattr(engine_pauses.random, "choice", lambda listed: listed[-1])
    pool = engine_pool.Pool([], Engine())
    pool.listed = {name: Server(name) for name in ("first", "second")}
    assert await engine_pauses.Pauses(pool).wait_out("first", 20) == ("first", 0)


@steadily
async def test_a_pause_that_never_ends_uses_up_the_patience(monkeypatch):
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 0)
    async with two_servers(update_patience_s=0.3) as (upstreams, first, second):
        for engine in first, second:
            engine.paused, engine.aborts = True, [0] * 1000
        with pytest.raises(ApiError, match=r"in [23] tries"):
            await ask(upstreams, "ids", {})


class Ranks:
    """vLLM with two data parallel ranks, of which the second shows a request and counts no tokens."""

    def __init__(self, second):
        self.second, self.tokens, self.step, self.asked = second, 0, 1, []

    async def exchange(self, path, body, *, root=False, headers=b""):
        if path == b"/metrics":
            self.tokens += self.step * (self.second != "paused")
            lines = ("num_requests_running", 0, 1), ("num_requests_running", 1, 1)
            lines += ("generation_tokens_total", 0, self.tokens), ("generation_tokens_total", 1, 7)
            text = "".join('vllm:%s{engine="%d",model_name="m"} %d.0\n' % line for line in lines)  # noqa: UP031
            return Answer(200, {}, text.encode())
        if path == b"/is_paused" and self.second == "frozen":  # vLLM puts that question to every rank.
            await asyncio.sleep(3600)
        if body:
            self.asked.append(headers)
            await asyncio.sleep(0 if self.second == "idle" else 3600)
        return Answer(200, {}, b"{}")


@pytest.mark.parametrize("second, questions", [("hung", 1), ("idle", 1), ("paused", 0)])
@in_virtual_time
async def test_a_rank_is_hung_if_it_alone_counts_no_tokens_and_makes_none_on_request(second, questions):
    probe = EngineProbe(server := Ranks(second), token_in=False)
    assert [await probe.has_hung_rank() for _ in range(2)] == [False, second == "hung"]
    assert server.asked == [b"X-data-parallel-rank: 1\r\n"] * questions
    server.second = "idle"
    assert not await probe.has_hung_rank()


@in_virtual_time
async def test_a_rank_is_hung_though_it_keeps_the_server_from_saying_whether_it_is_paused():
    probe = EngineProbe(server := Ranks("frozen"), token_in=False)
    assert [await probe.has_hung_rank() for _ in range(2)] == [False, True]
    server.step = 0  # The other gets no more calls.
    assert [await probe.has_hung_rank() for _ in range(2)] == [True, True]


class QuietRanks:
    """vLLM with three ranks and no route that says whether it is paused."""

    def __init__(self, running):
        self.running, self.tokens, self.stopped = running, 0, set()

    async def exchange(self, path, body, *, root=False, headers=b""):
        if path == b"/metrics":
            line = 'vllm:num_requests_running{{engine="{0}"}} {1}\n'
            line += 'vllm:generation_tokens_total{{engine="{0}"}} {2}\n'
            ranks = (0, 1, self.tokens), (1, self.running, 7), (2, self.running, 7)
            return Answer(200, {}, "".join(line.format(*each) for each in ranks).encode())
        while body and int(headers.split()[1]) in self.stopped:
            await asyncio.sleep(0.1)
        return Answer(200 if body else 404, {}, b"{}")


@pytest.mark.parametrize("running", [0, 1])
@pytest.mark.parametrize("stopped, hung", [(set(), False), ({2}, True), ({1, 2}, True), ({0, 1, 2}, False)])
@in_virtual_time
async def test_a_rank_is_hung_whatever_its_gauge_says_and_only_if_another_is_not(running, stopped, hung):
    probe = EngineProbe(server := QuietRanks(running), token_in=False)
    assert not await probe.has_hung_rank()
    server.tokens, server.stopped = 9, stopped
    assert await probe.has_hung_rank() == hung


class SglangsRanks(QuietRanks):
    async def exchange(self, path, body, *, root=False, headers=b""):
        if path == b"/v1/loads":
            loads = [{"dp_rank": rank, "timestamp": at} for rank, at in enumerate([self.tokens, 7.5, 7.5])]
            return Answer(200, {}, json.dumps({"loads": loads}).encode())
        return await super().exchange(b"/other", body, headers=headers)


@pytest.mark.parametrize("stopped, hung", [(set(), False), ({2}, True), ({0, 1, 2}, False)])
@in_virtual_time
async def test_so_is_one_of_sglangs(stopped, hung):
    probe = EngineProbe(server := SglangsRanks(1), token_in=False)
    assert not await probe.has_hung_rank()
    server.tokens, server.stopped = 9, stopped
    assert await probe.has_hung_rank() == hung


@pytest.mark.parametrize("pause_s", range(20, 40))
@in_virtual_time
async def test_no_rank_is_hung_for_coming_out_of_a_pause_a_moment_after_another(pause_s):
    probe = EngineProbe(server := QuietRanks(1), token_in=False)
    await probe.has_hung_rank()
    server.tokens, server.stopped = 9, {0, 1, 2}
    for rank in server.stopped:
        asyncio.get_running_loop().call_later(pause_s + rank, server.stopped.discard, rank)
    assert not await probe.has_hung_rank()


@in_virtual_time
async def test_calls_leave_a_server_with_a_hung_rank_until_that_recovers():
    cluster = Cluster()
    cluster.servers[0].sighting = lambda: Sighting("s0", 0.01, 0.0, 0.0)
    assert await cluster.after(50, "lame") == ["moved", "ok"]
    cluster.servers[0].sighting = lambda: Sighting("s0", math.inf, math.inf, 0.0)
    assert await cluster.after(100) in (["hung", "ok"], ["moved", "ok"])
    assert await cluster.after(40, "well") == ["ok", "ok"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="Where no counts tell, a hung call is as silent as a long generation",
)
@in_virtual_time
async def test_calls_leave_a_server_whose_other_ranks_go_on_replying():
    cluster = Cluster()
    cluster.servers[0].sighting = lambda: Sighting("s0", 0.01, 0.0, 0.0)
    assert await cluster.after(1000, "stuck") == ["moved", "ok"]


async def test_rollouts_keep_their_ranks_on_the_only_server_though_one_rank_has_hung():
    pool = engine_pool.Pool([url := "http://127.0.0.1:1/v1"], Engine())
    ranks = []
    for state in "ok", "hung":
        pool.obey([Health(url, state, ranks=2)])
        ranks.append([pool.rank_at(url, rollout) for rollout in "abcdefgh"])
    pool.close()
    assert ranks[0] == ranks[1] and set(ranks[0]) == {0, 1}
