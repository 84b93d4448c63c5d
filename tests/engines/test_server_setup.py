"""What a server does because of how it was started. `real/` shows the same on the real ones."""

import asyncio
import json

import pytest
from aiohttp import web

from rollbook.config import Engine
from rollbook.engines.servers.setup import Setup
from rollbook.engines.vetting import objection
from rollbook.trainers.sampling import truncation
from rollbook.wire import rows
from tests.engines.hard_reciters import STRICT, Penalised, Splitting
from tests.engines.reciter import (
    END,
    TOOLS,
    WORK,
    Reciter,
    ask,
    no_back_off,  # noqa: F401
)
from tests.engines.support import asking
from tests.wire.samples import answer, request, user


async def test_the_replies_that_one_update_aborts_share_a_look_at_sglangs_options():
    engine = Reciter("sglang", WORK)
    engine.aborts = [3] * 20
    async with asking(engine.serve()) as upstreams:
        made = await asyncio.gather(*(ask(upstreams, "chat", {"tools": TOOLS}) for _ in range(20)))
    assert all((each.token_ids, each.restarts) == (engine.tokens, 0) for each in made)
    assert (engine.aborts, engine.paths["/server_info"]) == ([], 1)


async def test_a_reply_starts_again_at_once_if_sglangs_route_for_parsing_crashes():
    engine, crashed = Reciter("sglang", WORK), set()

    async def crash(request):
        crashed.add(request.transport)
        return web.Response(status=500)

    async def chat(request):
        if request.transport in crashed:  # The real server is already closing it.
            request.transport.abort()
        return await engine.complete(request)

    engine.aborts, engine.routes = [3], {"/parse_function_call": crash, "/v1/chat/completions": chat}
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
            {"reasoning_parser": "qwen3", "tool_call_parser": "qwen", "grammar_backend": "xgrammar"}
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


class Signed(Splitting):
    def answer(self, body, *, chat):
        signs = {"kv_transfer_params": None, "system_fingerprint": "vllm-0.36.0"}
        return web.json_response(json.loads(super().answer(body, chat=chat).body) | signs)


async def tool_grammar_in_span(upstreams, **fields):
    chat = request([user("Hi")], **fields)
    made = await upstreams.generate("r", chat.for_engine, tools=chat.tool_use)
    return json.loads(rows.delta_of(chat.row(b"{}", made, None)[1]).origin.sampling).get("tool_grammar")


async def test_a_span_says_if_vllm_made_a_grammar_of_its_tools():
    engine = Signed("vllm", WORK)
    offers = {}, {"tools": TOOLS}, {"tools": STRICT}, {"tools": TOOLS, "parallel_tool_calls": False}
    async with asking(engine.serve()) as upstreams:
        shown = [await tool_grammar_in_span(upstreams, **each) for each in offers * 2]
    # One rendering is for the default sampling, and one for each way of offering tools.
    assert (shown, engine.paths["/v1/chat/completions/render"]) == ([None, None, True, True] * 2, 4)


@pytest.mark.parametrize(
    "always_thinks, of_any_tools, shown",
    [(False, False, None), (False, True, True), (True, False, "unknown")],
)
async def test_a_span_says_if_sglang_made_a_grammar_of_its_tools(always_thinks, of_any_tools, shown):
    engine = Constraining(WORK, of_any_tools=of_any_tools, always_thinks=always_thinks)
    async with asking(engine.serve()) as upstreams:
        assert await tool_grammar_in_span(upstreams, tools=TOOLS) == shown


@pytest.mark.parametrize("tools, may_be_truncated", [(TOOLS, False), (STRICT, True)])
async def test_strict_tools_need_a_mask_where_the_server_does_not_show_its_grammars(tools, may_be_truncated):
    chat = request([user("Hi")], tools=tools, top_p=1, top_k=-1, min_p=0)
    async with asking(Constraining(WORK, of_any_tools=False, always_thinks=True).serve()) as upstreams:
        made = await upstreams.generate("r", chat.for_engine, tools=chat.tool_use)
    shown = json.loads(rows.delta_of(chat.row(b"{}", made, None)[1]).origin.sampling)
    assert (shown["tool_grammar"], bool(truncation(shown))) == ("unknown", may_be_truncated)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The server does not show its grammar.")
async def test_plain_tools_need_a_mask_where_a_server_makes_a_grammar_of_them_unseen():
    chat = request([user("Hi")], tools=TOOLS, top_p=1, top_k=-1, min_p=0)
    async with asking(Constraining(WORK, of_any_tools=True, always_thinks=True).serve()) as upstreams:
        made = await upstreams.generate("r", chat.for_engine, tools=chat.tool_use)
    assert truncation(json.loads(rows.delta_of(chat.row(b"{}", made, None)[1]).origin.sampling))


async def test_a_server_that_is_silent_about_its_grammars_costs_no_reply(monkeypatch):
    monkeypatch.setattr("rollbook.engines.upstream._FIRST_LOOK_S", 0.05)
    engine = Signed("vllm", WORK)
    engine.silent_on = "/v1/chat/completions/render"
    async with asking(engine.serve()) as upstreams:
        assert await tool_grammar_in_span(upstreams, tools=TOOLS) == "unknown"
        engine.silent_on = None


@pytest.mark.parametrize("route, path", [("chat", "/v1/chat/completions"), ("ids", "/v1/completions")])
async def test_sglang_is_told_to_drop_just_the_generation_whose_client_left(route, path):
    engine, began, stopped = Reciter("sglang", WORK), asyncio.Queue(), asyncio.Queue()
    tell = asyncio.get_running_loop().call_soon_threadsafe

    async def endless(request):
        assert request.headers["Authorization"] == "Bearer usual"
        tell(began.put_nowait, (await request.json())["rid"])
        await asyncio.Future()

    async def abort(request):
        tell(stopped.put_nowait, (request.headers["Authorization"], await request.json()))
        return web.Response()

    engine.routes = {path: endless, "/abort_request": abort}
    async with asking(engine.serve(), api_key="usual", admin_api_key="admin") as upstreams:
        calls = []
        for _ in range(2):
            calls.append((asyncio.create_task(ask(upstreams, route, {})), await began.get()))
        assert not calls[1][1].startswith(calls[0][1])
        for call, name in calls:
            call.cancel()
            assert await stopped.get() == ("Bearer admin", {"rid": name})


@pytest.mark.parametrize("frontend", ["python", "rust"])
async def test_sglangs_rust_server_is_refused(frontend):
    async def about(_):
        return web.json_response({"frontend": frontend, "data": [{"owned_by": "sglang", "max_model_len": 9}]})

    engine = Reciter("sglang", WORK)
    engine.routes = {"/v1/models": about, "/server_info": about}
    with engine.serve() as url:
        why = await objection([f"{url}/v1"], Engine(tokenizer="any"), patience_s=60)
    assert ("SGLANG_RUST_SERVER" in str(why)) == (frontend == "rust")


async def test_no_break_waits_for_vllms_slow_list_of_its_options():
    engine = Reciter("vllm", WORK)
    async with asking(engine.serve()) as upstreams:
        assert not await Setup().is_sglang(upstreams.pool.informant(*upstreams.pool.listed))
    assert not engine.paths["/server_info"]
