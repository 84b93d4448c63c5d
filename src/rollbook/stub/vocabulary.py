"""A generation in tokens: the stub's own toy ones, or a real model's."""

import json
import random
from typing import Any, NamedTuple, Protocol

import msgspec

from rollbook.stub import template
from rollbook.stub.logprobs import draw_logprobs
from rollbook.stub.model import Generation, Request
from rollbook.stub.outline import Outline


class Sampled(NamedTuple):
    prompt: Any
    """The JSON of its token ids, or the `Outline` that gives them."""
    prompt_tokens: int
    token_ids: list[int]
    logprobs: list[float]
    pieces: list[bytes]
    """Empty if there are `entries`, which is all that most answers need. See `spellings`."""
    text: str
    message: dict[str, Any]
    finish_reason: str
    entries: bytes = b""

    def spellings(self) -> list[bytes]:
        return template.pieces(template.rendering(self.token_ids)) if self.entries else self.pieces

    def prompt_ids(self) -> list[int]:
        if isinstance(self.prompt, Outline):
            return template.encode(self.prompt.rendered())
        return msgspec.json.decode(self.prompt, type=list[int])


class Vocabulary(Protocol):
    def sample(self, request: Request, generation: Generation) -> Sampled: ...

    def decode(self, tokens: list[int]) -> str:
        """Without the token that ends a turn."""


class Toy:
    def decode(self, tokens: list[int]) -> str:
        return template.decode(tokens).removesuffix(template.END.decode())

    def sample(self, request: Request, generation: Generation) -> Sampled:
        chat, tokens = request.prompt is None, generation.token_ids
        prompt: bytes | Outline
        if request.prompt:
            prompt, count = _json(request.prompt), len(request.prompt)
        elif isinstance(text := generation.prompt, bytes):
            prompt, count = template.encode_as_json(text), len(text) // template.TOKEN_BYTES
        else:
            prompt, count = text, text.tokens
        return Sampled(
            prompt,
            count,
            tokens,
            generation.logprobs,
            [] if generation.entries else template.pieces(generation.rendered_reply),
            "" if chat else self.decode(tokens),
            generation.message,
            generation.finish_reason,
            generation.entries,
        )


class Real:
    """Like a model that samples, it spells one place in each reply with tokens that encoding would merge."""

    def __init__(self, name: str) -> None:
        from transformers import AutoTokenizer

        self._tokenizer: Any = AutoTokenizer.from_pretrained(name)

    def sample(self, request: Request, generation: Generation) -> Sampled:
        message, finish_reason = generation.message, generation.finish_reason
        text = _written(message)
        rng = random.Random(text)
        inside = [at for at in range(1, len(text)) if text[at - 1 : at + 1].isalpha() and _untagged(text, at)]
        cut = rng.choice(inside or [0])
        tokens = self._encode(text[:cut]) + self._encode(text[cut:])
        if finish_reason != "length":
            tokens.append(self._tokenizer.eos_token_id)
        limit = request.max_completion_tokens or request.max_tokens
        if limit and len(tokens) > limit:
            tokens, finish_reason = tokens[:limit], "length"
            text = self._tokenizer.decode(tokens)
            message = {"role": "assistant", "content": text}
        pieces = [self._tokenizer.decode([token]).encode() for token in tokens]
        prompt, logprobs = self._prompt(request), draw_logprobs(rng, len(tokens))
        return Sampled(_json(prompt), len(prompt), tokens, logprobs, pieces, text, message, finish_reason)

    def decode(self, tokens: list[int]) -> str:
        return str(
            self._tokenizer.decode([token for token in tokens if token != self._tokenizer.eos_token_id])
        )

    def _prompt(self, request: Request) -> list[int]:
        if request.prompt is not None:
            return request.prompt
        messages = [
            {key: value for key, value in message.items() if value}
            | {"content": template.text_of(each.content)}
            for each, message in zip(request.messages, msgspec.to_builtins(request.messages), strict=True)
        ]
        options = {"tools": request.tools, "add_generation_prompt": True, "tokenize": False}
        return self._encode(self._tokenizer.apply_chat_template(messages, **options))

    def _encode(self, text: str) -> list[int]:
        return list(self._tokenizer.encode(text, add_special_tokens=False, verbose=False))


def _written(message: dict[str, Any]) -> str:
    """Reasoning and tool calls in the tags that Qwen and Hermes models use."""
    thought = f"<think>\n{message['reasoning']}\n</think>\n\n" if "reasoning" in message else ""
    calls = [
        f'<tool_call>\n{{"name": {json.dumps(f["name"])}, "arguments": {f["arguments"]}}}\n</tool_call>'
        for f in (call["function"] for call in message.get("tool_calls", ()))
    ]
    return thought + "\n".join(filter(None, [message["content"], *calls]))


def _untagged(text: str, at: int) -> bool:
    return text.rfind("<", 0, at) <= text.rfind(">", 0, at)


def _json(ids: list[int] | None) -> bytes:
    return msgspec.json.encode(ids)
