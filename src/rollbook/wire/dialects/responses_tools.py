"""The tools of a Responses request as chat functions, and calls to them in both directions.

A chat model knows only functions with JSON arguments and plain names. So a namespace becomes the start of
a name, and a custom (free-form) tool becomes a function with one string argument, `input`.
"""

from typing import Any, NamedTuple

from rollbook.common.text import utf8
from rollbook.core import limits
from rollbook.wire.dialects.translation import function_tool, named_choice
from rollbook.wire.fingerprints.canonical import ToolCall
from rollbook.wire.parsing.bounds import too_large
from rollbook.wire.parsing.fields import Json, Malformed, mapping, objects, string, unsupported
from rollbook.wire.parsing.jsontext import dumps, loads

_ONE_STRING = {"type": "object", "properties": {"input": {"type": "string"}}, "required": ["input"]}


class _Origin(NamedTuple):
    namespace: str
    name: str
    custom: bool


class Toolbox:
    """Remembers how the client declared each function."""

    def __init__(self) -> None:
        self._origins: dict[str, _Origin] = {}
        self._repeated = 0

    def functions(self, tool: Json, namespace: str = "", about: str = "") -> list[Json]:
        """Empty for a tool that the provider would define or run, such as web search."""
        kind, name = string(tool, "type") or "function", string(tool, "name")
        if kind not in ("function", "custom", "namespace"):
            return []
        if not name:
            raise Malformed("needs a `name`, beside its `type`")
        description = string(tool, "description")
        if kind == "namespace":
            return [f for member in objects(tool, "tools") for f in self.functions(member, name, description)]
        self._repeated += len(namespace) + len(about)
        if self._repeated > limits.BODY_BYTES // 4:
            raise too_large("The text that namespaces add to their tools", limits.BODY_BYTES // 4)
        flat, origin = _flat_name(namespace, name), _Origin(namespace, name, kind == "custom")
        if self._origins.setdefault(flat, origin) != origin:
            raise Malformed(f"would be called {flat!r}, as another tool is")
        grammar = string(mapping(tool, "format"), "definition")
        notes = (about, description, grammar and f"`input` must follow this grammar:\n{grammar}")
        parameters = _ONE_STRING if origin.custom else mapping(tool, "parameters")
        return [function_tool(flat, "\n\n".join(filter(None, notes)), parameters, tool.get("strict"))]

    def choice(self, choice: Any) -> str | Json | None:
        if choice in (None, "auto", "none") or (choice == "required" and self._origins):
            return choice  # type: ignore[no-any-return]
        if isinstance(choice, dict) and (name := name_in(choice)) in self._origins:
            return named_choice(name)
        raise unsupported(
            "`tool_choice` must be auto, none, or ask for a function or custom tool in `tools`."
        )

    def item(self, call: ToolCall) -> Json:
        """A call to a custom tool that lacks its one string stays a function call: nothing is lost."""
        origin = self._origins.get(call.name, _Origin("", call.name, False))
        item = {"call_id": call.id, "name": origin.name}
        if origin.namespace:
            item["namespace"] = origin.namespace
        if origin.custom and (text := _free_form(call.arguments)) is not None:
            return {"type": "custom_tool_call", **item, "input": text}
        return {"type": "function_call", **item, "arguments": call.arguments}


def name_in(item: Json) -> str:
    return _flat_name(string(item, "namespace"), string(item, "name"))


def arguments_in(item: Json) -> str:
    if item["type"] == "custom_tool_call":
        return dumps({"input": string(item, "input")}).decode()
    arguments = item.get("arguments")
    return dumps(arguments).decode() if isinstance(arguments, dict) else string(item, "arguments")


def _flat_name(namespace: str, name: str) -> str:
    return f"{namespace.removesuffix('__')}__{name}" if namespace else name


def _free_form(arguments: str) -> str | None:
    try:
        value = loads(utf8(arguments))
    except (ValueError, RecursionError):
        return None
    match value:
        case {"input": str(text), **others} if not others:
            return text
    return None
