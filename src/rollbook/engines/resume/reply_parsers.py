"""Having a model server read the reasoning and tool calls in a reply that its chat endpoint did not finish.

That endpoint parses only what it generates itself, so it cannot parse a reply that was made in pieces.
"""

from collections.abc import Awaitable, Callable
from functools import partial
from itertools import product
from typing import Any

from rollbook.engines.forms.engine_tokens import Parsed, ToolCall
from rollbook.engines.forms.partial import Partial
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.engine_failures import Failed
from rollbook.wire.parsing.fields import Json

Parser = Callable[[Server, Partial], Awaitable[Parsed | None]]
"""It gives None if the server will not say."""

_OPENERS = ("", "<think>")
"""A template may open the reasoning in the prompt, which SGLang's route for parsing it is not shown."""


def may_call(request: Json) -> bool:
    return bool(request.get("tools")) and request.get("tool_choice") != "none"


def plain_text(request: Json, aborted: Generation) -> str | None:
    """The text so far, if nothing shows that the server would parse the reply.

    Some parsers leave a thought in the text until it is closed. vLLM counts such tokens if it has one.
    """
    message, usage = aborted.completion["choices"][0]["message"], aborted.completion.get("usage")
    thinks = isinstance(usage, dict) and usage.get("completion_tokens_details")
    parsed = thinks or may_call(request) or _reasoning(message) or message.get("tool_calls")
    return content if not parsed and isinstance(content := message.get("content"), str) and content else None


async def unparsed(server: Server, reply: Partial) -> Parsed:
    return Parsed(reply.text, None, [])


async def vllms(server: Server, request: Json, aborted: Generation) -> Parser | None:
    """It has one if it was started with `--enable-scale-out`."""
    asked, prompt = request | {"messages": questions.GREETING}, rows.prompt_ids(aborted.prompt or b"0,")

    async def parse(server: Server, reply: Partial) -> Parsed | None:
        stop, stopped = reply.stop, reply.choice["finish_reason"] == "stop"
        hides_last = stopped and not isinstance(stop, str) and not reply.keeps_stop
        parsed = await _derender(server, asked, prompt, reply.token_ids[: -1 if hides_last else None])
        if parsed and not may_call(request):  # That route finds gpt-oss's calls even so.
            parsed = parsed._replace(calls=[])
        return _cut(parsed, stop, reply) if parsed and isinstance(stop, str) else parsed

    return parse if await _derender(server, asked, prompt[-1:], aborted.token_ids[:1] or [0]) else None


async def _derender(server: Server, request: Json, prompt: list[int], reply: list[int]) -> Parsed | None:
    made = {"prompt_token_ids": prompt, "choices": [{"index": 0, "token_ids": reply}]}
    body = {"model": request.get("model"), "chat_request": request, "generate_response": made}
    match await questions.look_up(server, b"/chat/completions/derender", body):
        case {"choices": [{"message": dict() as message}]}:
            functions = [call["function"] for call in message.get("tool_calls") or ()]
            calls = [ToolCall(function["name"], function["arguments"]) for function in functions]
            return Parsed(message.get("content") or "", _reasoning(message), calls)
    return None


def _cut(parsed: Parsed, stop: str, reply: Partial) -> Parsed:
    """The tokens run to the end of the stop string or past it, and the text must not."""

    def cut(text: str, before: str) -> str:
        passed = max(0, reply.text.count(stop) - reply.keeps_stop - before.count(stop))  # By `min_tokens`.
        *kept, _ = text.split(stop, passed + 1)
        return stop.join(kept) + stop * reply.keeps_stop if kept else text

    if parsed.content or not parsed.reasoning:
        return parsed._replace(content=cut(parsed.content, parsed.reasoning or ""))
    thought = cut(parsed.reasoning, "")  # Unless the reply stopped later, in a tool call.
    return parsed._replace(reasoning=thought) if reply.text.rstrip().endswith(thought.rstrip()) else parsed


async def sglangs(
    server: Server, info: Json | None, request: Json, aborted: Generation, text: str
) -> Parser | None:
    """None unless its routes find the same reasoning in the aborted `text` as its chat endpoint did.

    `info` has the server's options.
    """
    if info is None:
        return None
    thinks = info.get("reasoning_parser") if request.get("separate_reasoning") is not False else None
    calls = info.get("tool_call_parser") if may_call(request) else None
    if str(calls).startswith("kimi"):
        return None  # Its template needs the ids of tool calls in a form that only the chat endpoint gives.
    message = aborted.completion["choices"][0]["message"]
    if thinks == "qwen4" and not (message.get("content") or message.get("tool_calls")):
        return None  # In 1.0.1 its route finds no thought, whatever the text opens with.
    try:
        if calls and not await _find_calls(server, request, calls, ""):
            return None
    except Failed:  # In 1.0.1 that route crashes for GLM's parser and some others.
        return None
    expected = (_reasoning(message) or "").strip()
    tokens = aborted.token_ids
    written = thinks and tokens and await questions.text_of(server, tokens, request.get("model"), False)
    for said, opener in product(dict.fromkeys((text, written or text)), _OPENERS):
        if (split := await _separate(server, thinks, opener + said)) and split[0].strip() == expected:
            return partial(_parse_as_sglang, request, thinks, calls, opener)
    return None


async def _parse_as_sglang(
    request: Json, thinks: Any, calls: Any, opener: str, server: Server, reply: Partial
) -> Parsed | None:
    if not (split := await _thought_and_rest(request, thinks, opener, server, reply)):
        return None
    reasoning, text = split
    if not calls:
        return Parsed(text, reasoning, [])
    parsed = await _find_calls(server, request, calls, text)
    return parsed and parsed._replace(reasoning=reasoning)


async def _thought_and_rest(
    request: Json, parser: Any, opener: str, server: Server, reply: Partial
) -> tuple[str, str] | None:
    """Where special tokens mark a thought, only the chat endpoint keeps them in the text unasked."""
    ends_at_token = type(reply.stop) is int and not reply.keeps_stop
    tokens = reply.token_ids[: -1 if ends_at_token else None]
    if parser and (hidden := reply.hidden_among(tokens)):
        if (written := await questions.text_of(server, tokens, request.get("model"), False)) is None:
            return None
        if isinstance(reply.stop, str) and (found := reply.to_first_stop(written, 0)):
            written = found[0]
        split = await _separate(server, parser, opener + written.removeprefix(opener))
        if not split or any(mark in written and mark not in "".join(split) for mark in hidden):
            return split
    return await _separate(server, parser, opener + reply.text)


async def _find_calls(server: Server, request: Json, parser: Any, text: str) -> Parsed | None:
    body = {"text": text, "tool_call_parser": parser, "tools": request["tools"]}
    match await questions.look_up(server, b"/parse_function_call", body, root=True):
        case {"normal_text": str(content), "calls": list(found)}:
            made = [ToolCall(call["name"], call["parameters"]) for call in found]
            return Parsed(content, None, made)  # As its chat endpoint does, it drops a broken call.
    return None


async def _separate(server: Server, parser: Any, text: str) -> tuple[str, str] | None:
    if not parser:
        return "", text
    body = {"text": text, "reasoning_parser": parser}
    match await questions.look_up(server, b"/separate_reasoning", body, root=True):
        case {"reasoning_text": str() | None as reasoning, "text": str() | None as rest}:
            return reasoning or "", rest or ""
    return None


def _reasoning(message: Json) -> str | None:
    found = message.get("reasoning") or message.get("reasoning_content")
    return found if isinstance(found, str) else None
