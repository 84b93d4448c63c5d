"""The requests that have been obeyed or refused, so that a late copy of one undoes nothing newer."""

from hashlib import blake2b

from msgspec.structs import replace

from rollbook.core.cluster.run import Change, Run
from rollbook.core.errors import ApiError

KEPT = 64
"""Of each kind, so that a trainer that polls with one request pushes out no other's id."""
_DIGEST_BYTES = {"refused restore ": 9, "refused commit ": 10}
"""A digest's length tells its kind. Deletions and host changes have 8 bytes."""


def was_obeyed(run: Run, request: str | None) -> bool:
    """`request` is the path and the `request_id`, if it has one."""
    return request is not None and _digest(run, request) in run.obeyed


def obeying(run: Run, request: str | None, change: Change | None = None) -> Change | None:
    """Even a request that changed nothing is noted, since its copy might."""
    if was_obeyed(run, request) or request is None:
        return change
    after = change.run if change and change.run else run
    noted = (*run.obeyed, _digest(run, request))
    forgotten = [each for each in noted if len(each) == len(noted[-1])][:-KEPT]
    return Change(replace(after, obeyed=tuple(each for each in noted if each not in forgotten)))


def require_unrefused(run: Run, refusal: str | None) -> None:
    """`refusal` is what was noted if a copy of the request was refused."""
    if was_obeyed(run, refusal):
        raise ApiError(409, "request_spent", "A request with this `request_id` has been refused.")


def _digest(run: Run, request: str) -> bytes:
    size = next((size for kind, size in _DIGEST_BYTES.items() if request.startswith(kind)), 8)
    return blake2b(f"{run.timeline} {request}".encode(), digest_size=size).digest()
