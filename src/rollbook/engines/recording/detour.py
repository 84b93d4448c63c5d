"""Another way to send a chat or text completion, whose answer also has what the sampler kept.

Everything above sees the usual request and the usual answer, so saves and aborts work as they do without it.
"""

from collections.abc import Awaitable, Callable
from typing import Protocol

import msgspec

from rollbook.wire.engine_answer import Generation
from rollbook.wire.parsing.fields import Json
from rollbook.wire.parsing.jsontext import loads

Ask = Callable[[bytes, bytes], Awaitable[bytes]]
"""Given a path and a body, it gives the server's answer, or raises as a generation would."""
_LONG = (
    *("messages", "tools", "prompt", "input_ids", "token_ids", "prompt_token_ids", "features"),
    *("content_parts", "choices", "sampling_mask", "routed_experts"),
)
_decode_fields = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class Detour(Protocol):
    """Of one reply at one server. It takes one request at a time."""

    may_stream: bool
    """A stream's chunks would each have their part of what is recorded."""

    async def request(self, ask: Ask, path: bytes, body: bytes) -> tuple[bytes, bytes]:
        """The path and the body to send in place of these."""

    async def answer(self, ask: Ask, answer: bytes) -> tuple[bytes, bytes]:
        """An answer that was not streamed, as the usual route gives it, and any prompt that it leaves out."""

    def completed(self, made: Generation) -> Generation:
        """What was read from that answer, with what the sampler kept."""

    def asks_for_less(self, status: int, reason: str) -> bool:
        """Whether the server refused something that the detour added, which it will now leave out."""


def fields_of(text: bytes | msgspec.Raw, unparsed: tuple[str, ...] = ()) -> Json:
    """A JSON object whose long values stay as they were written, since parsing them is slow."""
    try:
        fields = _decode_fields(text)
    except ValueError:  # It has an infinity.
        return dict(loads(bytes(memoryview(text))))
    unparsed += _LONG
    return {key: raw if key in unparsed else loads(bytes(memoryview(raw))) for key, raw in fields.items()}
