"""A reply that the worker puts together, or asks for in other words, is what the engine would have given."""

import json

import pytest
from aiohttp import web

from rollbook.config import Engine
from rollbook.engines.rendering.control_tokens import ControlTokens
from rollbook.engines.vetting import objection
from rollbook.wire.dialects.generate import Generate
from rollbook.wire.token_request import TokenRequest
from tests.engines.formats import HERMES, TOOLS, WITH_TOOLS, formats, talk, variant  # noqa: F401
from tests.engines.reciter import Reciter, ask, either_engine
from tests.engines.support import asking, read
from tests.engines.test_chat_defaults import CONTEXT, server, tokenizer  # noqa: F401
from tests.engines.test_control_tokens import added
from tests.engines.test_dropped_calls import ONE_CALL, Dropping, with_calls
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


async def test_a_reply_that_is_cut_after_its_first_call_did_not_end_at_its_limit():
    engine = Dropping("<call>sh{ }</call><call>sh{} And so on", with_calls(1))
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", ONE_CALL | {"max_tokens": 15})
    assert engine.decode(made.token_ids) == "<call>sh{ }</call>"
    assert made.completion["choices"][0]["finish_reason"] == "tool_calls"


@pytest.mark.parametrize("truncates", [False, True])
async def test_an_sglang_that_would_cut_prompts_is_refused(truncates):
    async def about(_):
        card = {"owned_by": "sglang", "max_model_len": 9}
        return web.json_response({"allow_auto_truncate": truncates, "data": [card]})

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


@pytest.mark.parametrize("role", ["system", "developer", "user"])
def test_only_instructions_keep_a_switch(variant, role):  # noqa: F811
    format, _ = variant(WITH_TOOLS.replace("CALL", HERMES), None, "think", "secret", tags=["/no_think"])
    controls = ControlTokens(format)
    conversation = talk({"role": role, "content": "<|think|> /no_think <|secret|>"}, user("Hi"))
    controls.mask(conversation, whole=True)
    kept = set(added(format, controls.unmasked(format.render(conversation), conversation)))
    assert kept - {"<|im_start|>", "<|im_end|>"} == (set() if role == "user" else {"<|think|>", "/no_think"})


@pytest.mark.parametrize(
    ("stop", "skips"), [("<|endoftext|>", False), (["a", "<repo_name>\n"], False), ("a", None)]
)
async def test_the_engine_is_shown_a_special_token_that_a_stop_string_has(server, stop, skips):  # noqa: F811
    await server.talk(stop=stop)
    assert server.sent[0].get("skip_special_tokens") is skips


@pytest.mark.parametrize(("context", "reserved"), [(CONTEXT, 0), (CONTEXT, 40), (300, 0)])
async def test_a_reply_may_fill_sglangs_context(server, context, reserved):  # noqa: F811
    server.owner = "sglang"
    server.info = {"sampling_defaults": "openai", "max_req_len": context}
    server.info["max_req_input_len"] = context - 6 - reserved
    await server.talk()
    assert server.sent[0]["max_tokens"] == context - reserved - len(server.sent[0]["prompt"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The answer is the same after a `retract`.")
def test_the_token_that_sglang_had_in_flight_at_an_in_place_pause_is_not_the_new_weights():
    """Its scheduler appends that token after the update, and notes the change by the tokens before it."""
    completion = answer(assistant("abcd"), [1], [5, 6, 7, 8], matched_stop=8)
    spans = [{"version": "old", "start": 0, "end": 2}, {"version": "new", "start": 2, "end": 4}]
    made = read(completion | {"metadata": {"weight_version": "new", "weight_versions": spans}})
    assert [span.version for span in made.spans if span.start <= 2 < span.end] != ["new"]
