"""What a server does because of how it was started. `real/` shows the same on the real ones."""

import asyncio

import pytest
from aiohttp import web

from tests.engines.test_continuation import (
    END,
    TOOLS,
    WORK,
    Reciter,
    ask,
    no_back_off,  # noqa: F401
)
from tests.engines.test_hard_continuations import Penalised, Splitting
from tests.engines.test_setbacks import asking
from tests.wire.samples import answer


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


class Constraining(Splitting):
    """An SGLang that has grammars. It may make one of any tools, and its model may always think first."""

    def __init__(self, text, *, of_any_tools, always_thinks=False):
        super().__init__("sglang", text)
        self.of_any_tools, self.always_thinks = of_any_tools, always_thinks
        self.routes["/server_info"] = self.options

    async def options(self, _):
        return web.json_response(
            {"reasoning_parser": "r", "tool_call_parser": "t", "grammar_backend": "xgrammar"}
        )

    async def chat(self, request):
        body = await request.json()
        if "regex" not in body and not body.get("ignore_eos"):
            return await super().chat(request)
        if self.always_thinks or not ("regex" in body or self.of_any_tools):
            return web.json_response(
                answer(tokens=[10 if "regex" in body else END] * 3, finish_reason="length")
            )
        return web.json_response(answer(tokens=[10, END] if "regex" in body else [END]))


@pytest.mark.parametrize("of_any_tools, always_thinks", [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize("at, thinking", [(7, True), (23, False)])
async def test_a_grammar_that_sglang_makes_of_ordinary_tools_is_never_dropped(
    of_any_tools, always_thinks, at, thinking
):
    text = '<think>Let me see now.</think>Run.<call>sh{"a":12}</call>'
    engine = Constraining(text, of_any_tools=of_any_tools, always_thinks=always_thinks)
    engine.aborts = [at]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, made.restarts) == (engine.tokens, of_any_tools and not thinking)
    assert ("tools" in engine.requests[-1]) == of_any_tools
