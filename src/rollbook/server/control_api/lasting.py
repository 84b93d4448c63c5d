"""Answering a change to the control store only once an old disk cannot undo it in silence."""

from collections.abc import Awaitable, Callable
from functools import wraps
from typing import Any

from rollbook.core.cluster.run import Checkpoint
from rollbook.protocol.control.coordinator import NotReached
from rollbook.protocol.control.witnesses import leave_evidence
from rollbook.server.control_api import timing
from rollbook.server.control_api.checkpoints import NotSaved, commit
from rollbook.server.control_api.request import Request


def lasting(route: Callable[[Request], Awaitable[Any]]) -> Callable[[Request], Awaitable[Any]]:
    @wraps(route)
    async def answer(request: Request) -> Any:
        try:
            found = await route(request)
        except (NotSaved, NotReached) as error:
            if isinstance(error, NotSaved) or error.checkpoint.state == "committed":
                await _witness(request, of_a_commit=route is commit)
            raise
        if not (isinstance(found, Checkpoint) and found.is_open):  # That promises nothing.
            await _witness(request, of_a_commit=route is commit)
        return found

    return answer


async def _witness(request: Request, *, of_a_commit: bool) -> None:
    if session := request.worker.session:
        with request.worker.scheduler.claim(), timing.afterwards():
            await leave_evidence(request.worker.process, session.ledger, of_a_commit=of_a_commit)
