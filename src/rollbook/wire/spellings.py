"""How an engine's logprobs spell a reply's tokens."""

from contextlib import suppress
from typing import Any

import msgspec

from rollbook.wire.parsing.jsontext import dumps


class _Token(msgspec.Struct, gc=False):
    spelled: list[int] | None = msgspec.field(name="bytes", default=None)


class _Listed(msgspec.Struct):
    content: list[_Token]


def spellings(choice: dict[str, Any]) -> list[bytes | None]:
    """Of a chat completion. Empty unless it lists its logprobs."""
    with suppress(ValueError):
        listed = msgspec.json.decode(dumps(choice.get("logprobs")), type=_Listed)
        return [None if token.spelled is None else bytes(token.spelled) for token in listed.content]
    return []
