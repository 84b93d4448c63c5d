"""What a server does because of how it was started. `real/` shows the same on the real ones."""

import asyncio

import pytest
from aiohttp import web

from tests.engines.test_continuation import (
    TOOLS,
    WORK,
    Reciter,
    ask,
    no_back_off,  # noqa: F401
)
from tests.engines.test_hard_continuations import Penalised, Splitting
from tests.engines.test_setbacks import asking


async def test_the_replies_that_one_update_aborts_share_a_look_at_sglangs_options():
    engine = Reciter("sglang", WORK)
    engine.aborts = [3] * 20
    async with asking(engine.serve()) as upstreams:
        made = await asyncio.gather(*(ask(upstreams, "chat", {"tools": TOOLS}) for _ in range(20)))
    assert all((each.token_ids, each.restarts) == (engine.tokens, 0) for each in made)
    assert (engine.aborts, engine.paths["/server_info"]) == ([], 1)


async def test_a_reply_starts_again_at_once_if_sglangs_route_for_parsing_crashes():
    engine = Reciter("sglang", WORK)
    engine.aborts, engine.failing["/parse_function_call"] = [3], 1000
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, made.restarts, engine.generated) == (engine.tokens, 1, 3 + len(engine.tokens))


class PenalisedInHalves(Penalised, Splitting):
    pass


async def absent(_):
    return web.Response(status=404)


@pytest.mark.parametrize("route", ["chat", "ids"])
@pytest.mark.parametrize("lacks", ["/v1/responses", "/v1/chat/completions/render"])
@pytest.mark.parametrize("default", [{"presence_penalty": 1.5}, {"frequency_penalty": 0.6}])
@pytest.mark.parametrize(
    "own", [{}, {"repetition_penalty": 1}, {"presence_penalty": 0, "frequency_penalty": 0}]
)
async def test_vllms_default_penalties_last_through_an_abort(route, lacks, default, own):
    engine, fields = PenalisedInHalves("vllm", "aabbccdd"), own | {"max_tokens": 12}
    engine.defaults |= default
    engine.routes[lacks] = absent
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, route, fields)
        engine.aborts = [5]
        made = await ask(upstreams, route, fields)
    assert (made.token_ids, engine.aborts) == (whole.token_ids, [])
    assert made.restarts == ("render" in lacks and not own)  # Nothing else shows a repetition penalty.


async def test_a_reply_starts_again_if_nothing_shows_vllms_default_penalties():
    engine = Reciter("vllm", WORK, parses=False)
    engine.aborts, engine.routes["/v1/responses"] = [3], absent
    async with asking(engine.serve()) as upstreams:
        assert (await ask(upstreams, "ids", {})).restarts == 1
