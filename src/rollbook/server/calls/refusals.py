"""An error as an agent gets it: in its dialect's words, and with what its SDK needs to retry or not."""

from collections.abc import Callable, Mapping
from functools import cache

from rollbook.core.errors import ApiError, WorkerBehind
from rollbook.engines.upstream import Rejected
from rollbook.protocol.workers.lateness import HEADER as BEHIND
from rollbook.server import meters
from rollbook.server.calls.pieces import Missing
from rollbook.server.calls.signpost import Redirect
from rollbook.server.http.leftovers import unlink
from rollbook.server.http.plain import Refusal
from rollbook.wire.dialects.chat_dialect import Chat
from rollbook.wire.dialects.dialect import Dialect
from rollbook.wire.dialects.messages import Messages
from rollbook.wire.parsing.jsontext import dumps


def refusal_for(headers: Mapping[str, str], error: ApiError) -> Refusal:
    return refusal_in(Messages if "anthropic-version" in headers else Chat, error)


def refusal_in(kind: type[Dialect], error: ApiError) -> Refusal:
    (meters.MISSES if isinstance(error, Missing) else meters.ERRORS.labels(error.status, error.code)).inc()
    unlink(error)
    return _worded(kind, error)


@cache
def behind(kind: type[Dialect], after_s: int) -> tuple[Refusal, Callable[[], None]]:
    """The refusal of an overloaded worker, and its counter. It is given thousands of times a second."""
    error = WorkerBehind(after_s)
    return _worded(kind, error), meters.ERRORS.labels(error.status, error.code).inc


def _worded(kind: type[Dialect], error: ApiError) -> Refusal:
    json = {"Content-Type": "application/json"}
    if isinstance(error, Rejected):
        body = kind.rejection(error.status, error.body)
        return Refusal(error.status, error.headers | ({} if body is error.body else json), body)
    # Left alone, the SDKs would also retry a 409 or a 502, and spend all retries within 1.5 s.
    passing = error.status in (408, 503)  # A long hold may pause a sandbox in the middle of its request.
    hint = {"Retry-After": str(error.retry_after_s)} if passing else {"x-should-retry": "false"}
    if isinstance(error, Redirect):  # An SDK that was told to follow none takes it for a 503.
        hint = {"Location": error.location, "Retry-After": str(error.retry_after_s), "x-should-retry": "true"}
        hint[BEHIND] = "1"
        if error.may_be_relayed:
            hint["Retry-After-Ms"] = "1"
    lacking = {"missing": error.positions} if isinstance(error, Missing) else {}
    return Refusal(error.status, hint | json, dumps(kind.error(error) | lacking))
