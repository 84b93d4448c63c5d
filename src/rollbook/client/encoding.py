"""The JSON of a request. What would not read back as it was given is refused."""

import json
from typing import Any

import msgspec

from rollbook.client.versions import as_text


def encode(value: Any) -> bytes:
    plain = msgspec.to_builtins(value, str_keys=True, enc_hook=_plain)
    try:  # msgspec would write null.
        text = json.dumps(plain, allow_nan=False, ensure_ascii=False, separators=(",", ":"))
    except ValueError as error:
        raise ValueError(
            f"JSON has no infinity or NaN. Give None or a string in its place. ({error})"
        ) from None
    return text.encode()


def as_json(value: Any) -> Any:
    """A copy, as the cluster would give it back."""
    return json.loads(bytes(value) if isinstance(value, msgspec.Raw) else encode(value))


def _plain(value: Any) -> Any:
    """JSON that is already encoded, and the arrays and scalars of NumPy and PyTorch."""
    if isinstance(value, msgspec.Raw):
        return json.loads(bytes(value))
    if not hasattr(value, "tolist"):
        return as_text(value)
    return value.tolist()
