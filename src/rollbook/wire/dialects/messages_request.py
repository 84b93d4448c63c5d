"""An Anthropic Messages request as a Chat Completions request."""

from functools import partial

import msgspec

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.translated import completed
from rollbook.wire.dialects.translation import (
    Conversation,
    chat_body,
    effort,
    function_tool,
    image_part,
    named_choice,
    text_part,
)
from rollbook.wire.parsing.fields import (
    Json,
    Malformed,
    blocks,
    each,
    flag,
    invalid,
    mapping,
    prose,
    string,
    unsupported,
)
from rollbook.wire.parsing.jsontext import dumps
from rollbook.wire.parsing.scanning import ListField

HISTORY = ListField("messages", {"content": {"text": {}, "content": {"text": {}}}})
_TRANSLATED = ("system", "messages", "tools", "tool_choice", "stop_sequences", "thinking", "output_config")
# These mean nothing to an engine. Some name the client's session, which must not hide a repeat.
_IGNORED = (
    "metadata", "cache_control", "context_management", "service_tier", "speed", "inference_geo", "betas",
    "diagnostics", "user_profile_id", "workspace_id", "billing_policy", "fallbacks", "fallback_credit_token",
    "resumption", "server_timeout_minutes",
)  # fmt: skip
_OWN_FIELDS = frozenset((*_TRANSLATED, "output_format", *_IGNORED))
NO_THREADS = "thread_unsupported_request"
"""On this code, the official SDKs' tool runners go on by sending whole histories."""
_RAW = "_raw_arguments"
_TEXT = {"type": "string"}
_CLIENT_TOOLS: dict[str, tuple[str, Json]] = {
    "bash": ("Run a command in a bash shell.", {"command": _TEXT, "restart": {"type": "boolean"}}),
    "text_editor": (
        "View, create and edit files.",
        {
            "command": {"type": "string", "enum": ["view", "create", "str_replace", "insert"]},
            **dict.fromkeys(("path", "file_text", "old_str", "new_str", "insert_text"), _TEXT),
            "insert_line": {"type": "integer"},
            "view_range": {"type": "array", "items": {"type": "integer"}},
        },
    ),
}
"""Tools that the client runs, but whose schemas it leaves out because Anthropic's models know them."""


class Expiry:
    """The system messages that the client wants shown only until the user's next message."""

    def __init__(self) -> None:
        self.coming: list[Json] = []
        self.past: list[Json] = []
        self.answered = False
        """The model has replied with some of those that are `coming` before it."""
        self.hides_what_was_shown = False
        """The last reply's prompt had one that is now `past`."""

    def shown(self, messages: list[Json]) -> list[Json] | None:
        """None if that is all of them."""
        past = set(map(id, self.past))
        return [message for message in messages if id(message) not in past] if past else None


def as_chat(body: Json, expiry: Expiry) -> Json:
    for key in ("container", "mcp_servers"):
        if body.get(key):
            raise unsupported(f"`{key}` needs tools that run at the provider, and rollbook runs none.")
    if body.get("thread"):
        raise ApiError(400, NO_THREADS, "`thread` is not supported: send the whole history in `messages`.")
    if body.get("compaction"):
        raise unsupported("`compaction` is not supported: ask the model for a summary in a message.")
    if not body.get("messages"):
        raise invalid("`messages` must be a list of at least one message.")
    conversation = Conversation()
    if body.get("system"):
        conversation.say("system", [_part(block) for block in blocks(body, "system")])
    each(body, "messages", partial(_add, conversation, expiry))
    tools = [tool for tool in each(body, "tools", _tool) if tool]
    output = mapping(body, "output_config")
    chat = {
        "messages": conversation.messages,
        "tools": tools,
        **_tool_choice(mapping(body, "tool_choice"), tools),
        "stop": body.get("stop_sequences"),
        "reasoning_effort": effort(string(output, "effort")),
    }
    if shape := mapping(output, "format") or mapping(body, "output_format"):
        schema = {"name": "output", "schema": shape.get("schema")}
        chat["response_format"] = {"type": "json_schema", "json_schema": schema}
    if (thinking := string(mapping(body, "thinking"), "type")) in ("enabled", "disabled"):
        switch = {"enable_thinking": thinking == "enabled"}
        chat["chat_template_kwargs"] = switch | mapping(body, "chat_template_kwargs")
    if conversation.messages[-1]["role"] == "assistant":
        chat |= {"continue_final_message": True, "add_generation_prompt": False}
    chat = chat_body(body, _OWN_FIELDS, chat)
    return chat | {"messages": completed(body["messages"], conversation, chat["messages"])}


