"""How a request offers tools. That decides whether a server makes a grammar of them."""

from typing import NamedTuple

from rollbook.wire.parsing.fields import Json


class ToolUse(NamedTuple):
    choice: str
    strict: bool
    parallel: bool

    def example(self) -> Json:
        """The fields of a request that offers one tool in this way."""
        function = {"name": "greet", "parameters": {"type": "object"}} | (
            {"strict": True} if self.strict else {}
        )
        tools = [{"type": "function", "function": function}]
        return {"tools": tools, "tool_choice": self.choice, "parallel_tool_calls": self.parallel}


def tool_use(settings: Json, *, strict: bool) -> ToolUse:
    """Of a request that has tools. With `strict`, one of them is."""
    choice = settings.get("tool_choice") or "auto"
    parallel = settings.get("parallel_tool_calls") is not False
    return ToolUse(choice if choice in ("auto", "none") else "required", strict, parallel)
