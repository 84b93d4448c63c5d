"""An OpenAI Responses request as a Chat Completions request."""

from base64 import b64decode, b64encode
from functools import partial
from itertools import chain

from rollbook.common.text import utf8
from rollbook.wire.dialects.item_references import References
from rollbook.wire.dialects.responses_tools import Toolbox, arguments_in, name_in
from rollbook.wire.dialects.translated import completed
from rollbook.wire.dialects.translation import Conversation, chat_body, effort, image_part, text_part
from rollbook.wire.parsing.fields import (
    Json,
    Malformed,
    blocks,
    each,
    invalid,
    mapping,
    objects,
    prose,
    string,
    unsupported,
    without_blanks,
)
from rollbook.wire.parsing.scanning import ListField

HISTORY = ListField("input", {"content": {"text": {}}, "output": {"text": {}}})
_TRANSLATED = (
    "input", "instructions", "previous_response_id", "tools", "tool_choice", "max_output_tokens", "text",
    "reasoning", "include", "top_logprobs",
)  # fmt: skip
# These mean nothing to an engine. Some name the client's session, which must not hide a repeat.
_IGNORED = (
    "store", "metadata", "client_metadata", "prompt_cache_key", "prompt_cache_retention",
    "prompt_cache_options", "safety_identifier", "service_tier", "truncation", "context_management",
    "max_tool_calls", "access_programs", "storage_routing",
)  # fmt: skip
_REFUSED = {
    "background": "a reply is recorded as delivered only on the connection that asked for it",
    "conversation": "use `previous_response_id`, or send the history",
    "prompt": "rollbook keeps no prompt templates",
}
_OWN_FIELDS = frozenset((*_TRANSLATED, *_IGNORED, *_REFUSED))
_TEXT_TYPES = ("input_text", "output_text", "text")
_SEAL = "rollbook1:"


def as_chat(body: Json, toolbox: Toolbox, earlier: list[Json], references: References) -> tuple[Json, bool]:
    """The chat request, and whether `input` has an assistant turn. `earlier` goes before `input`."""
    for key, why in _REFUSED.items():
        if body.get(key):
            raise unsupported(f"`{key}` is not supported: {why}.")
    if body.get("messages") and not body.get("input"):
        raise invalid("The Responses API takes `input`, and not `messages`.")
    if mapping(body, "prompt_cache_options").get("prewarm"):
        raise unsupported("`prompt_cache_options.prewarm` is not supported: every call records a reply.")
    conversation, tools = Conversation(), list(chain(*each(body, "tools", toolbox.functions)))
    if isinstance(body.get("input"), str):
        conversation.say("user", [text_part(body["input"])])
    else:
        each(body, "input", partial(_add, conversation, toolbox, tools, references))
        references.close(conversation)
    instructions = string(body, "instructions")
    first = [{"role": "system", "content": instructions}] if instructions else []
    if not (messages := first + earlier + conversation.messages):
        raise invalid("`input` must be a string or a list of at least one item.")
    chat = {
        "messages": messages,
        "tools": tools,
        "tool_choice": toolbox.choice(body.get("tool_choice")),
        "max_tokens": body.get("max_output_tokens"),
        "reasoning_effort": effort(string(mapping(body, "reasoning"), "effort")),
        "response_format": _response_format(mapping(mapping(body, "text"), "format")),
    }
    if includes(body, "message.output_text.logprobs"):
        chat |= {"logprobs": True, "top_logprobs": body.get("top_logprobs")}
    quotes = any(message["role"] == "assistant" for message in conversation.messages)
    chat = chat_body(body, _OWN_FIELDS, chat, len(first) + len(earlier))
    conversation.stands_alone &= not earlier
    return chat | {"messages": completed(body.get("input"), conversation, chat["messages"])}, quotes


def includes(body: Json, name: str) -> bool:
    listed = body.get("include") or []
    if not isinstance(listed, list):
        raise invalid("`include` must be a list.")
    return name in listed


def sealed(reasoning: str) -> str:
    """`encrypted_content`, which is all that some clients echo of reasoning. It is encoded, and no secret."""
    return _SEAL + b64encode(utf8(reasoning)).decode()


def _reasoning(item: Json) -> str:
    """A summary is not the reasoning, and neither is what another provider sealed."""
    if text := "".join(string(part, "text") for part in objects(item, "content")):
        return text
    if not (seal := string(item, "encrypted_content")).startswith(_SEAL):
        return ""
    try:
        return b64decode(seal.removeprefix(_SEAL), validate=True).decode("utf-8", "surrogatepass")
    except ValueError:
        raise Malformed("has an `encrypted_content` that was damaged") from None


def _add(
    conversation: Conversation, toolbox: Toolbox, tools: list[Json], references: References, item: Json
) -> None:
    conversation.next_item()
    match string(item, "type") or ("message" if "role" in item else "item_reference"):
        case "message":
            _add_message(conversation, string(item, "role"), blocks(item, "content"))
        case "reasoning":
            conversation.think(_reasoning(item))
        case "function_call" | "custom_tool_call":
            conversation.call(string(item, "call_id"), name_in(item), arguments_in(item))
        case "function_call_output" | "custom_tool_call_output":
            conversation.answer(string(item, "call_id"), [_part(part) for part in blocks(item, "output")])
        case "additional_tools":
            conversation.stands_alone = False
            tools.extend(chain(*map(toolbox.functions, objects(item, "tools"))))
        case "item_reference":
            if not (id := string(item, "id")):
                raise Malformed("has no `role`, `type` or `id`")
            conversation.stands_alone = False
            references.add(conversation, id)
        case kind:
            raise Malformed(f"has the type {kind!r}, which a chat model cannot be given")


def _add_message(conversation: Conversation, role: str, content: list[Json]) -> None:
    if role not in ("user", "assistant", "system", "developer"):
        raise Malformed("needs a `role` of user, assistant, system or developer")
    parts = [_part(part) for part in content]
    if role != "assistant":
        conversation.say("user" if role == "user" else "system", parts)  # Few templates know `developer`.
    elif all("text" in part for part in parts):
        conversation.write("".join(str(part["text"]) for part in parts))
    else:
        raise Malformed("is an assistant message with an image")


def _part(part: Json) -> Json:
    kind = string(part, "type")
    if kind in _TEXT_TYPES or kind == "refusal":
        return text_part(prose(part, "refusal" if kind == "refusal" else "text"))
    if kind == "input_image" and (url := string(part, "image_url")):
        detail = string(part, "detail")
        return image_part(url, detail if detail in ("low", "high") else "")
    raise Malformed(
        f"has content of type {kind!r} that a chat model cannot be given. Send text, or an `image_url`"
    )


def _response_format(shape: Json) -> Json | None:
    kind = string(shape, "type")
    if kind == "json_schema":
        schema = without_blanks(shape | {"type": None}) | {"schema": shape.get("schema")}
        return {"type": kind, "json_schema": schema}
    return None if kind in ("", "text") else shape
