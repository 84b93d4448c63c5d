"""What a model call's headers and URL say of its client, its try and its timeline."""

import re
from collections.abc import Mapping

from rollbook.core.errors import ApiError
from rollbook.server.http.intake import Try

_NODE_SDKS = "OpenAI/JS", "Anthropic/JS"
"""A harness that is built on one has a name of its own, and may have limits that it does not state."""
_FETCH_SILENCE_S = 300
_TIMEOUT_MARGIN_S = 15.0
_NUMBER = re.compile(r"0*(0|[1-9][0-9]{0,17})")
_CALL_ID = re.compile(r"[\w-]{1,200}", re.ASCII)


def try_in(headers: Mapping[str, str]) -> Try:
    count = headers.get("x-stainless-retry-count", "0")
    return Try(0 if count == "0" else whole_number(count) or 0, headers.get("idempotency-key"))


def named_parent(headers: Mapping[str, str]) -> str | None:
    named = headers.get("rollbook-parent", "").strip()
    if named and not _CALL_ID.fullmatch(named):
        raise ApiError(400, "invalid_request", "`Rollbook-Parent` is the `id` of one reply.")
    return None if named in ("", "none") else named


def is_fetch(headers: Mapping[str, str]) -> bool:
    """Whether the client is Node's `fetch`, in any harness.

    Some other clients fail on an interim response.
    """
    return headers.get("sec-fetch-mode") == "cors" or headers.get("user-agent", "").startswith(_NODE_SDKS)


def patience_s(headers: Mapping[str, str]) -> float:
    """How long the SDK says that it will wait for a stream's headers.

    Once it has those, it no longer retries.
    """
    timeout_s = whole_number(headers.get("x-stainless-read-timeout", "").partition(".")[0])
    if headers.get("user-agent", "").startswith(_NODE_SDKS):
        timeout_s = min(whole_number(headers.get("x-stainless-timeout", "")) or 0, _FETCH_SILENCE_S)
    return (timeout_s or 0) - _TIMEOUT_MARGIN_S


def timeline_in(text: str | None) -> int | None:
    if text is None:
        return None
    if not (timeline := whole_number(text)):
        raise ApiError(400, "invalid_timeline", "The timeline after /t/ must be a whole number from 1 up.")
    return timeline


def whole_number(text: str) -> int | None:
    return int(found[1]) if text and (found := _NUMBER.fullmatch(text)) else None
