"""One generation in the shape that vLLM or SGLang gives it."""

import struct
import time
import uuid
from base64 import b64encode
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec

from rollbook.stub import kept, split
from rollbook.stub.logprobs import entries
from rollbook.stub.model import Request
from rollbook.stub.vocabulary import Sampled, Toy, Vocabulary

_LAYERS, _TOP_K, _EXPERTS = 3, 2, 61
_CLOCK = uuid.uuid4().hex[:8]
"""Names this stub, with the processes that it forks, so that a reader can tell whose clock a time is from."""


def routed_experts(token_ids: Sequence[int]) -> list[list[int]]:
    """For each token but the last, the experts of all its layers. They follow from its id and its place."""
    return [
        [(token + place * (slot + 1)) % _EXPERTS for slot in range(_LAYERS * _TOP_K)]
        for place, token in enumerate(token_ids[:-1])
    ]


@dataclass(frozen=True)
class Engine:
    sglang: bool = False
    routed_experts: bool = False
    vocabulary: Vocabulary = field(default_factory=Toy)
    sampling_masks: bool = False
    """It has the routes that give them, and top logprobs."""

    def error(self, status: int, message: str) -> dict[str, Any]:
        kind = "BadRequestError" if status < 500 else "InternalServerError"
        error = {"message": message, "type": kind, "param": None, "code": status}
        return {"object": "error", **error} if self.sglang else {"error": error}

    def answer(
        self, request: Request, sampled: Sampled, versions: tuple[str, str], late_s: float = 0
    ) -> dict[str, Any]:
        """`versions` are those at its start and its end. If they differ, each made half of the tokens."""
        chat = request.prompt is None
        prompt_tokens, tokens = sampled.prompt_tokens, len(sampled.token_ids)
        choice = (self._message(request, sampled) if chat else _text(request, sampled)) | {"index": 0}
        choice["matched_stop" if self.sglang else "stop_reason"] = None
        answer: dict[str, Any] = {
            "id": uuid.uuid4().hex if self.sglang else f"{'chat' * chat}cmpl-{uuid.uuid4().hex}",
            "object": "chat.completion" if chat else "text_completion",
            "created": int(time.time()),
            "model": request.model,
            "system_fingerprint": f"stub-{_CLOCK}-{time.time():.4f}+{late_s:.4f}",
            "choices": [choice],
            "usage": {
                "prompt_tokens": prompt_tokens,
                "total_tokens": prompt_tokens + tokens,
                "completion_tokens": tokens,
            },
        }
        prompt = sampled.prompt if request.return_token_ids else None
        if isinstance(prompt, bytes):
            prompt = msgspec.Raw(prompt)
        token_ids = sampled.token_ids if request.return_token_ids else None
        spans = self.spans(versions, tokens)
        if self.sglang:
            if prompt:
                choice |= {
                    "prompt_token_ids": prompt,
                    "response_token_ids" if chat else "token_ids": token_ids,
                }
            answer["metadata"] = {"weight_version": versions[1], "weight_versions": spans}
            if self.routed_experts and request.return_routed_experts:
                flat = _experts(sampled, request.routed_experts_start_len)
                answer["sglext"] = {
                    "routed_experts": b64encode(struct.pack(f"<{len(flat)}i", *flat)).decode()
                }
            if self.sampling_masks and request.return_meta_info:
                choice["meta_info"] = _kept(request, sampled)
            return answer
        choice |= {
            "token_ids": token_ids,
            "weight_versions": spans if request.return_weight_versions else None,
        }
        (answer if chat else choice).update(prompt_logprobs=None, prompt_token_ids=prompt)
        if self.routed_experts:
            choice["routed_experts"] = _npy(_experts(sampled, request.routed_experts_prompt_start))
        if request.output_mode:
            split.reshape(answer, request, sampled)
        return answer

    @staticmethod
    def spans(versions: tuple[str, str], tokens: int) -> list[dict[str, Any]]:
        edges = (0, tokens) if versions[0] == versions[1] else (0, tokens // 2, tokens)
        return [
            {"version": v, "start": a, "end": b} for v, a, b in zip(versions, edges, edges[1:], strict=False)
        ]

    def _message(self, request: Request, sampled: Sampled) -> dict[str, Any]:
        message = (
            {"role": "assistant", "content": sampled.text} if request.input_ids else dict(sampled.message)
        )
        if self.sglang:
            message |= {
                "content": message["content"] or "",
                "reasoning_content": message.pop("reasoning", None),
            }
        logprobs = {"content": _entries(request, sampled)} if request.logprobs else None
        ending = _plain_ending(sampled) if request.input_ids else sampled.finish_reason
        return {"message": message, "logprobs": logprobs, "finish_reason": ending}


def _kept(request: Request, sampled: Sampled) -> dict[str, Any]:
    tokens, logprobs, flat = sampled.token_ids, sampled.logprobs, request.return_flat_raw_output_top_logprobs
    meta = kept.sglangs_masks(tokens, logprobs, request.top_k) if request.return_sampling_mask else {}
    if (most := request.top_logprobs or 0) > 0:
        meta |= kept.sglangs_top(tokens, logprobs, most, flat=flat)
    return meta


def _entries(request: Request, sampled: Sampled) -> msgspec.Raw:
    if request.return_tokens_as_token_ids:
        text = entries(sampled.spellings(), sampled.logprobs, sampled.token_ids)
    else:
        text = sampled.entries or entries(sampled.spellings(), sampled.logprobs)
    return msgspec.Raw(b"[%b]" % text[:-1])


def _text(request: Request, sampled: Sampled) -> dict[str, Any]:
    logprobs = {
        "token_logprobs": sampled.logprobs,
        "tokens": [piece.decode() for piece in sampled.spellings()],
    }
    return {
        "text": sampled.text,
        "logprobs": None if request.logprobs is None else logprobs,
        "finish_reason": _plain_ending(sampled),
    }


def _plain_ending(sampled: Sampled) -> str:
    return "stop" if sampled.finish_reason == "tool_calls" else sampled.finish_reason


def _experts(sampled: Sampled, start: int) -> list[int]:
    rows = routed_experts(sampled.prompt_ids() + sampled.token_ids)
    return [expert for row in rows[start:] for expert in row]


def _npy(flat: list[int]) -> str:
    shape = (len(flat) // (_LAYERS * _TOP_K), _LAYERS, _TOP_K)
    header = f"{{'descr': '|u1', 'fortran_order': False, 'shape': {shape}, }}".ljust(117) + "\n"
    return b64encode(
        b"\x93NUMPY\x01\x00" + struct.pack("<H", len(header)) + header.encode() + bytes(flat)
    ).decode()