def input_of(arguments: str) -> Json:
    """A tool's input must be an object. Anything else that a model wrote is wrapped, and comes back whole."""
    try:
        value = msgspec.json.decode(arguments if arguments.strip() else "{}", type=Json)
    except (ValueError, RecursionError):
        return {_RAW: arguments}
    return {_RAW: arguments} if _RAW in value else value


def _arguments(value: Json) -> str:
    raw = value.get(_RAW)
    return raw if isinstance(raw, str) and len(value) == 1 else dumps(value).decode()


def _add(conversation: Conversation, expiry: Expiry, message: Json) -> None:
    conversation.next_item()
    role, content = string(message, "role"), blocks(message, "content")
    if role == "assistant":
        conversation.write("")
        expiry.answered, expiry.hides_what_was_shown = bool(expiry.coming), False
        for block in content:
            _add_generated(conversation, block)
        return
    if role not in ("user", "system"):
        raise Malformed("needs a `role` of user, assistant or system")
    parts: list[Json] = []
    for block in content:
        if block.get("type") != "tool_result":
            parts.append(_part(block))
            continue
        if parts:
            conversation.say(role, parts)
            parts = []
        conversation.answer(string(block, "tool_use_id"), [_part(b) for b in blocks(block, "content")])
    if parts or not content:
        conversation.say(role, parts)
        if role == "system" and message.get("clear_at") == "next_user_message":
            expiry.coming.append(conversation.messages[-1])
            conversation.stands_alone = False
    if expiry.coming and role == "user":
        expiry.past += expiry.coming
        expiry.coming, expiry.hides_what_was_shown = [], expiry.answered


def _add_generated(conversation: Conversation, block: Json) -> None:
    kind = string(block, "type")
    if kind == "text":
        conversation.write(string(block, "text"))
    elif kind == "thinking":
        conversation.think(string(block, "thinking"))
    elif kind == "tool_use":
        conversation.call(string(block, "id"), string(block, "name"), _arguments(mapping(block, "input")))
    elif kind != "redacted_thinking":
        raise Malformed(f"has a block of type {kind!r}, which no model behind rollbook can have written")


def _part(block: Json) -> Json:
    kind = string(block, "type")
    if kind == "text":
        return text_part(prose(block, "text"))
    if kind == "tool_reference":
        return text_part(f"The tool {string(block, 'tool_name')} is available.")
    source = mapping(block, "source") if kind in ("image", "document") else {}
    match kind, source.get("type"):
        case "image", "base64":
            return image_part(f"data:{string(source, 'media_type')};base64,{string(source, 'data')}")
        case "image", "url":
            return image_part(string(source, "url"))
        case "document", "text":
            return text_part(string(source, "data"))
    raise Malformed(
        f"has a block of type {kind!r} that a chat model cannot be given. "
        "Send text, a plain-text document, or an image as base64 or a URL"
    )


def _tool(tool: Json) -> Json | None:
    """None for a tool that the provider would run, such as web search. The model is not offered it."""
    name, kind = string(tool, "name"), string(tool, "type")
    if kind in ("", "custom"):
        if not name:
            raise Malformed("needs a `name`")
        schema = mapping(tool, "input_schema")
        return function_tool(name, string(tool, "description"), schema, tool.get("strict"))
    if kind == "function":
        raise Malformed("has OpenAI's `type`. Give only its `name`, `description` and `input_schema`")
    if known := _CLIENT_TOOLS.get(kind.rpartition("_")[0]):
        return function_tool(name, known[0], {"type": "object", "properties": known[1]})
    return None


def _tool_choice(choice: Json, tools: list[Json]) -> Json:
    fields: Json = {"parallel_tool_calls": False} if flag(choice, "disable_parallel_tool_use") else {}
    kind, name = string(choice, "type"), string(choice, "name")
    if kind in ("", "auto", "none"):
        return fields | {"tool_choice": kind}
    if kind == "any" and tools:
        return fields | {"tool_choice": "required"}
    if kind == "tool" and any(tool["function"].get("name") == name for tool in tools):
        return fields | {"tool_choice": named_choice(name)}
    raise unsupported("`tool_choice` must be auto, none, or ask for one of the tools that the client runs.")
