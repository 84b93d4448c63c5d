"""The deletions and host changes that have been obeyed, so that a late copy of one undoes nothing newer."""

from hashlib import blake2b

from msgspec.structs import replace

from rollbook.core.cluster.run import Change, Run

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


def _digest(run: Run, request: str) -> bytes:
    return blake2b(f"{run.timeline} {request}".encode(), digest_size=8).digest()
