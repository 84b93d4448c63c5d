"""OpenAI's Responses: its replies, events and errors."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial

from rollbook.core.errors import ApiError
from rollbook.wire.chat import ChatRequest, history_in
from rollbook.wire.dialects import translated
from rollbook.wire.dialects.dialect import Dialect, server_sent
from rollbook.wire.dialects.item_references import References, item_id
from rollbook.wire.dialects.responses_request import HISTORY, as_chat, includes, sealed
from rollbook.wire.dialects.responses_tools import Toolbox
from rollbook.wire.dialects.translation import Reply, reply_of
from rollbook.wire.fingerprints.transcript import Place
from rollbook.wire.parsing.fields import Json, invalid, string
from rollbook.wire.parsing.jsontext import dumps, loads

_ECHOED = (
    "instructions", "tools", "tool_choice", "parallel_tool_calls", "previous_response_id", "temperature",
    "top_p", "max_output_tokens", "reasoning", "text", "store", "metadata",
)  # fmt: skip
_DEFAULTS: Json = {"tools": [], "tool_choice": "auto", "parallel_tool_calls": True}
_LONGEST_ID = 200
_INCOMPLETE = {"length": "max_output_tokens", "content_filter": "content_filter"}
_CALL_TEXT = {
    "function_call": ("arguments", "response.function_call_arguments"),
    "custom_tool_call": ("input", "response.custom_tool_call_input"),
}


class Responses(Dialect):
    id_prefix = "resp_"

    @staticmethod
    def read(text: bytes, place: Place | None = None) -> Json:
        return translated.read(HISTORY, text, place)

    def __init__(self, body: Json) -> None:
        super().__init__(body)
        self.follows = string(body, "previous_response_id") or None
        if self.follows and (len(self.follows) > _LONGEST_ID or not self.follows.isascii()):
            raise invalid("`previous_response_id` is not a reply's id.", "previous_response_not_found")
        self._seals = includes(body, "reasoning.encrypted_content")
        self._echo = dumps({key: body[key] for key in _ECHOED if body.get(key) is not None})
        self._toolbox = Toolbox()
        self._events_sent = 0
        self._announced: Json | None = None
        """The response that keep-alive events have told the client of."""

    def request(self, body: Json, earlier: Sequence[bytes] = (), place: Place | None = None) -> ChatRequest:
        request = translated.translating(HISTORY, body, partial(self._request, history_in(earlier), place))
        self.completions = {}
        return request

    def _request(self, earlier: list[Json], place: Place | None, body: Json) -> ChatRequest:
        references, self._toolbox = References(self.completions), Toolbox()
        chat, quotes = as_chat(body, self._toolbox, earlier, references)
        # With an assistant turn of its own, the request goes on from that turn, not from the named call.
        follows = references.follows if quotes else self.follows
        # A `previous_response_id` stands for the replies as they were stored, so none may differ from that.
        request = ChatRequest(
            chat, place, follows=follows, instructed=bool(body.get("instructions")), may_tidy=False
        )
        if references.places:
            request.note_items(references.places)
        return request

    def reply(self, completion: bytes) -> bytes:
        return dumps(self._response(reply_of(self.marked(loads(completion)))))

    def events(self, completion: Json) -> bytes:
        reply = reply_of(self.marked(completion))
        response = self._response(reply)
        events: list[Json] = []
        if not self._announced:
            begun = _begun(reply.id, reply.created, reply.model)
            events += (
                {"type": f"response.{stage}", "response": begun} for stage in ("created", "in_progress")
            )
        for index, item in enumerate(response["output"]):
            events += _item_events(index, item)
        return self._numbered([*events, {"type": f"response.{response['status']}", "response": response}])

    def keep_alive(self, call: str, now: int) -> bytes:
        stage = "in_progress" if self._announced else "created"
        self._announced = self._announced or _begun(call, now, self.model)
        event = self._numbered([{"type": f"response.{stage}", "response": self._announced}])
        self._events_sent += 1
        return event

    def failure(self, error: ApiError) -> bytes:
        """The SDKs raise only on an event with an `error` in it. Codex reads only `response.failed`."""
        assert self._announced
        shaped = self.error(error)
        # Codex tries again after any code but a few, of which this is the most general.
        code = "server_error" if error.status in (429, 503) else "invalid_prompt"
        failed = self._announced | {"status": "failed", "error": {"code": code, "message": error.message}}
        return self._numbered(
            [shaped["error"] | shaped | {"type": "error"}, {"type": "response.failed", "response": failed}]
        )

    def _numbered(self, events: Iterable[Json]) -> bytes:
        numbered = enumerate(events, self._events_sent)
        return server_sent((event | {"sequence_number": number} for number, event in numbered), named=True)

    def _response(self, reply: Reply) -> Json:
        reason = _INCOMPLETE.get(str(reply.choice.get("finish_reason")))
        status = "incomplete" if reason else "completed"
        return _begun(reply.id, reply.created, reply.model) | {
            **loads(self._echo),
            "status": status,
            "incomplete_details": {"reason": reason} if reason else None,
            "output": list(self._output(reply, status)),
            "usage": {
                "input_tokens": reply.input_tokens,
                "input_tokens_details": {"cached_tokens": reply.cached_tokens, "cache_write_tokens": 0},
                "output_tokens": reply.output_tokens,
                "output_tokens_details": {"reasoning_tokens": reply.reasoning_tokens},
                "total_tokens": reply.input_tokens + reply.output_tokens,
            },
        }

    def _output(self, reply: Reply, status: str) -> Iterator[Json]:
        if reply.reasoning:
            content = [{"type": "reasoning_text", "text": reply.reasoning}]
            item = {"id": item_id("rs", reply.id), "type": "reasoning", "summary": [], "content": content}
            yield item | {"encrypted_content": sealed(reply.reasoning)} if self._seals else item
        if reply.text is not None:
            logprobs = (reply.choice.get("logprobs") or {}).get("content") or []
            part = {"type": "output_text", "text": reply.text, "annotations": [], "logprobs": logprobs}
            yield {
                "id": item_id("msg", reply.id),
                "type": "message",
                "role": "assistant",
                "status": status,
                "content": [part],
            }
        for index, call in enumerate(reply.calls):
            yield {"id": item_id("fc", reply.id, index), **self._toolbox.item(call), "status": status}


def _begun(id: str, created: object, model: object) -> Json:
    return {
        "id": id,
        "object": "response",
        "created_at": created,
        "model": model,
        "status": "in_progress",
        "error": None,
        "incomplete_details": None,
        "output": [],
        "usage": None,
        **_DEFAULTS,
    }


def _item_events(index: int, item: Json) -> Iterator[Json]:
    where = {"item_id": item["id"], "output_index": index}
    added = {"type": "response.output_item.added", "output_index": index}
    begun = item | {"status": "in_progress"}
    if item["type"] in _CALL_TEXT:
        key, event = _CALL_TEXT[item["type"]]
        yield added | {"item": begun | {key: ""}}
        yield {"type": f"{event}.delta", **where, "delta": item[key]}
        yield {"type": f"{event}.done", **where, "name": item["name"], key: item[key]}
    else:
        [part] = item["content"]
        where["content_index"] = 0
        no_logprobs: Json = {"logprobs": []} if "logprobs" in part else {}
        logprobs = {key: part[key] for key in no_logprobs}
        yield added | {"item": begun | {"content": []}}
        yield {"type": "response.content_part.added", **where, "part": part | no_logprobs | {"text": ""}}
        yield {"type": f"response.{part['type']}.delta", **where, "delta": part["text"], **logprobs}
        yield {"type": f"response.{part['type']}.done", **where, "text": part["text"], **logprobs}
        yield {"type": "response.content_part.done", **where, "part": part}
    yield {"type": "response.output_item.done", "output_index": index, "item": item}
