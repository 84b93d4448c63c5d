"""Responses and Messages as a client speaks them. An agent keeps its history as chat messages."""

from collections.abc import Callable
from typing import Any, NamedTuple
from zlib import crc32

import msgspec

from rollbook.drill.traffic.answers import error_code, read_answer, reply_from
from rollbook.drill.traffic.connection import Piece, Response
from rollbook.drill.traffic.episode import Reply

Json = dict[str, Any]


class Dialect(NamedTuple):
    path: str
    spell: Callable[[list[Piece]], list[Piece]]
    """Takes the pieces of a chat request's body."""
    read: Callable[[Response], Reply | str]


def _responses_body(chat: Json) -> Json:
    items: list[Json] = []
    for message in chat.pop("messages"):
        if message["role"] == "tool":
            answer = {"call_id": message["tool_call_id"], "output": message["content"]}
            items.append({"type": "function_call_output", **answer})
        elif message["content"]:
            items.append({"role": message["role"], "content": message["content"]})
        for call in message.get("tool_calls", ()):
            items.append({"type": "function_call", "call_id": call["id"], **call["function"]})
    tools = [{"type": "function", **tool["function"]} for tool in chat["tools"]]
    return chat | {"input": items, "tools": tools, "store": False}


def _messages_body(chat: Json) -> Json:
    system, *history = chat["messages"]
    messages: list[Json] = []
    for message in history:
        role, text = message["role"], message["content"]
        blocks: list[Json] = [{"type": "text", "text": text}] if text else []
        if role == "tool":
            role = "user"
            blocks = [{"type": "tool_result", "tool_use_id": message["tool_call_id"], "content": text}]
        for call in message.get("tool_calls", ()):
            name, value = call["function"]["name"], msgspec.json.decode(call["function"]["arguments"])
            blocks.append({"type": "tool_use", "id": call["id"], "name": name, "input": value})
        if messages and messages[-1]["role"] == role:
            messages[-1]["content"] += blocks
        else:
            messages.append({"role": role, "content": blocks})
    functions = [tool["function"] for tool in chat["tools"]]
    tools = [{"input_schema": function.pop("parameters"), **function} for function in functions]
    return chat | {"system": system["content"], "messages": messages, "tools": tools}


def _call(id: str, name: str, arguments: str) -> Json:
    return {"id": id, "type": "function", "function": {"name": name, "arguments": arguments}}


def _responses_reply(body: Json) -> Reply:
    items = body["output"]
    text = "".join(part["text"] for item in items if item["type"] == "message" for part in item["content"])
    calls = [_call(i["call_id"], i["name"], i["arguments"]) for i in items if i["type"] == "function_call"]
    return reply_from(body["id"], text, calls)


def _messages_reply(body: Json) -> Reply:
    blocks = body["content"]
    calls = [
        _call(block["id"], block["name"], msgspec.json.encode(block["input"]).decode())
        for block in blocks
        if block["type"] == "tool_use"
    ]
    return reply_from(body["id"], "".join(block.get("text", "") for block in blocks), calls)


def _last_response(events: list[Json]) -> Json:
    [response] = [event["response"] for event in events if event["type"] == "response.completed"]
    return dict(response)


def _assembled_message(events: list[Json]) -> Json:
    [message] = [event["message"] for event in events if event["type"] == "message_start"]
    blocks = [event["content_block"] for event in events if event["type"] == "content_block_start"]
    for index, block in enumerate(blocks):
        deltas = [e["delta"] for e in events if e["type"] == "content_block_delta" and e["index"] == index]
        if block["type"] == "tool_use":
            block["input"] = msgspec.json.decode("".join(delta["partial_json"] for delta in deltas))
        else:
            block["text"] = "".join(delta.get("text", "") for delta in deltas)
    if events[-1]["type"] != "message_stop":
        raise ValueError("The stream has no end")
    return {"id": message["id"], "content": blocks}


def _translated(
    path: str,
    body_of: Callable[[Json], Json],
    assemble: Callable[[list[Json]], Json],
    reply_of: Callable[[Json], Reply],
) -> Dialect:
    def spell(parts: list[Piece]) -> list[Piece]:
        return [msgspec.json.encode(body_of(msgspec.json.decode(b"".join(parts))))]

    def read(response: Response) -> Reply | str:
        if response.status != 200:
            return read_answer(response)
        try:
            if not response.headers.get("content-type", "").startswith("text/event-stream"):
                return reply_of(msgspec.json.decode(response.body))
            lines = response.body.splitlines()
            events = [msgspec.json.decode(line[5:]) for line in lines if line.startswith(b"data:")]
            errors = [event for event in events if event["type"] == "error"]
            return f"stream {error_code(errors[0])}" if errors else reply_of(assemble(events))
        except (ValueError, LookupError, TypeError, AttributeError):
            return "200 malformed"

    return Dialect(path, spell, read)


_CHAT = Dialect("chat/completions", list, read_answer)
_OTHERS = (
    _translated("responses", _responses_body, _last_response, _responses_reply),
    _translated("messages", _messages_body, _assembled_message, _messages_reply),
)


def dialect_of(rollout: str, translated: float) -> Dialect:
    """The same for all of a rollout's calls. `translated` is the share that do not speak Chat Completions."""
    draw, which = divmod(crc32(rollout.encode()) % 2000, 2)
    return _OTHERS[which] if draw < 1000 * translated else _CHAT
