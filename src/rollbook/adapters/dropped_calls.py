"""Cutting off the tool calls that vLLM keeps from the agent under `parallel_tool_calls: false`.

Unless its parser has a grammar, it lets the model write them, and takes them out of the message alone.
"""

import asyncio
import re

from rollbook.adapters import engine_questions as questions
from rollbook.adapters.engine_questions import Server
from rollbook.wire.engine import Generation
from rollbook.wire.first_call import end_of_first_call
from rollbook.wire.jsontext import loads
from rollbook.wire.partial import HALF_A_CHARACTER, Partial

_ONE_CALL = re.compile(rb'"parallel_tool_calls"\s*:\s*false')


def may_have_dropped(body: bytes, made: Generation) -> bool:
    match made.completion["choices"][0]:
        case {"message": {"tool_calls": [dict()]}} as choice if "matched_stop" not in choice:  # SGLang's.
            return bool(_ONE_CALL.search(body))
    return False


async def without_dropped(server: Server, body: bytes, made: Generation) -> Generation:
    """As if the engine had stopped at the end of the call that its message has."""
    model, choice = loads(body).get("model"), made.completion["choices"][0]

    async def text_to(count: int) -> str | None:
        return await questions.text_of(server, made.token_ids[:count], model, False)

    short, enough = 0, len(made.token_ids)
    text = await text_to(enough)
    if not text or not (end := await asyncio.to_thread(end_of_first_call, text, choice["message"])):
        return made
    while enough - short > 1:
        if (begun := await text_to(count := (short + enough) // 2)) is None:
            return made
        short, enough = (short, count) if len(begun.rstrip(HALF_A_CHARACTER)) >= end else (count, enough)
    reply = Partial({}, made, "")
    reply.end(enough, "", None)
    cut = reply.whole()
    cut.completion["choices"] = [choice | {"logprobs": cut.completion["choices"][0]["logprobs"]}]
    return cut._replace(restarts=made.restarts)
