"""A call's times, server, usage and error, as every answer that shows a call has them."""

from typing import Any

from rollbook.core.commands import Row, Seen
from rollbook.core.effort import Failure, unpack_effort


def particulars(call: Row | Seen) -> dict[str, Any]:
    effort = unpack_effort(call.effort)
    return {
        "arrived_at": date(call.arrived_ms),
        "started_at": effort and date(effort.started_ms),
        "generated_s": effort and effort.generated_ms / 1000,
        "engine": (effort and effort.engine) or None,
        "usage": usage_json(effort.usage) if effort and effort.usage else None,
        "failure": failure_json(call.failure),
    }


def date(ms: int | None) -> float | None:
    return None if ms is None else ms / 1000


def usage_json(usage: tuple[int, int]) -> dict[str, int]:
    return {"prompt_tokens": usage[0], "completion_tokens": usage[1]}


def failure_json(failure: Failure | None) -> dict[str, Any] | None:
    """Its key is never `error`, which tells a client that its own request has failed."""
    return {"status": failure.status, "code": failure.code, "message": failure.message} if failure else None
