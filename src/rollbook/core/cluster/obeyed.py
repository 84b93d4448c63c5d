"""The requests that have been obeyed or refused, so that a late copy of one undoes nothing newer."""

from hashlib import blake2b

from msgspec.structs import replace

from rollbook.core.cluster.run import Change, Run
from rollbook.core.errors import ApiError

KEPT = 64


def was_obeyed(run: Run, request: str | None) -> bool:
    """`request` is the path and the `request_id`, if it has one."""
    return request is not None and _digest(run, request) in run.obeyed


def obeying(run: Run, request: str | None, change: Change | None = None) -> Change | None:
    """Even a request that changed nothing is noted, since its copy might."""
    if was_obeyed(run, request) or request is None:
        return change
    after = change.run if change and change.run else run
    return Change(replace(after, obeyed=(*run.obeyed, _digest(run, request))[-KEPT:]))


def require_unrefused(run: Run, refusal: str | None) -> None:
    """`refusal` is what was noted if a copy of the request was refused."""
    if was_obeyed(run, refusal):
        raise ApiError(409, "request_spent", "A request with this `request_id` has been refused.")


def _digest(run: Run, request: str) -> bytes:
    return blake2b(f"{run.timeline} {request}".encode(), digest_size=8).digest()
