"""Aborted replies with a penalty, an image or a grammar, on engines that have the routes for them."""

import asyncio
import itertools

import pytest
from aiohttp import web

from rollbook.core.worker.drawing import Drawing
from rollbook.engines.drawing import drawing_for
from rollbook.engines.forms.engine_tokens import chat_logprobs
from tests.engines.hard_reciters import STRICT, UNEXPANDED, Penalised, Splitting
from tests.engines.reciter import (
    END,
    IMAGE,
    PROMPT,
    PROSE,
    STOPS,
    TOOLS,
    WORK,
    Reciter,
    ask,
    either_engine,
    no_back_off,  # noqa: F401
    seen,
)
from tests.engines.support import asking

JSON = {"response_format": {"type": "json_object"}}


@either_engine
@pytest.mark.parametrize("route", ["chat", "ids"])
@pytest.mark.parametrize(
    "penalties",
    [
        {"frequency_penalty": 0.6},
        {"presence_penalty": 1.5},
        {"presence_penalty": 0.9, "frequency_penalty": 0.31, "logit_bias": {"12": 1.5}},
    ],
)
async def test_a_penalty_still_counts_the_tokens_before_an_abort(name, route, penalties):
    engine, fields = Penalised(name, "aabbccdd"), penalties | {"max_tokens": 12}
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, route, fields)
        assert len(set(whole.token_ids)) > 1
        for aborts in (*([at] for at in range(12)), list(range(12))):
            engine.aborts, engine.generated = list(aborts), 0
            assert seen(await ask(upstreams, route, fields)) == seen(whole), aborts
            assert (engine.aborts, engine.generated) == ([], 12)


async def test_a_reply_that_is_too_slow_a_token_at_a_time_starts_again_and_the_next_does_at_once(monkeypatch):
    monkeypatch.setattr("rollbook.engines.resume.continuation._STEPPING_S", 0)
    engine, fields = Penalised("vllm", "aabbccdd"), {"presence_penalty": 1.5, "max_tokens": 12}
    async with asking(engine.serve()) as upstreams:
        for steps in 2, 0:
            engine.aborts, engine.generated = [3], 0
            made = await ask(upstreams, "chat", fields)
            assert (made.restarts, engine.generated) == (1, 3 + steps + 12)


@pytest.mark.parametrize("full", [True, False], ids=["full", "paused"])
async def test_a_reply_starts_again_if_its_next_token_waits_while_the_server_makes_others(monkeypatch, full):
    monkeypatch.setattr("rollbook.engines.resume.continuation._STEP_S", 0.001)
    monkeypatch.setattr("rollbook.engines.servers.probe._COUNT_EVERY_S", 0)
    engine, fields = Penalised("vllm", "aabbccdd"), {"presence_penalty": 1.5, "max_tokens": 4}
    engine.aborts, engine.silent_on = [3], "/v1/completions"

    async def metrics(_):
        if (reads := engine.paths["/metrics"]) == 20:
            engine.silent_on = None
        return web.Response(text=f"vllm:generation_tokens_total {reads * full}")

    engine.routes["/metrics"] = metrics
    async with asking(engine.serve()) as upstreams:
        made = await asyncio.wait_for(ask(upstreams, "chat", fields), 30)
        engine.silent_on = None
    assert (len(made.token_ids), made.restarts) == (4, full)


def test_a_token_that_the_text_endpoint_names_by_its_id_is_given_no_false_bytes():
    entries = chat_logprobs({"tokens": ["token_id:7", "a"], "token_logprobs": [-1.0, -1.0]}, 0)
    assert [entry["bytes"] for entry in entries] == [None, [97]]


class LengthFirst(Reciter):
    """As SGLang 0.5.15, which looks at the limit before it looks for an end token."""

    def sample(self, body, start):
        made, *ending = super().sample(body, start)
        return (
            (made, self.decode(made), "length", None)
            if len(made) == body.get("max_tokens")
            else (made, *ending)
        )


