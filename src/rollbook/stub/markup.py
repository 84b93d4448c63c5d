"""Reading reasoning and tool calls in a reply's text, and the routes on which the engines offer that."""

import json
import re
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from aiohttp import web

from rollbook.stub import split
from rollbook.stub.vocabulary import Vocabulary

Json = dict[str, Any]

_CALL = re.compile(
    r'<call>([^{<]*)(.*?)</call>|\n?<tool_call>\n\{"name": "(.*?)", "arguments": (.*?)\}\n</tool_call>',
    re.DOTALL,
)
"""In the toy template, and in that of Qwen and Hermes models."""


_compact = partial(json.dumps, separators=(",", ":"))


def parse(text: str) -> Json:
    reasoning, text = _split_reasoning(text)
    content, calls = _split_calls(text)
    message: Json = {"role": "assistant", "content": content or None}
    if calls:
        message["tool_calls"] = [
            {"id": f"call-{at}", "type": "function", "function": {"name": name, "arguments": arguments}}
            for at, (name, arguments) in enumerate(calls)
        ]
    return message | ({"reasoning": reasoning} if reasoning else {})


def _split_reasoning(text: str) -> tuple[str, str]:
    if not text.startswith("<think>"):
        return "", text
    reasoning, _, rest = text.removeprefix("<think>").partition("</think>")
    return reasoning.strip("\n"), rest.lstrip("\n")


def _split_calls(text: str) -> tuple[str, list[tuple[str, str]]]:
    found = list(_CALL.finditer(text))
    calls = [(each[1] or each[3], each[2] or each[4]) for each in found]
    return text[: found[0].start()] if found else text, calls


def add_routes(
    app: web.Application, vocabulary: Vocabulary, *, sglang: bool, ranks: int = 1, masks: bool = False
) -> None:
    def detokenize(body: Json) -> Json:
        return {"text" if sglang else "prompt": vocabulary.decode(body["tokens"])}

    def derender(body: Json) -> Json:
        text = vocabulary.decode((made := body["generate_response"]["choices"][0])["token_ids"])
        for call in (message := parse(text)).get("tool_calls", ()):
            call["id"] = f"chatcmpl-tool-{secrets.token_hex(8)}"
        ending = made.get("finish_reason")
        choice = {
            "message": message,
            "logprobs": split.derendered_logprobs(vocabulary, made, chat=True),
            "finish_reason": "tool_calls" if ending == "stop" and "tool_calls" in message else ending,
        }
        return {"object": "chat.completion", "choices": [{"index": 0} | choice]}

    def derender_text(body: Json) -> Json:
        made = body["generate_responses"][0]["choices"][0]
        logprobs = split.derendered_logprobs(vocabulary, made, chat=False)
        return {"choices": [made | {"text": vocabulary.decode(made["token_ids"]), "logprobs": logprobs}]}

    def render(_: Json) -> Json:
        return {"sampling_params": split.NO_PENALTIES}

    def separate_reasoning(body: Json) -> Json:
        return dict(zip(("reasoning_text", "text"), _split_reasoning(body["text"]), strict=True))

    def parse_function_call(body: Json) -> Json:
        text, calls = _split_calls(body["text"])
        return {"normal_text": text, "calls": [{"name": name, "parameters": given} for name, given in calls]}

    async def server_info(_: web.Request) -> web.Response:
        parsers = {"reasoning_parser": "qwen3", "tool_call_parser": "qwen"}
        limits = {"sampling_mask_max_tokens": 4096} if masks else {}
        return web.json_response({**parsers, **limits, "internal_states": [{}] * ranks})

    app.router.add_post("/detokenize", _handler(detokenize))
    if sglang:
        app.router.add_get("/server_info", server_info)
        app.router.add_post("/separate_reasoning", _handler(separate_reasoning))
        app.router.add_post("/parse_function_call", _handler(parse_function_call))
    else:
        app.router.add_post("/v1/chat/completions/derender", _handler(derender))
        if masks:
            app.router.add_post("/v1/completions/derender", _handler(derender_text))
            app.router.add_post("/v1/completions/render", _handler(lambda body: [split.rendered(body)]))
        else:
            app.router.add_post("/v1/chat/completions/render", _handler(render))


def _handler(answer: Callable[[Json], object]) -> Callable[[web.Request], Awaitable[web.Response]]:
    async def handle(http: web.Request) -> web.Response:
        try:
            return web.json_response(answer(json.loads(await http.read())), dumps=_compact)
        except (ValueError, LookupError, TypeError, AttributeError) as error:
            raise web.HTTPBadRequest(text=f"The stub cannot read this request: {error!r}") from None

    return handle
