"""A generation that is streamed, read as a series of answers: each but the last as if it had been aborted."""

import re
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec import Raw

from rollbook.engines.forms.engine_tokens import HALF_A_CHARACTER
from rollbook.engines.resume.chunks import Piece
from rollbook.engines.servers.engine_http import Answer
from rollbook.wire import rows
from rollbook.wire.engine_answer import Generation, Interrupted, read_generation
from rollbook.wire.engine_extras import UNLABELLED
from rollbook.wire.engine_failures import unusable
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import dumps, loads

BY_ID = "token_id:"
_DATA = re.compile(rb"^data: ?(\{.*)", re.MULTILINE)
_TOKEN_BYTES = 64
"""What a token that has been read counts towards the limit on an answer."""


class Stream:
    """Of vLLM's text endpoint, or its route for ids."""

    keep: Callable[[Generation], Awaitable[list[Piece] | None]]
    """Adds a part to its reply, if that could go on from there, and gives all of the reply's pieces."""

    def __init__(self, prompt: bytes) -> None:
        self._prompt = prompt
        self._line, self._events = bytearray(), list[bytes]()
        self._size = self._taken = 0
        self.chunks = self._chunks_read = self.chunks_taken = 0
        self._error: Answer | None = None
        self._envelope: Json = {}
        self._choice: Json = {}
        self._ids: list[int] = []
        self._text = ""
        self._logprobs: dict[str, list[Any]] = {}
        self._masks: list[list[int]] = []

    def feed(self, data: bytes) -> int:
        """Returns how large the answer is by now. Nothing is parsed until it is needed."""
        self._line += data
        if b"\n" in data:
            whole, _, self._line = self._line.rpartition(b"\n")
            for event in _DATA.findall(whole):
                self.chunks += 1
                self._hold(event)
        return self._size + len(self._line) + _TOKEN_BYTES * (self._taken + len(self._ids))

    def _hold(self, event: bytes) -> None:
        self._events.append(event)
        self._size += len(event)

    def catch_up(self) -> None:
        events, self._events, self._size = self._events, [], 0
        self._chunks_read = self.chunks
        try:
            for event in events:
                if error := (chunk := loads(event)).get("error"):
                    self._fail(error["code"], error)
                else:
                    self._read(chunk)
        except (ValueError, LookupError, TypeError, AttributeError, RecursionError):
            raise unusable("a chunk of its stream is malformed") from None

    def _fail(self, status: Any, error: Json) -> None:
        self._error = Answer(status if status in range(400, 600) else 500, {}, dumps({"error": error}))

    def _read(self, chunk: Json) -> None:
        self._envelope |= {key: chunk[key] for key in ("system_fingerprint",) if chunk.get(key)}
        for choice in chunk["choices"]:
            if prompt := choice.pop("prompt_token_ids", None) or chunk.get("prompt_token_ids"):
                self._prompt = rows.ids_text(prompt)
            self._add(choice.get("token_ids") or [], choice.get("text") or "", choice.get("logprobs") or {})
            self._masks += choice.get("sampling_mask") or ()
            self._choice = choice

    def _add(self, ids: list[int], text: str, logprobs: Json) -> None:
        if None in logprobs.get("token_logprobs", ()):
            raise unusable("it has a logprob that is NaN", "numerical_failure")
        self._ids += ids
        self._text += text
        for key, listed in logprobs.items():
            self._logprobs.setdefault(key, []).extend(listed or ())

    @property
    def has_tokens(self) -> bool:
        return bool(self._ids)

    @property
    def ended(self) -> bool:
        return bool(self._error or self._choice.get("finish_reason"))

    def answer(self) -> Answer:
        """With the tokens since the last `advance`.

        Only the last chunk names the weights, and for the whole stream. So its ranges may start below 0.
        """
        if self._error:
            return self._error
        choice: Json = self._choice | {
            "token_ids": self._ids,
            "text": self._text,
            "logprobs": dict(self._logprobs),
            "sampling_mask": self._masks,
        }
        choice["finish_reason"] = choice.get("finish_reason") or "abort"
        choice["prompt_token_ids"] = Raw(b"[%b]" % self._prompt[:-1])
        if (offsets := self._logprobs.get("text_offset")) and offsets[0] > 0:
            choice["logprobs"]["text_offset"] = [offset - offsets[0] for offset in offsets]
        choice["weight_versions"] = [*filter(None, map(self._shifted, choice.get("weight_versions") or ()))]
        return Answer(200, {}, dumps(self._envelope | {"choices": [choice]}))

    def part(self) -> Generation:
        """The `answer` of a stream that has not ended."""
        try:
            return read_generation(self.answer().body, chat=False)
        except Interrupted as interrupted:
            return interrupted.made

    def _shifted(self, span: Any) -> Any:
        match span:
            case {"version": version, "start": int(start), "end": int(end)}:
                start = max(start, self._taken) if version == UNLABELLED else start
                return start < end and span | {"start": start - self._taken, "end": end - self._taken}
        return span

    def advance(self) -> None:
        self._prompt, self._taken = self._prompt + rows.ids_text(self._ids), self._taken + len(self._ids)
        self._ids, self._text, self._logprobs, self._masks = [], "", {}, []
        self.chunks_taken = self._chunks_read


