"""What the stub answers to a request: a pure function of the request, the model's settings and a draw."""

import hashlib
import math
import random
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from statistics import NormalDist
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from rollbook.stub import outline, template
from rollbook.stub.logprobs import draw_logprobs
from rollbook.stub.outline import PATTERN, Outline
from rollbook.stub.script import Reply, Script
from rollbook.stub.template import END, TOKEN_BYTES, WORDS, Function, Message, ToolCall

CONTEXT_TOKENS = 2**22
MAX_REPLY_TOKENS = 1_000_000
_Z_P99 = NormalDist().inv_cdf(0.99)
_DRAW_WORDS = 4
_ARGUMENT_OF_TYPE: dict[str, Any] = {"integer": 1, "number": 0.5, "boolean": True, "array": [], "object": {}}


class Steering(Struct, frozen=True, forbid_unknown_fields=True):
    """A request's optional `stub` field. Whatever it leaves out is drawn from the model's settings."""

    latency_s: Annotated[float, Meta(ge=0, le=86_400)] | None = None
    tokens: Annotated[int, Meta(ge=1, le=MAX_REPLY_TOKENS)] | None = None
    text: str | None = None
    tool_calls: Annotated[int, Meta(ge=0, le=1000)] | None = None
    reasoning: bool | None = None
    status: Annotated[int, Meta(ge=200, le=599)] = 200
    finish_reason: str | None = None
    vary: bool | None = None
    outline: Annotated[str, Meta(pattern=PATTERN)] | None = None


class Request(Struct, dict=True):
    """A chat completion has `messages`, and a text completion has `prompt`."""

    messages: list[Message] = []
    prompt: Annotated[list[Annotated[int, Meta(ge=0)]], Meta(min_length=1)] | None = None
    input_ids: Annotated[list[Annotated[int, Meta(ge=0)]], Meta(min_length=1)] | None = None
    """SGLang's chat endpoint takes these in place of the messages."""
    model: str = "stub"
    tools: list[dict[str, Any]] | None = None
    tool_choice: str | dict[str, Any] | None = None
    seed: int | None = None
    max_tokens: Annotated[int, Meta(ge=1)] | None = None
    max_completion_tokens: Annotated[int, Meta(ge=1)] | None = None
    n: int | None = None
    stream: bool | None = None
    stream_interval: Annotated[int, Meta(ge=1)] = 1
    logprobs: bool | int | None = None
    top_k: int | None = None
    top_logprobs: Annotated[int, Meta(le=9999)] | None = None
    return_meta_info: bool = False
    return_sampling_mask: bool = False
    return_flat_raw_output_top_logprobs: bool = False
    output_mode: str | None = None
    """It is set in a request to vLLM's route for ids."""
    return_token_ids: bool | None = None
    return_tokens_as_token_ids: bool | None = None
    return_weight_versions: bool = False
    return_routed_experts: bool = False
    routed_experts_start_len: Annotated[int, Meta(ge=0)] = 0
    routed_experts_prompt_start: Annotated[int, Meta(ge=0)] = 0
    request_id: str | None = None
    rid: str | None = None
    """SGLang's word for that."""
    user: Any = None
    cache_salt: str | None = None
    stub: Steering | None = None

    def __post_init__(self) -> None:
        if bool(self.messages) == bool(self.prompt):
            raise ValueError("Expected either `messages` or `prompt`, of length >= 1")
        if self.outline and self.outline.tokens > CONTEXT_TOKENS:
            raise ValueError(f"This model's maximum context length is {CONTEXT_TOKENS} tokens.")

    @cached_property
    def outline(self) -> Outline | None:
        """It stands for the messages and the tools."""
        return Outline(self.stub.outline) if self.messages and self.stub and self.stub.outline else None


@dataclass(frozen=True)
class LogNormal:
    median: float
    p99: float

    def __post_init__(self) -> None:
        if not 0 <= self.median <= self.p99 < math.inf:
            raise ValueError(
                f"Need 0 <= median <= p99, got a median of {self.median} and a p99 of {self.p99}"
            )

    def draw(self, rng: random.Random) -> float:
        sigma = math.log(self.p99 / self.median) / _Z_P99 if self.median else 0.0
        return self.median * rng.lognormvariate(0, sigma)


@dataclass(frozen=True)
class Generation:
    message: dict[str, Any]
    finish_reason: str
    token_ids: list[int]
    logprobs: list[float]
    """Each is exact in a 32-bit float, like an engine's."""
    latency_s: float
    prompt: bytes | Outline
    rendered_reply: bytes
    entries: bytes
    """Of the logprobs, if they were made beforehand."""

    @property
    def rendered_prompt(self) -> bytes:
        return self.prompt if isinstance(self.prompt, bytes) else self.prompt.rendered()

    @property
    def prompt_token_ids(self) -> list[int]:
        return template.encode(self.rendered_prompt)


