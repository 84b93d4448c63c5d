"""Reads Chat Completions answers, streamed or not, as an SDK would."""

from typing import Any

import msgspec

from rollbook.drill.traffic.connection import Response
from rollbook.drill.traffic.episode import Reply


def read_answer(response: Response) -> Reply | str:
    """The reply in a whole response, or else a word for what went wrong."""
    try:
        if response.headers.get("content-type", "").startswith("text/event-stream"):
            return _read_events(bytes(response.body))
        body = msgspec.json.decode(response.body)
        if response.status != 200:
            return f"{response.status} {error_code(body)}"
        message = body["choices"][0]["message"]
        return reply_from(body["id"], message.get("content"), message.get("tool_calls"))
    except (msgspec.DecodeError, LookupError, TypeError, AttributeError):
        return f"{response.status} malformed"


def _read_events(body: bytes) -> Reply | str:
    events = [line[5:].strip() for line in body.splitlines() if line.startswith(b"data:")]
    call, content = "", ""
    tools: dict[int, dict[str, Any]] = {}
    for chunk in (msgspec.json.decode(event) for event in events if event != b"[DONE]"):
        if "error" in chunk:
            return f"stream {error_code(chunk)}"
        call = chunk["id"]
        for choice in chunk["choices"]:
            content += choice["delta"].get("content") or ""
            for part in choice["delta"].get("tool_calls") or ():
                tool = tools.setdefault(
                    part["index"],
                    {"id": part.get("id"), "type": "function", "function": {"name": "", "arguments": ""}},
                )
                for name in ("name", "arguments"):
                    tool["function"][name] += part["function"].get(name) or ""
    return reply_from(call, content, list(tools.values())) if events[-1] == b"[DONE]" else "200 malformed"


def reply_from(call: str, content: str | None, tool_calls: list[dict[str, Any]] | None) -> Reply:
    message: dict[str, Any] = {"role": "assistant", "content": content}
    return Reply(call, message | {"tool_calls": tool_calls} if tool_calls else message)


def error_code(body: Any) -> str:
    return str(body["error"].get("code") or body["error"].get("type"))