class SglangStream(Stream):
    """Of its own route, read as its text endpoint's. Unless it is `incremental`, a chunk has all so far."""

    def __init__(self, prompt: bytes, *, incremental: bool) -> None:
        super().__init__(prompt)
        self._incremental, self._said = incremental, 0

    def _hold(self, event: bytes) -> None:
        if not self._incremental:
            self._events, self._size = [], 0
        super()._hold(event)

    def as_whole(self, answer: Json, envelope: Json) -> Answer:
        """That route's answer to a request for no stream, which is like a stream's only chunk."""
        try:
            self._read(answer)
        except (ValueError, LookupError, TypeError, AttributeError):
            raise unusable("it is not an answer of `/generate`") from None
        self._envelope |= envelope
        return self.answer()

    def _read(self, chunk: Json) -> None:
        meta, known = chunk["meta_info"], self._taken + len(self._ids)
        ending = meta["finish_reason"] or {}
        if ending.get("status_code"):
            self._fail(ending["status_code"], ending)
            return
        listed = meta.get("output_token_logprobs") or []
        # A request that is aborted in the queue, after a retraction, gets all so far in any case.
        whole = not self._incremental or len(listed) == meta["completion_tokens"]
        start = known * whole
        sampled = listed[start:]
        if known + len(sampled) != meta["completion_tokens"]:
            raise ValueError
        repeats = whole or len(chunk["output_ids"]) > len(sampled)  # Another abort's chunk may.
        text = chunk["text"][self._said * repeats :]
        logprobs = {
            "tokens": [_name(token, text) for _, token, text in sampled],
            "token_logprobs": [value for value, _, _ in sampled],
            "text_offset": [-1] * len(sampled),
            "top_logprobs": [
                top and _by_name(top) for top in (meta.get("output_top_logprobs") or [])[start:]
            ],
        }
        self._add([token for _, token, _ in sampled], text, logprobs)
        self._said += len(text)
        self._choice = {
            "index": 0,
            "finish_reason": ending.get("type"),
            "matched_stop": ending.get("matched"),
        }
        self._choice["weight_versions"] = ending and meta.get("weight_versions")
        self._envelope = {"sglext": {"routed_experts": meta.get("routed_experts")}}


def _name(token: int, text: str) -> str:
    """That route spells every part of a character alike, and does not give its bytes."""
    return f"{BY_ID}{token}" if text and HALF_A_CHARACTER in text else text


def _by_name(likeliest: list[tuple[float, int, str]]) -> dict[str, float]:
    named: dict[str, float] = {}
    for value, token, text in likeliest:
        named[f"{BY_ID}{token}" if text in named else _name(token, text)] = value
    return named