@dataclass(frozen=True)
class Model:
    """The defaults are those of `rollbook stub`."""

    seed: int = 0
    latency_s: LogNormal = LogNormal(0.02, 0.06)
    tokens: LogNormal = LogNormal(60, 180)
    tool_rate: float = 1.0
    reasoning_rate: float = 0.0
    script: Script | None = None
    vary: bool = False

    def generate(self, request: Request | Mapping[str, Any], draw: str | None = None) -> Generation:
        """What a stub with these settings answers. Tokens never depend on latency settings.

        A reply that varies takes a fresh draw, unless one is given. Its text opens with the draw's words.
        """
        if not isinstance(request, Request):
            request = msgspec.convert(request, Request)
        steering = request.stub or Steering()
        prompt = request.outline or template.render_prompt(request.messages, request.tools)
        read = prompt if isinstance(prompt, bytes) else prompt.text
        digest = hashlib.sha256(msgspec.json.encode(request.prompt) if request.prompt else read).hexdigest()
        rng = random.Random(f"{self.seed}/{request.seed}/{digest}")
        timing, latency_s = rng.getrandbits(64), steering.latency_s
        if latency_s is None:
            latency_s = self.latency_s.draw(random.Random(timing))
        if draw is None:
            varies = self.vary if steering.vary is None else steering.vary
            draw = " ".join(random.SystemRandom().choices(WORDS, k=_DRAW_WORDS * varies))
        if draw:
            rng.seed(f"{rng.getrandbits(64)}/{draw}")

        message = self._compose(request, steering, rng, draw)
        finish_reason = "tool_calls" if message.tool_calls else "stop"
        limit = request.max_completion_tokens or request.max_tokens
        generated = b"" if request.outline and not limit else template.render_body(message) + END
        if limit and len(generated) > limit * TOKEN_BYTES:
            text = template.truncate(str(message.content or ""), limit)
            message, finish_reason = Message("assistant", text), "length"
            generated = template.render_body(message)

        wire = _wire_form(message)
        if request.outline:
            generated, logprobs, entries = outline.tokens_of_reply(wire, limit)
        else:
            logprobs, entries = draw_logprobs(rng, len(generated) // TOKEN_BYTES), b""
        return Generation(
            message=wire,
            finish_reason=steering.finish_reason or finish_reason,
            token_ids=template.encode(generated),
            logprobs=logprobs,
            latency_s=latency_s,
            prompt=prompt,
            rendered_reply=generated,
            entries=entries,
        )

    def _compose(self, request: Request, steering: Steering, rng: random.Random, draw: str) -> Message:
        tokens = steering.tokens or min(max(2, round(self.tokens.draw(rng))), MAX_REPLY_TOKENS)
        sentence = outline.sentence if request.outline else _sentence
        text = sentence(rng, tokens - 1, draw) if steering.text is None else steering.text
        if self.script and not request.stub:
            offered_names = {str(function.get("name")) for function in _functions(request)}
            # Off the script there is only text: a real agent would run a made-up tool call.
            return _scripted(self.script.reply_to(request.messages, offered_names) or Reply(text), rng)

        # An exact text is the whole reply, unless the request asks for more.
        free = steering.text is None
        reasons, calls = steering.reasoning, steering.tool_calls
        if reasons is None:
            reasons = free and rng.random() < self.reasoning_rate
        if calls is None:
            forced = request.tool_choice not in (None, "auto")
            offered = bool(request.tools) and request.tool_choice != "none"
            calls = int(free and offered and (forced or rng.random() < self.tool_rate))
        return Message(
            "assistant",
            content=None if calls and not text else text,
            reasoning=_sentence(rng, 1 + tokens // 2) if reasons else None,
            tool_calls=[_tool_call(request, rng) for _ in range(calls)],
        )


def draw_of(message: Mapping[str, Any]) -> str:
    """The draw that made a varied reply, read from its text."""
    return " ".join(
        str(message.get("content") or "").removesuffix(".").split(maxsplit=_DRAW_WORDS)[:_DRAW_WORDS]
    )


def _sentence(rng: random.Random, words: int, opening: str = "") -> str:
    chosen = opening.split()
    chosen += rng.choices(WORDS, k=max(0, words - len(chosen)))
    return " ".join(chosen) + "." if chosen else ""


def _scripted(reply: Reply, rng: random.Random) -> Message:
    return Message(
        "assistant",
        content=None if reply.calls and not reply.text else reply.text,
        reasoning=reply.reasoning or None,
        tool_calls=[_call_of(call.name, call.arguments, rng) for call in reply.calls],
    )


def _functions(request: Request) -> list[dict[str, Any]]:
    return [_object(tool.get("function")) for tool in request.tools or ()]


def _tool_call(request: Request, rng: random.Random) -> ToolCall:
    functions = _functions(request)
    if chosen := _object(_object(request.tool_choice).get("function")):
        functions = [each for each in functions if each.get("name") == chosen.get("name")] or [chosen]
    function = rng.choice(functions or [{}])
    properties = _object(_object(function.get("parameters")).get("properties")) or {"input": {}}
    # Sorted, so that the order in which the client spelled the schema changes nothing.
    arguments = {name: _argument(_object(properties[name]), rng) for name in sorted(properties)}
    return _call_of(str(function.get("name", "tool")), arguments, rng)


def _call_of(name: str, arguments: dict[str, Any] | str, rng: random.Random) -> ToolCall:
    text = arguments if isinstance(arguments, str) else msgspec.json.encode(arguments).decode()
    return ToolCall(Function(name, text), id=f"chatcmpl-tool-{rng.getrandbits(64):016x}")


def _argument(schema: dict[str, Any], rng: random.Random) -> Any:
    if isinstance(choices := schema.get("enum"), list) and choices:
        return rng.choice(choices)
    return _ARGUMENT_OF_TYPE.get(str(schema.get("type")), _sentence(rng, 3))


def _object(value: Any) -> dict[str, Any]:
    return value if isinstance(value, dict) else {}


def _wire_form(message: Message) -> dict[str, Any]:
    wire: dict[str, Any] = {"role": "assistant", "content": message.content}
    if message.reasoning:
        wire["reasoning"] = message.reasoning
    if message.tool_calls:
        wire["tool_calls"] = [
            {"id": call.id, "type": "function", "function": msgspec.structs.asdict(call.function)}
            for call in message.tool_calls
        ]
    return wire


def generate(request: Mapping[str, Any], seed: int = 0, draw: str | None = None) -> Generation:
    """What `rollbook stub --seed SEED` answers to this chat completion body."""
    return Model(seed).generate(request, draw)
