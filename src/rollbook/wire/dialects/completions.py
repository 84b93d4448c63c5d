"""OpenAI's Completions, with a prompt of token ids."""

from collections.abc import Sequence

from msgspec import Raw

from rollbook.core.errors import ApiError
from rollbook.wire.dialects.dialect import Dialect, server_sent
from rollbook.wire.fingerprints.transcript import Place
from rollbook.wire.parsing.fields import Json, flag, mapping
from rollbook.wire.parsing.jsontext import dumps, loads
from rollbook.wire.token_request import TokenRequest, prompt_of, read_token_body

DONE = b"data: [DONE]\n\n"
_BLANK = {"index": 0, "text": "", "logprobs": None, "finish_reason": None}


class Completions(Dialect):
    id_prefix = "cmpl-"

    @staticmethod
    def read(text: bytes, place: Place | None = None) -> Json:
        return read_token_body(text, "prompt")

    def __init__(self, body: Json) -> None:
        super().__init__(body)
        self._usage = flag(mapping(body, "stream_options"), "include_usage")
        self._echoed: bytes | None = None

    def request(self, body: Json, earlier: Sequence[bytes] = (), place: Place | None = None) -> TokenRequest:
        request = TokenRequest(body, prompt_of(body, "prompt"))
        self._echoed = request.prompt if body.get("return_token_ids") else None
        return request

    def reply(self, completion: bytes) -> bytes:
        return dumps(self._with_prompt(loads(completion))) if self._echoed else completion

    def _with_prompt(self, completion: Json) -> Json:
        if self._echoed:
            completion["choices"][0]["prompt_token_ids"] = listed(self._echoed)
        return completion

    def events(self, completion: Json) -> bytes:
        chunks = [self._with_prompt(completion) | {"usage": None}]
        if self._usage:
            chunks.append(completion | {"choices": []})
        return server_sent(chunks, named=False) + DONE

    def keep_alive(self, call: str, now: int) -> bytes:
        chunk = {"id": call, "created": now, "model": self.model, "object": "text_completion"}
        return server_sent([chunk | {"choices": [_BLANK]}], named=False)

    def failure(self, error: ApiError) -> bytes:
        return server_sent([self.error(error)], named=False)


def listed(prompt: bytes) -> Raw:
    """The JSON of a `Generation`'s prompt."""
    return Raw(b"".join((b"[", memoryview(prompt)[:-1], b"]")))
