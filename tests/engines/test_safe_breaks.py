"""A reply is made in pieces only where that is known not to change it. `real/` has the real parsers."""

import json

import pytest
from aiohttp import web

from rollbook.engines.forms.partial import CannotContinue, unbegun
from rollbook.engines.resume.chunks import Piece
from rollbook.engines.resume.continuation import Continuation, Habits
from rollbook.wire.parsing.jsontext import dumps
from tests.engines.reciter import PROMPT, TOOLS, Reciter, ask, either_engine, no_back_off, seen  # noqa: F401
from tests.engines.streaming import Streaming
from tests.engines.support import HELLO, asking


def parts(text, *, opened):
    if not opened and "<think>" not in text:
        return "", text
    return text.removeprefix("<think>").partition("</think>")[::2]


class Thinker(Streaming):
    """An SGLang whose chat endpoint alone knows whether the prompt has `opened` the thought."""

    def __init__(self, text, *, opened):
        super().__init__("sglang", text)
        self.opened, self.routes["/separate_reasoning"] = opened, self.separate
        self.pieces |= dict(zip(PROMPT, (b"Hi", b"<think>", b"\n" if opened else b"</think>"), strict=True))

    async def separate(self, request):
        thought, rest = parts((await request.json())["text"], opened=False)
        return web.json_response({"reasoning_text": thought, "text": rest})

    def answer(self, body, *, chat):
        given = json.loads(super().answer(body | {"separate_reasoning": False}, chat=chat).body)
        if chat and body.get("separate_reasoning") is not False:
            message = given["choices"][0]["message"]
            thought, rest = parts(message["content"], opened=self.opened)
            if body.get("chat_template_kwargs") and not rest:
                thought, rest = "", thought
            message |= {"reasoning_content": thought or None, "content": rest}
        return web.json_response(given)


@pytest.mark.parametrize(
    "fields", [{}, {"tools": TOOLS}, {"chat_template_kwargs": {"force_nonempty_content": True}}]
)
@pytest.mark.parametrize("opened", [True, False])
@pytest.mark.parametrize("text", ["\n</think>It is so.", "</think>It is.", "Hm, so.</think>Done.", "Hm, so."])
async def test_a_thought_is_told_from_its_answer_wherever_the_reply_is_cut(text, opened, fields):
    engine = Thinker(text, opened=opened)
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, "chat", fields)
        for at in range(1, len(whole.token_ids)):
            engine.aborts = [at]
            assert seen(await ask(upstreams, "chat", fields)) == seen(whole), at


class Named(Streaming):
    """Its template has a stop string, for a request that it renders."""

    def answer(self, body, *, chat):
        return super().answer(body if "input_ids" in body else body | {"stop": ["<|im_end|>"]}, chat=chat)


@pytest.mark.parametrize(
    "options, restarts",
    [
        ({"chat_template": "chatml"}, 0),
        ({"chat_template": "own.json"}, 1),
        ({"model_path": "a/InternVL2"}, 1),
    ],
)
async def test_a_reply_ends_at_the_stop_string_of_sglangs_own_template(options, restarts):
    engine = Named("sglang", "It is.<|im_end|>user: And?")
    engine.options = options
    async with asking(engine.serve()) as upstreams:
        whole = await ask(upstreams, "chat", {})
        for at in range(1, len(whole.token_ids)):
            engine.aborts = [at]
            assert seen(await ask(upstreams, "chat", {})) == seen(whole._replace(restarts=restarts)), at


async def objection_to_a_break(engine, fields):
    async with asking(engine.serve()) as upstreams:
        begun = [Piece(unbegun(sglang=engine.sglang))]
        trial = Continuation(dumps(HELLO | fields), begun, Habits(), chat=True, name=lambda: None)
        try:
            await trial.require_it_goes_on_anywhere(upstreams.pool.informant(*upstreams.pool.listed))
        except CannotContinue as why:
            return str(why)
    return None


@pytest.mark.parametrize(
    "options, fields, why",
    [
        ({}, {"tools": TOOLS, "temperature": 0.5, "bad_words": []}, None),
        ({"chat_template": "own.jinja", "model_path": "a/InternVL2"}, {}, None),
        ({"enable_strict_thinking": True}, {}, "grammar"),
        ({}, {"custom_params": {"thinking_budget": 9}}, "sampling"),
        ({}, {"a_later_releases_setting": 0}, "sampling"),
        ({"chat_template": "own.json"}, {}, "template"),
        ({"reasoning_parser": "a_later_one"}, {}, "no_parser"),
        ({"tool_call_parser": "a_later_one"}, {"tools": TOOLS}, "no_parser"),
        ({}, {"continue_final_message": True}, "no_parser"),
    ],
)
async def test_only_what_is_known_to_be_safe_gets_a_break(options, fields, why):
    engine = Streaming("sglang", "Plain text.")
    engine.options = options
    assert await objection_to_a_break(engine, fields) == why


@either_engine
@pytest.mark.parametrize(
    "fields",
    [{"min_tokens": "3"}, {"stop_token_ids": 5}, {"chat_template_kwargs": 1}, {"stop": [1]}, {"seed": "1"}],
)
async def test_a_setting_that_only_the_engine_can_read_gets_no_break(name, fields):
    assert await objection_to_a_break(Streaming(name, "Plain text."), fields) == "sampling"


@pytest.mark.parametrize("seen_before", [True, False])
async def test_a_call_of_mistrals_keeps_an_id_of_nine_characters(seen_before):
    engine = Reciter("vllm", "Run.<call>sh{}</call>")
    engine.ids = "VYhd2vT5t"
    async with asking(engine.serve()) as upstreams:
        for engine.aborts in [[]] * seen_before + [[1]]:
            made = await ask(upstreams, "chat", {"tools": TOOLS})
    [served] = made.completion["choices"][0]["message"]["tool_calls"]
    assert served["id"].isalnum() and len(served["id"]) == 9 and not made.restarts


async def test_the_rest_has_the_special_tokens_that_vllms_parser_asks_for():
    engine = Streaming("vllm", "<think>Hm.</think>It is.")
    engine.aborts, engine.defaults["skip_special_tokens"] = [2], False
    async with asking(engine.serve()) as upstreams:
        await ask(upstreams, "chat", {"stop": ["</think>"]})
    assert engine.requests[-1]["skip_special_tokens"] is False


async def test_what_vllms_parser_adds_to_a_request_keeps_no_break_from_it():
    engine = Streaming("vllm", "Plain text.")
    engine.defaults |= {"skip_special_tokens": False, "spaces_between_special_tokens": False}
    assert await objection_to_a_break(engine, {}) is None
