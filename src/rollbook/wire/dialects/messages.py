"""Anthropic's Messages: its replies, events and errors."""

from collections.abc import Iterator, Sequence
from functools import partial

from rollbook.core.errors import ApiError
from rollbook.wire.chat import ChatRequest
from rollbook.wire.dialects import translated
from rollbook.wire.dialects.dialect import Dialect, engine_error, server_sent
from rollbook.wire.dialects.messages_request import HISTORY, NO_THREADS, Expiry, as_chat, input_of
from rollbook.wire.dialects.translation import Reply, reply_of
from rollbook.wire.engine_answer import matched_stop
from rollbook.wire.fingerprints.transcript import Place
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads

_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
}

_PROMPT = frozenset((
    "model", "system", "messages", "tools", "tool_choice", "thinking", "output_config", "output_format",
    "container", "mcp_servers", "thread", "compaction", "reasoning_effort", "documents", "chat_template",
    "chat_template_kwargs", "add_generation_prompt", "continue_final_message", "add_special_tokens",
    "truncate_prompt_tokens", "mm_processor_kwargs",
))  # fmt: skip


class Messages(Dialect):
    id_prefix = "msg_"

    @staticmethod
    def read(text: bytes, place: Place | None = None) -> Json:
        return translated.read(HISTORY, text, place)

    def request(self, body: Json, earlier: Sequence[bytes] = (), place: Place | None = None) -> ChatRequest:
        return translated.translating(HISTORY, body, partial(self._request, place))

    def _request(self, place: Place | None, body: Json) -> ChatRequest:
        chat = as_chat(body, expiry := Expiry())
        request = ChatRequest(chat, place, shown=expiry.shown(chat["messages"]))
        request.may_extend = not expiry.hides_what_was_shown
        return request

    def reply(self, completion: bytes) -> bytes:
        return dumps(_message(reply_of(self.marked(loads(completion)))))

    def events(self, completion: Json) -> bytes:
        return server_sent(_events(_message(reply_of(self.marked(completion)))), named=True)

    def keep_alive(self, call: str, now: int) -> bytes:
        return server_sent([{"type": "ping"}], named=True)

    def failure(self, error: ApiError) -> bytes:
        return server_sent([self.error(error)], named=True)

    @staticmethod
    def error(error: ApiError) -> Json:
        kind = _ERROR_TYPES.get(error.status, "api_error" if error.status >= 500 else "invalid_request_error")
        fields: Json = {"type": kind, "message": error.message, "code": error.code}
        if error.code == NO_THREADS:
            fields["details"] = {"error_code": NO_THREADS}
        return {"type": "error", "error": fields}

    @classmethod
    def rejection(cls, status: int, body: bytes) -> bytes:
        return dumps(cls.error(engine_error(status, body)))


class Counting(Messages):
    """The request for one token that shows the length of a prompt. It has no field but the prompt's."""

    @staticmethod
    def read(text: bytes, place: Place | None = None) -> Json:
        return {key: value for key, value in Messages.read(text).items() if key in _PROMPT} | {
            "max_tokens": 1
        }


def _message(reply: Reply) -> Json:
    content: list[Json] = []
    if reply.reasoning:
        # Clients drop thinking that has no signature. Nothing checks this one: the ledger has the text.
        content.append({"type": "thinking", "thinking": reply.reasoning, "signature": reply.id})
    if reply.text is not None:
        content.append({"type": "text", "text": reply.text})
    for call in reply.calls:
        content.append(
            {"type": "tool_use", "id": call.id, "name": call.name, "input": input_of(call.arguments)}
        )
    return {
        "id": reply.id,
        "type": "message",
        "role": "assistant",
        "model": reply.model,
        "content": content,
        **_stop(reply),
        "usage": {
            "input_tokens": reply.input_tokens - reply.cached_tokens,
            "cache_creation_input_tokens": 0,
            "cache_read_input_tokens": reply.cached_tokens,
            "output_tokens": reply.output_tokens,
        },
    }


def _stop(reply: Reply) -> Json:
    finish = reply.choice.get("finish_reason")
    matched = matched_stop(reply.choice)
    if finish == "length":
        reason = "max_tokens"
    elif reply.calls:
        reason = "tool_use"
    elif isinstance(matched, str):
        return {"stop_reason": "stop_sequence", "stop_sequence": matched}
    else:
        reason = "refusal" if finish == "content_filter" else "end_turn"
    return {"stop_reason": reason, "stop_sequence": None}


def _events(message: Json) -> Iterator[Json]:
    stop = {key: message[key] for key in ("stop_reason", "stop_sequence")}
    start: Json = dict.fromkeys(stop) | {"content": [], "usage": message["usage"] | {"output_tokens": 0}}
    yield {"type": "message_start", "message": message | start}
    for index, block in enumerate(message["content"]):
        empty, deltas = _pieces(block)
        yield {"type": "content_block_start", "index": index, "content_block": block | empty}
        for delta in deltas:
            yield {"type": "content_block_delta", "index": index, "delta": delta}
        yield {"type": "content_block_stop", "index": index}
    yield {"type": "message_delta", "delta": stop, "usage": message["usage"]}
    yield {"type": "message_stop"}


def _pieces(block: Json) -> tuple[Json, list[Json]]:
    """The fields that a block starts without, and the deltas that fill them."""
    if block["type"] == "tool_use":
        return {"input": {}}, [{"type": "input_json_delta", "partial_json": dumps(block["input"]).decode()}]
    keys = ("text",) if block["type"] == "text" else ("thinking", "signature")
    return dict.fromkeys(keys, ""), [{"type": f"{key}_delta", key: block[key]} for key in keys]
