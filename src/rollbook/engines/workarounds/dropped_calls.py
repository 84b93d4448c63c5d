"""Seeing that a reply under `parallel_tool_calls: false` has no call that its agent does not get.

Unless its parser has a grammar, vLLM lets the model write more calls, and takes them out of the message
alone. Such a reply is cut after its first. One that can be neither cut nor cleared is drawn again with
more allowed, so that vLLM takes nothing out. SGLang serves them all, and its reply is cut in the same way.
"""

import asyncio
import re
from collections.abc import Awaitable, Callable

from rollbook.engines.forms.engine_tokens import HALF_A_CHARACTER
from rollbook.engines.forms.partial import Partial
from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.engines.workarounds.first_call import cut_short, first_call
from rollbook.engines.workarounds.only_call import is_only_call
from rollbook.wire.engine_answer import Generation, settings_of
from rollbook.wire.parsing.fields import Json, mapping
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.spellings import spellings

_ONE_CALL = re.compile(rb'"parallel_tool_calls"\s*:\s*false')

_TextTo = Callable[[int], Awaitable[str | None]]
"""What so many of a reply's tokens say."""


def calls_of(made: Generation) -> int:
    match made.completion["choices"][0]:
        case {"message": {"tool_calls": [dict(), *more]}}:
            return 1 + len(more)
    return 0


def may_have_more(body: bytes, made: Generation) -> bool:
    serves_all = "matched_stop" in made.completion["choices"][0]
    if calls_of(made) <= serves_all or not _ONE_CALL.search(settings := settings_of(body)):
        return False
    return loads(settings).get("parallel_tool_calls") is False


def allowing_more(body: bytes) -> bytes:
    return dumps(loads(body) | {"parallel_tool_calls": True})


async def with_one_call(server: Server, body: bytes, made: Generation) -> Generation | None:
    """`made`, or else its start, whose tokens have just its first call. None if that is unsure."""
    request, pieces = loads(body), _spellings(made)
    model, offered = request.get("model"), _offered(request)
    del request

    async def spelled(count: int) -> str:
        return b"".join(pieces[:count]).decode(errors="replace")

    async def detokenised(count: int) -> str | None:
        """Older releases spell a token without its leading space, or its part of a character."""
        return await questions.text_of(server, made.token_ids[:count], model, False)

    return await _as_read(made, offered, spelled) or await _as_read(made, offered, detokenised)


def _offered(request: Json) -> list[str]:
    tools = (each for each in request.get("tools") or () if isinstance(each, dict))
    return [str(name) for each in tools if (name := mapping(each, "function").get("name"))]


def _spellings(made: Generation) -> list[bytes]:
    """Empty unless the logprobs have them."""
    listed = spellings(made.completion["choices"][0])
    known = [each for each in listed if each is not None]
    return known if len(known) == len(listed) else []


async def _as_read(made: Generation, offered: list[str], text_to: _TextTo) -> Generation | None:
    choice, short, enough = made.completion["choices"][0], 0, len(made.token_ids)
    if not (text := await text_to(enough)):
        return None
    call = await asyncio.to_thread(first_call, text, message := choice["message"])
    if not call or not call.cut:
        at_limit = choice["finish_reason"] == "length"
        alone = calls_of(made) == 1 and (
            call.is_last
            if call
            else await asyncio.to_thread(is_only_call, text, message, offered, at_limit=at_limit)
        )
        return made if alone else None
    if not (message := await asyncio.to_thread(cut_short, text, message, call)):
        return None
    while enough - short > 1:
        if (begun := await text_to(count := (short + enough) // 2)) is None:
            return None
        short, enough = (short, count) if len(begun.rstrip(HALF_A_CHARACTER)) >= call.cut else (count, enough)
    reply = Partial({}, made, "")
    reply.end(enough, "", None)
    cut = reply.whole()
    logprobs = cut.completion["choices"][0]["logprobs"]
    ending = {"finish_reason": "tool_calls"} if choice["finish_reason"] == "length" else {}
    cut.completion["choices"] = [choice | ending | {"message": message, "logprobs": logprobs}]
    return cut._replace(restarts=made.restarts)
