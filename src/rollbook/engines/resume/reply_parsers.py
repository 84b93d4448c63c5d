"""Having a model server read the reasoning and tool calls in a reply that its chat endpoint did not finish.

That endpoint parses only what it generates itself, so it cannot parse a reply that was made in pieces.
"""

from collections.abc import Awaitable, Callable

from rollbook.engines.forms.engine_tokens import Parsed, ToolCall
from rollbook.engines.forms.partial import Partial
from rollbook.engines.resume import split_chat
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.engines.servers.setup import Setup
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation
from rollbook.wire.parsing.fields import Json

Parser = Callable[[Server, Partial], Awaitable[Parsed | None]]
"""It gives None if the server will not say."""


def may_call(request: Json) -> bool:
    return bool(request.get("tools")) and request.get("tool_choice") != "none"


def plain_text(request: Json, aborted: Generation) -> str | None:
    """The text so far, if nothing shows that the server would parse the reply.

    Some parsers leave a thought in the text until it is closed. vLLM counts such tokens if it has one.
    """
    message, usage = aborted.completion["choices"][0]["message"], aborted.completion.get("usage")
    thinks = isinstance(usage, dict) and usage.get("completion_tokens_details")
    parsed = thinks or may_call(request) or reasoning_of(message) or message.get("tool_calls")
    return content if not parsed and isinstance(content := message.get("content"), str) and content else None


async def unparsed(server: Server, reply: Partial) -> Parsed:
    return Parsed(reply.text, None, [])


async def vllms(server: Server, setup: Setup, request: Json, aborted: Generation) -> Parser | None:
    """It has one if it was started with `--enable-scale-out`."""
    prompt = rows.prompt_ids(aborted.prompt or b"0,")

    async def parse(server: Server, reply: Partial) -> Parsed | None:
        stop, stopped = reply.stop, reply.choice["finish_reason"] == "stop"
        hides_last = stopped and not isinstance(stop, str) and not reply.keeps_stop
        tokens = reply.token_ids[: -1 if hides_last else None]
        parsed = await _derender(server, request, prompt, tokens)
        if parsed and (hidden := await _hidden_by_chat(server, setup, request, reply, parsed)):
            parsed = await _derender(server, request, prompt, [each for each in tokens if each not in hidden])
        if parsed and not may_call(request):  # That route finds gpt-oss's calls even so.
            parsed = parsed._replace(calls=[])
        return _cut(parsed, stop, reply) if parsed and isinstance(stop, str) else parsed

    return parse if await _derender(server, request, prompt[-1:], aborted.token_ids[:1] or [0]) else None


async def _hidden_by_chat(
    server: Server, setup: Setup, request: Json, reply: Partial, parsed: Parsed
) -> set[int]:
    """That route shows a parser every special token. The chat endpoint does only if the parser asks."""
    said = "".join([parsed.content, parsed.reasoning or "", *(call.arguments for call in parsed.calls)])
    if not (shown := {token: name for token, name in reply.markup(0).items() if name in said}):
        return set()
    settled = await split_chat.settled(server, request | {"max_tokens": 1, "min_tokens": 0}, [0])
    if not settled or settled["sampling_params"].get("skip_special_tokens") is False:
        return set()
    return {token for token in shown if await setup.is_special(server, request.get("model"), token)}


async def _derender(server: Server, request: Json, prompt: list[int], reply: list[int]) -> Parsed | None:
    if not reply:  # That route refuses it.
        return Parsed("", None, [])
    made = {"prompt_token_ids": prompt, "choices": [{"index": 0, "token_ids": reply}]}
    asked = request | {"messages": questions.GREETING}
    body = {"model": request.get("model"), "chat_request": asked, "generate_response": made}
    match await questions.look_up(server, b"/chat/completions/derender", body):
        case {"choices": [{"message": dict() as message}]}:
            calls = [
                ToolCall(call["function"]["name"], call["function"]["arguments"], call.get("id"))
                for call in message.get("tool_calls") or ()
            ]
            return Parsed(message.get("content") or "", reasoning_of(message), calls)
    return None


def _cut(parsed: Parsed, stop: str, reply: Partial) -> Parsed:
    """The tokens run to the end of the stop string or past it, and the text must not."""

    def cut(text: str, before: str) -> str:
        passed = max(0, reply.text.count(stop) - reply.keeps_stop - before.count(stop))  # By `min_tokens`.
        *kept, _ = text.split(stop, passed + 1)  # A newer release has cut it already.
        return stop.join(kept) + stop * reply.keeps_stop if len(kept) > passed else text

    if parsed.content or not parsed.reasoning:
        return parsed._replace(content=cut(parsed.content, parsed.reasoning or ""))
    thought = cut(parsed.reasoning, "")  # Unless the reply stopped later, in a tool call.
    return parsed._replace(reasoning=thought) if reply.text.rstrip().endswith(thought.rstrip()) else parsed


def reasoning_of(message: Json) -> str | None:
    found = message.get("reasoning") or message.get("reasoning_content")
    return found if isinstance(found, str) else None