@pytest.mark.parametrize("route", ["chat", "ids"])
@pytest.mark.parametrize(
    "fields",
    [{"presence_penalty": 1.5}, {"presence_penalty": 1.5, "stop_token_ids": [14]}, {"stop": ["\nObs:"]}],
)
async def test_a_reply_that_goes_on_a_token_at_a_time_ends_where_sglang_says_length(route, fields):
    engine = LengthFirst("sglang", "Plain text.\n")
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, route, fields)
        for at in range(len(whole.token_ids)):
            engine.aborts = [at]
            assert seen(await ask(upstreams, route, fields)) == seen(whole), at


@pytest.mark.parametrize("left", [15, 16, 17])
async def test_a_reply_with_tools_keeps_its_limit_however_much_of_it_is_left(left):
    engine = Splitting("vllm", "la " * 40)
    engine.aborts = [3]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS, "max_tokens": 3 + left})
    assert (made.token_ids, made.restarts) == (engine.tokens[: 3 + left], 0)


@pytest.mark.parametrize("fields", [{}, {"tools": TOOLS, "tool_choice": "none"}])
async def test_an_abort_gives_no_call_to_an_agent_that_allowed_none(fields):
    engine = Splitting("vllm", WORK)  # Its route for parsing finds the call whatever the request says.
    engine.aborts = [6]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    [choice] = made.completion["choices"]
    assert (choice["message"].get("tool_calls"), choice["finish_reason"], made.restarts) == (None, "stop", 0)


async def test_a_penalty_starts_again_if_vllm_would_multiply_its_bias():
    engine = Splitting("vllm", PROSE)
    engine.aborts, engine.repetition = [3], 1.05
    async with asking(engine.serve()) as upstreams:
        assert (await ask(upstreams, "chat", {"frequency_penalty": 1})).restarts == 1


@either_engine
@pytest.mark.parametrize(
    "text, fields", [(PROSE, {}), (PROSE, STOPS), (PROSE, STOPS | {"tools": TOOLS}), (WORK, {"tools": TOOLS})]
)
async def test_a_reply_to_an_image_goes_on_wherever_it_is_aborted(name, text, fields):
    engine, fields = Splitting(name, text), fields | {"messages": IMAGE}
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        whole = await ask(upstreams, "chat", fields)
        for at in range(len(whole.token_ids)):
            engine.aborts = [at]
            made = await ask(upstreams, "chat", fields)
            torn = engine.sglang and engine.decode(whole.token_ids[:at]).endswith("\ufffd")
            assert seen(made._replace(restarts=0)) == seen(whole), at
            assert torn or not made.restarts, at
    assert not engine.unconstrained


@pytest.mark.parametrize("refused", [False, True])
async def test_a_prompt_of_token_in_mode_is_sent_beside_an_image_unless_it_is_refused(refused):
    async def generate(request):
        prompts.append((await request.json())["token_ids"])
        return web.json_response({}, status=400) if refused else await engine.generate(request)

    engine, own, prompts = Splitting("vllm", PROSE), PROMPT[-1:] * len(UNEXPANDED), []
    engine.routes["/inference/v1/generate"] = generate
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, "chat", {"messages": IMAGE})
        for engine.aborts in [[]] if refused else ([], [0], [3], [0, 2, 3]):
            with drawing_for(drawing := Drawing(unexpanded=own)):
                assert seen(await ask(upstreams, "chat", {"messages": IMAGE})) == seen(whole)
            assert (drawing.unexpanded is None) == refused
    assert own != UNEXPANDED and prompts and all(each[: len(own)] == own for each in prompts)


async def test_text_that_sglang_tokenises_otherwise_starts_again_before_more_is_made():
    engine = Splitting("sglang", "Plain text, and some more of it.")
    engine.aborts, engine.retokenises = [3], True
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"messages": IMAGE})
    assert (made.token_ids, made.restarts) == (engine.tokens, 1)
    assert engine.generated == len(engine.tokens) + 3 + 1


