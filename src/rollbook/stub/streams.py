"""The streams in which a worker gets a long reply: that of vLLM's text endpoint, and SGLang's own."""

import asyncio
import time
from contextlib import suppress
from typing import Any

import msgspec
from aiohttp import web

from rollbook.stub.answers import Engine
from rollbook.stub.model import Request
from rollbook.stub.partial import Rests
from rollbook.stub.updates import Updates
from rollbook.stub.vocabulary import Sampled

Json = dict[str, Any]


class _Generate(msgspec.Struct):
    input_ids: list[int]
    sampling_params: Json


def as_text_completion(body: bytes, context_tokens: int) -> bytes:
    """A body for SGLang's `/generate`. Raises `msgspec.DecodeError`."""
    request = msgspec.json.decode(body, type=_Generate)
    limit = request.sampling_params.get("max_new_tokens") or context_tokens - len(request.input_ids)
    fields: Json = {"prompt": request.input_ids, "max_tokens": limit, "logprobs": 0, "return_token_ids": True}
    given = msgspec.json.decode(body)
    fields |= {"return_meta_info": True, "top_logprobs": given.get("top_logprobs_num")}
    return msgspec.json.encode(given | request.sampling_params | {"input_ids": None} | fields)


class Stream:
    def __init__(self, engine: Engine, rests: Rests, request: Request) -> None:
        self._engine, self._rests, self._request = engine, rests, request
        self.response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
        self.sent = 0
        """Tokens."""

    async def follow(self, whole: Sampled, began: float, latency_s: float, updates: Updates) -> None:
        """Sends all but the last chunk, each at its time."""
        tokens = len(whole.token_ids)
        ends = range(1, tokens, self._request.stream_interval)
        self._rests.remember(whole, latency_s, ends)
        for end in ends:
            if (early_s := began + latency_s * end / tokens - time.monotonic()) < 0:
                continue  # An engine too joins the chunks that it is late with.
            await asyncio.sleep(early_s)
            await updates.thawed()
            with suppress(ConnectionResetError):
                await self.send(self._rests.part(whole, slice(end)), None)

    async def send(self, so_far: Sampled, versions: tuple[str, str] | None) -> None:
        """Only the last chunk has `versions`."""
        sglang, start, self.sent = self._engine.sglang, self.sent, len(so_far.token_ids)
        part = self._rests.part(so_far, slice(0 if sglang else start, None))
        engine = self._engine if versions and sglang else Engine(sglang)
        answer = engine.answer(
            self._request, part._replace(prompt=b"[]") if start and not sglang else part, versions or ("", "")
        )
        [choice] = answer["choices"]
        spans = versions and engine.spans(versions, self.sent)
        choice |= {"finish_reason": versions and choice["finish_reason"], "weight_versions": spans}
        chunk = as_sglangs(answer, part) if sglang else answer | {"usage": None}
        await self.response.write(
            b"data: %b\n\n%b" % (msgspec.json.encode(chunk), b"data: [DONE]\n\n" * bool(versions))
        )


def as_sglangs(answer: Json, so_far: Sampled) -> Json:
    [choice] = answer["choices"]
    meta = (
        answer.get("sglext", {})
        | choice.get("meta_info", {})
        | {
            "prompt_tokens": so_far.prompt_tokens,
            "finish_reason": choice["finish_reason"] and {"type": choice["finish_reason"]},
            "completion_tokens": len(so_far.token_ids),
            "weight_versions": choice["weight_versions"],
            "output_token_logprobs": [
                *zip(so_far.logprobs, so_far.token_ids, choice["logprobs"]["tokens"], strict=True)
            ],
        }
    )
    return {"text": choice["text"], "output_ids": so_far.token_ids, "meta_info": meta}
