"""Having SGLang's routes read a reply that was made in pieces, as its chat endpoint would have.

The routes are shown no request and no prompt. So they are used only for the parsers, of release 1.0.1, for
which it is known how to make up for that. `tests/engines/real/` compares each with the chat endpoint's.
"""

from functools import partial
from typing import Any, NamedTuple

from rollbook.engines.forms.engine_tokens import Parsed, ToolCall
from rollbook.engines.forms.partial import Partial
from rollbook.engines.resume.reply_parsers import Parser, may_call, reasoning_of
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.wire.engine_answer import Generation
from rollbook.wire.parsing.fields import Json

_OPENER_TOKENS = 16


class Thoughts(NamedTuple):
    opener: str = "<think>"
    closer: str = "</think>"
    shows_special: bool = False
    """The chat endpoint keeps special tokens in the text, whatever it is asked."""
    fills_content: bool = False
    """A thought with nothing after it is served as the content. A request can ask for that too."""


THOUGHTS = dict.fromkeys(
    (
        *(
            "deepseek-r1",
            "deepseek-v3",
            "deepseek-v4",
            "deepseek-v41",
            "dots",
            "flint",
            "gigachat35",
            "glm45",
        ),
        *("interns1", "kimi_k2", "mimo", "minimax", "nanbeige", "nemotron_3", "poolside_v1", "qwen3"),
        *("qwen3-thinking", "step3", "step3p5"),
    ),
    Thoughts(),
) | {
    "apertus2509": Thoughts("", "", shows_special=True),
    "gemma4": Thoughts("<|channel>thought\n", "<channel|>", shows_special=True),
    "gpt-oss": Thoughts("", "", shows_special=True),
    "kimi": Thoughts("", ""),
    "minimax-append-think": Thoughts("", ""),
    "xing4_0": Thoughts(shows_special=True, fills_content=True),
}
"""One with no marks reads a reply in the same way after any prompt."""
CALLS = {
    *("apertus2509", "cohere_command4", "deepseekv3", "deepseekv31", "deepseekv32", "deepseekv4", "dots"),
    *(
        "deepseekv41",
        "flint",
        "gemma4",
        "gigachat3",
        "gigachat35",
        "glm",
        "glm45",
        "glm47",
        "gpt-oss",
        "hermes",
    ),
    *("hunyuan", "interns1", "lfm2", "llama3", "mimo", "minicpm5", "minimax-m2", "mistral", "nanbeige"),
    *("poolside_v1", "pythonic", "qwen", "qwen25", "qwen3_coder", "step3", "step3p5", "trinity", "xing4_0"),
}
"""Kimi's are not here, since its template needs ids in a form that only the chat endpoint gives."""


class _Reading(NamedTuple):
    """How the chat endpoint parts the thought from the rest, for one request."""

    parser: Any
    fills_content: bool
    opener: str = ""
    """It stands for a prompt that has opened the thought."""

    async def parts(self, server: Server, text: str) -> tuple[str, str] | None:
        if not self.parser:
            return "", text
        body = {"text": self.opener + text, "reasoning_parser": self.parser}
        match await questions.look_up(server, b"/separate_reasoning", body, root=True):
            case {"reasoning_text": str() | None as thought, "text": str() | None as rest}:
                return ("", thought or "") if self.fills_content and not rest else (thought or "", rest or "")
        return None


def shows_special(options: Json) -> bool:
    return THOUGHTS.get(str(options.get("reasoning_parser")), Thoughts()).shows_special


async def parser(
    server: Server, options: Json, request: Json, aborted: Generation, text: str
) -> Parser | None:
    """`text` is what the `aborted` piece says. None unless the routes read it as the chat endpoint did."""
    name, calls = options.get("reasoning_parser"), may_call(request) and options.get("tool_call_parser")
    if (name and str(name) not in THOUGHTS) or (calls and str(calls) not in CALLS):
        return None
    # In 1.0.1 that route crashes for GLM's parser and some others.
    if calls and not await _find_calls(server, request, calls, ""):
        return None
    reading: _Reading | None = _Reading(None, False)
    if name and request.get("separate_reasoning") is not False:
        asked = (options.get("default_chat_template_kwargs") or {}) | (
            request.get("chat_template_kwargs") or {}
        )
        fills = THOUGHTS[name].fills_content or asked.get("force_nonempty_content") is True
        reading = await _as_chat_read(server, _Reading(name, fills), request, aborted, text)
    return partial(_parse, request, reading, calls) if reading else None


async def _as_chat_read(
    server: Server, closed: _Reading, request: Json, aborted: Generation, text: str
) -> _Reading | None:
    if (within := await _begins_in_thought(server, closed, request, aborted, text)) is None:
        return None
    reading = closed._replace(opener=THOUGHTS[closed.parser].opener * within)
    expected = reasoning_of(aborted.completion["choices"][0]["message"]) or ""
    parts = await reading.parts(server, text)
    return reading if parts and parts[0].strip() == expected.strip() else None


async def _begins_in_thought(
    server: Server, closed: _Reading, request: Json, aborted: Generation, text: str
) -> bool | None:
    """As the chat endpoint saw it. False if that makes no difference, and None if nothing shows it."""
    opener, closer, *_ = THOUGHTS[closed.parser]
    message = aborted.completion["choices"][0]["message"]
    if opener in text:
        return False
    if not aborted.prompt:  # A trial, in which all that counts is whether some text would show it.
        return None if closed.fills_content else False
    if reasoning_of(message):
        return True
    if not (parts := await closed._replace(opener=opener).parts(server, text)):
        return None
    if parts[0]:  # It would have served that thought.
        return False
    content = message.get("content") or ""
    if closer in text:
        return content.count(closer) < text.count(closer)
    if text and not (closed.fills_content and parts[1]):  # It begins with a call, or what may become one.
        return not content
    return await _prompt_opens(server, closed, request, aborted)


async def _prompt_opens(server: Server, reading: _Reading, request: Json, aborted: Generation) -> bool | None:
    """None if it ends with neither mark."""
    opener, closer, *_ = THOUGHTS[reading.parser]
    tail = [*map(int, aborted.prompt.rsplit(b",", _OPENER_TOKENS + 1)[-_OPENER_TOKENS - 1 : -1])]
    ending = (await questions.text_of(server, tail, request.get("model"), False) or "").rstrip()
    return True if ending.endswith(opener.rstrip()) else False if ending.endswith(closer) else None


async def _parse(
    request: Json, reading: _Reading, calls: Any, server: Server, reply: Partial
) -> Parsed | None:
    if not (parts := await reading.parts(server, reply.text)):
        return None
    reasoning, text = parts
    if not calls:
        return Parsed(text, reasoning, [])
    parsed = await _find_calls(server, request, calls, text)
    return parsed and parsed._replace(reasoning=reasoning)


async def _find_calls(server: Server, request: Json, name: Any, text: str) -> Parsed | None:
    body = {"text": text, "tool_call_parser": name, "tools": request["tools"]}
    match await questions.look_up(server, b"/parse_function_call", body, root=True):
        case {"normal_text": str(content), "calls": list(found)}:
            made = [ToolCall(call["name"], call["parameters"]) for call in found]
            return Parsed(content, None, made)  # As its chat endpoint does, it drops a broken call.
    return None