@either_engine
@pytest.mark.parametrize(
    "answer, fields", [('{"a": 12345}', JSON), ('Run it now.<call>sh{"a":12}</call>', {"tools": STRICT})]
)
async def test_a_reply_goes_on_just_if_its_grammar_has_nothing_to_remember(name, answer, fields):
    text = f"<think>Let me see now.</think>{answer}"
    engine, went_on = Splitting(name, text), []
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, "chat", fields)
        for at in range(1, whole.token_ids.index(END)):
            engine.aborts = [at]
            made = await ask(upstreams, "chat", fields)
            assert seen(made._replace(restarts=0)) == seen(whole), at
            went_on += [] if made.restarts else [text[: 2 * at]]
    assert "<think>Let me se" in went_on and not engine.unconstrained
    free = text.index("<call>") if "tools" in fields and name == "vllm" else text.index("</think>") + 7
    assert free - 8 <= max(map(len, went_on)) <= free


@pytest.mark.parametrize("at, restarts", [(2, 0), (8, 1)])
@pytest.mark.parametrize("takes_ids", [True, False])
@pytest.mark.parametrize("fields", [{"tools": TOOLS, "parallel_tool_calls": False}, {"tools": STRICT}])
async def test_a_grammar_that_vllm_makes_of_tools_lasts_through_an_abort(fields, takes_ids, at, restarts):
    engine = Splitting("vllm", "Run it.<call>sh{}</call>")
    engine.aborts, engine.takes_ids = [at], takes_ids
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    assert (made.token_ids, made.restarts) == (engine.tokens, restarts)
    assert not engine.paths["/v1/completions"] and not engine.unconstrained


@pytest.mark.parametrize("status", [400, 500])
async def test_a_reply_with_tools_starts_again_if_vllm_does_not_say_whether_it_has_a_grammar(status):
    async def refuse(_):
        return web.Response(status=status)

    engine = Splitting("vllm", "Run it.<call>sh{}</call>")
    engine.aborts, engine.routes["/v1/chat/completions/render"] = [2], refuse
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert made.restarts == 1 and not engine.paths["/v1/completions"]


@pytest.mark.parametrize("parallel, restarts", [(True, 0), (False, 1)])
async def test_tokens_that_are_to_be_named_by_id_avoid_the_route_that_names_them_by_text(parallel, restarts):
    engine = Splitting("vllm", "Run it.<call>sh{}</call>")
    engine.aborts = [2]
    fields = {"tools": TOOLS, "parallel_tool_calls": parallel, "return_tokens_as_token_ids": True}
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    assert made.restarts == restarts and not engine.paths["/inference/v1/generate"]


async def test_a_reply_that_takes_a_request_a_token_outlasts_scattered_failures():
    engine, fails = Penalised("vllm", "aabbccdd"), itertools.cycle([False, True])

    async def flaky(request):
        return web.Response(status=500) if next(fails) else await engine.complete(request)

    engine.aborts, engine.routes["/v1/completions"] = [1], flaky
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"presence_penalty": 1.5, "max_tokens": 12})
    assert len(made.token_ids) == engine.generated == 12


async def test_a_redrawn_reply_that_is_still_shorter_outlasts_failures():
    engine, fails = Penalised("vllm", "aabbccdd"), itertools.cycle([False, True])

    async def flaky(request):
        return web.Response(status=500) if next(fails) else await engine.complete(request)

    engine.aborts, engine.routes["/v1/completions"] = [10, 1], flaky

    async def hide_defaults_at_first(request):
        hidden = len(engine.requests) == 1 and request.path.endswith(("/render", "/responses"))
        return web.Response(status=404) if hidden else None

    engine.fault = hide_defaults_at_first
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"presence_penalty": 1.5, "max_tokens": 12})
    assert (len(made.token_ids), engine.generated) == (12, 22)
