"""A Chat Completions request: what it means, what goes to the engine, and the row that its reply makes."""

from typing import Any

from rollbook.core.errors import ApiError
from rollbook.core.lineage import Mark
from rollbook.wire import rows
from rollbook.wire.canonical import History, spelling
from rollbook.wire.chat_turns import Malformed, tools_digest, turn_of, without_blanks
from rollbook.wire.engine import Generation, unusable
from rollbook.wire.jsontext import dumps, loads

_TRANSPORT = ("stream", "stream_options")
_IN_HISTORY = ("messages", "tools", "functions")
_SAME_AS_ABSENT: dict[str, Any] = {
    "n": 1,
    "logprobs": False,
    "return_token_ids": False,
    "stop": [],
    "stop_token_ids": [],
    "logit_bias": {},
    "metadata": {},
    "chat_template_kwargs": {},
}


def _invalid(message: str, code: str = "invalid_request") -> ApiError:
    return ApiError(400, code, message)


class ChatRequest:
    """Keeps bytes and hashes, not the parsed body: thousands of these wait on the engine at once."""

    def __init__(self, text: bytes) -> None:
        """Raises a 400 for what cannot be recorded faithfully."""
        try:
            self._read(_body(text))
        except RecursionError:
            raise _invalid("The request's JSON is nested too deeply.") from None

    def _read(self, body: dict[str, Any]) -> None:
        self.stream = _flag(body, "stream")
        options = body.get("stream_options") or {}
        if not isinstance(options, dict):
            raise _invalid("`stream_options` must be an object.")
        self.stream_usage = _flag(options, "include_usage")
        self._wants_logprobs = _flag(body, "logprobs")
        self._wants_token_ids = _flag(body, "return_token_ids")
        if body.get("n") not in (None, 1):
            raise _invalid(
                "`n` must be 1, because a call is recorded with one reply. Send a request for each sample.",
                "unsupported_parameter",
            )
        messages = body.get("messages")
        if not isinstance(messages, list) or not messages:
            raise _invalid("`messages` must be a list of at least one message.")

        self._history = History(_tools(body))
        quoted = 0
        for index, message in enumerate(messages):
            try:
                turn = turn_of(message)
            except Malformed as error:
                raise _invalid(f"`messages[{index}]` {error}.") from None
            self._history.add(turn)
            if turn.role == "assistant":
                quoted = index + 1

        for key in _TRANSPORT:
            body.pop(key, None)
        settings = {key: value for key, value in body.items() if key not in _IN_HISTORY}
        self.fingerprint = self._history.fingerprint(_settings_spelling(settings))
        self.for_engine = dumps(body | {"logprobs": True, "return_token_ids": True})
        self._since_parent = dumps(settings | {"messages": messages[quoted:]}) if quoted else b""

    def reply(self, call: str, generation: Generation) -> dict[str, Any]:
        """The engine's answer as this client sees it."""
        reply: dict[str, Any] = generation.completion | {"id": call}
        choice = dict(reply["choices"][0])
        reply["choices"] = [choice]
        if not self._wants_logprobs:
            choice["logprobs"] = None
        if self._wants_token_ids:
            reply["prompt_token_ids"] = rows.prompt_ids(generation.prompt)
            choice["token_ids"] = generation.token_ids
        return reply

    def mark(self, generation: Generation) -> Mark:
        try:
            return self._history.mark(turn_of(generation.completion["choices"][0]["message"]))
        except Malformed as error:
            raise unusable(f"its message {error}") from None

    def row(self, reply: bytes, generation: Generation, basis: bytes | None) -> tuple[bytes, bytes]:
        """The call's own basis and its row. `basis` is the verified parent's."""
        request = self.for_engine if basis is None else self._since_parent
        return rows.pack(request, reply, generation, basis)


def _body(text: bytes) -> dict[str, Any]:
    try:
        body = loads(text)
    except ValueError as error:
        raise _invalid(f"The request's body is not JSON: {error}.", "invalid_json") from None
    if not isinstance(body, dict):
        raise _invalid("The request's body must be a JSON object.")
    return body


def _flag(fields: dict[str, Any], key: str) -> bool:
    value = fields.get(key)
    if value not in (None, True, False):
        raise _invalid(f"`{key}` must be true or false.")
    return bool(value)


def _tools(body: dict[str, Any]) -> bytes:
    tools: list[Any] = []
    for key in ("tools", "functions"):
        if not isinstance(listed := body.get(key) or [], list):
            raise _invalid(f"`{key}` must be a list.")
        tools += listed
    try:
        return tools_digest(tools)
    except Malformed as error:
        raise _invalid(f"`tools` {error}.") from None


def _settings_spelling(settings: dict[str, Any]) -> bytes:
    """Only known fields have a blank that means nothing: an empty JSON schema, say, is a constraint."""
    kept = {key: value for key, value in settings.items() if value not in (None, _SAME_AS_ABSENT.get(key))}
    if isinstance(stop := kept.get("stop"), str):
        kept["stop"] = [stop]
    return spelling(kept)


def events(reply: dict[str, Any], *, usage: bool) -> bytes:
    """A whole reply as server-sent events."""
    choice = dict(reply["choices"][0])
    message = without_blanks(choice.pop("message"))
    calls = message.pop("tool_calls", [])
    opening: dict[str, Any] = {"role": message.pop("role", "assistant"), "content": ""}
    if reply["choices"][0]["message"].get("content") is None:
        opening["content"] = None
    # Each field comes whole: Node's SDK keeps only the last piece of a field that it does not know.
    thinking = {key: message.pop(key) for key in ("reasoning", "reasoning_content") if key in message}
    deltas = [opening, thinking, message, *({"tool_calls": [c | {"index": i}]} for i, c in enumerate(calls))]

    head: dict[str, Any] = {
        key: reply[key] for key in ("id", "created", "model", "system_fingerprint") if key in reply
    }
    head["object"] = "chat.completion.chunk"
    blank = {"index": 0, "logprobs": None, "finish_reason": None}
    chunks = [head | {"choices": [blank | {"delta": delta}]} for delta in deltas if delta]
    chunks[0] |= {key: value for key, value in reply.items() if key not in (*head, "choices", "usage")}
    chunks.append(head | {"choices": [blank | choice | {"delta": {}}]})
    if usage:
        chunks.append(head | {"choices": [], "usage": reply.get("usage")})
    text = b"".join(b"data: %b\n\n" % dumps(chunk) for chunk in chunks)
    for character in "\x85\u2028\u2029":  # Clients that use `str.splitlines` would end an event at these.
        text = text.replace(character.encode(), b"\\u%04x" % ord(character))
    return text + b"data: [DONE]\n\n"


def error_body(error: ApiError) -> bytes:
    kind = "server_error" if error.status >= 500 else "invalid_request_error"
    return dumps({"error": {"message": error.message, "type": kind, "param": None, "code": error.code}})
