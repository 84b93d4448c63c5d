"""A reply that the worker puts together, or asks for in other words, is what the engine would have given."""

import json

import pytest
from aiohttp import web

from rollbook.config import Engine, Sampling
from rollbook.doctor.engine import tokens
from rollbook.engines.vetting import objection
from rollbook.wire.dialects.generate import Generate
from rollbook.wire.token_request import TokenRequest
from tests.engines.formats import TOOLS, formats, talk, variant  # noqa: F401
from tests.engines.reciter import Reciter, ask, either_engine
from tests.engines.support import asking, read
from tests.support.threaded import serving
from tests.wire.samples import answer, assistant, user


@either_engine
async def test_a_reply_that_went_on_has_its_reasoning_under_its_engines_name(name):
    engine = Reciter(name, "<think>One, two</think>Three.")
    engine.aborts = [2]
    async with asking(engine.serve()) as upstreams:
        message = (await ask(upstreams, "chat", {"tools": TOOLS})).completion["choices"][0]["message"]
    named = {key for key, value in message.items() if value == "One, two"}
    assert named == {"reasoning" if name == "vllm" else "reasoning_content"}


@pytest.mark.parametrize("truncates", [False, True])
async def test_an_sglang_that_would_cut_prompts_is_refused(truncates):
    async def about(_):
        listed_model = {"owned_by": "sglang", "max_model_len": 9}
        return web.json_response({"allow_auto_truncate": truncates, "data": [listed_model]})

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", about)
    with serving(app) as root:
        why = await objection([f"{root}/v1"], Engine(), patience_s=60)
    assert ("--allow-auto-truncate" in str(why)) == truncates


def test_generate_leaves_no_setting_to_the_models_defaults_and_is_still_the_same_request():
    body = {"input_ids": b"1,2,", "sampling_params": {"frequency_penalty": 0.5}}
    request = Generate(body).request(body)
    wanted = {"presence_penalty": 0, "frequency_penalty": 0.5, "skip_special_tokens": True}
    assert wanted.items() <= json.loads(request.for_engine).items()
    as_released = {"max_tokens": 128, "temperature": 1, "top_p": 1, "top_k": -1, "min_p": 0}
    as_released |= {"repetition_penalty": 1, "frequency_penalty": 0.5, "return_token_ids": True}
    assert request._digest == TokenRequest(as_released, b"1,2,")._digest


@pytest.mark.parametrize("name", ["template", "family"])
def test_a_calls_parameters_are_its_arguments(formats, name):  # noqa: F811
    format, asked = formats[name][0], talk(user("Hi"), tools=TOOLS)
    reply = format.encode('<tool_call>\n{"name": "run", "parameters": {"a": 1}}\n</tool_call><|im_end|>')
    [call] = format.parse(format.render(asked), reply, asked).calls
    assert (call.name, call.arguments) == ("run", {"a": 1})


QWEN = {"temperature": 0.6, "top_p": 0.95, "top_k": 20}
PENALTIES = {"presence_penalty": 1.5, "frequency_penalty": -1}
ALL_GIVEN = QWEN | {"min_p": 0, "repetition_penalty": 1}


def with_model_defaults(name, *, shows=True):
    """An engine whose model has the settings of `QWEN`, and `PENALTIES` too if it `shows` those."""

    async def complete(request):
        temperature = (await request.json()).get("temperature") or QWEN["temperature"]
        reply = answer(text="Hi", matched_stop=2) if name == "sglang" else answer(text="Hi")
        tops = [{"token": "t", "logprob": -gap / temperature} for gap in (0.5, 2)]
        reply["choices"][0]["logprobs"]["content"][0]["top_logprobs"] = tops
        del (
            reply["choices"][0]["logprobs"]["content"][1:],
            reply["choices"][0]["token_ids"][1:],
            reply["usage"],
        )
        return web.json_response(reply | ({} if name == "sglang" else {"kv_transfer_params": None}))

    async def about(_):
        settled = QWEN | {"min_p": 0.0, "repetition_penalty": 1.0} | (shows if shows == PENALTIES else {})
        return web.json_response(
            {"sampling_params": settled, "sampling_defaults": "openai" if shows else "model"}
        )

    app = web.Application()
    app.router.add_post("/v1/chat/completions", complete)
    app.router.add_post("/v1/completions", complete)
    if name == "sglang":
        app.router.add_get("/server_info", about)
    elif shows:
        app.router.add_post("/v1/chat/completions/render", about)
    return serving(app)


@pytest.mark.parametrize(
    "name, shows, route, given, noted",
    [
        ("vllm", True, "chat", {}, QWEN),
        ("vllm", True, "text", {"temperature": 1}, {"top_p": 0.95, "top_k": 20}),
        ("vllm", True, "chat", {"temperature": 0}, {}),
        ("vllm", False, "chat", {}, {"defaults": "unknown"}),
        ("vllm", False, "chat", ALL_GIVEN, {"defaults": "unknown"}),
        ("vllm", False, "chat", ALL_GIVEN | {"presence_penalty": 0, "frequency_penalty": 0}, {}),
        ("vllm", PENALTIES, "chat", ALL_GIVEN, PENALTIES),
        ("sglang", False, "chat", {"temperature": 1}, {"defaults": "unknown"}),
        ("sglang", False, "chat", ALL_GIVEN, {}),
        ("sglang", False, "text", {}, {}),
        ("sglang", True, "chat", {}, {}),
    ],
)
async def test_a_span_shows_what_the_server_took_from_its_model_or_that_it_is_unknown(
    name, shows, route, given, noted
):
    async with asking(with_model_defaults(name, shows=shows)) as upstreams:
        assert json.loads((await ask(upstreams, route, given)).added or b"{}") == noted


async def test_the_doctor_names_the_temperature_that_sglang_hides():
    with with_model_defaults("sglang", shows=False) as root:
        finding = await tokens(f"{root}/v1", Engine(), "m")
        pinned = await tokens(f"{root}/v1", Engine(sampling=Sampling(temperature=1)), "m")
    assert finding.level == "warn" and "about 0.6," in finding.found and "0.6" not in pinned.found


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The answer is the same after a `retract`.")
def test_the_token_that_sglang_had_in_flight_at_an_in_place_pause_is_not_the_new_weights():
    """Its scheduler appends that token after the update, and notes the change by the tokens before it."""
    completion = answer(assistant("abcd"), [1], [5, 6, 7, 8], matched_stop=8)
    spans = [{"version": "old", "start": 0, "end": 2}, {"version": "new", "start": 2, "end": 4}]
    made = read(completion | {"metadata": {"weight_version": "new", "weight_versions": spans}})
    assert [span.version for span in made.spans if span.start <= 2 < span.end] != ["new"]
