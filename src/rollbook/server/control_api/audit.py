"""A line in the log for each request that changes the whole run, so that its history can be read back."""

import logging
import time
from collections.abc import Awaitable
from typing import TypeVar

from aiohttp import web
from msgspec.structs import asdict

from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from rollbook.protocol.control.coordinator import NotReached
from rollbook.protocol.ports import ControlUnavailable
from rollbook.server.control_api import timing

logger = logging.getLogger("rollbook.server.audit")  # Operators filter by this name.
T = TypeVar("T")


async def logged(http: web.Request, answering: Awaitable[T]) -> T:
    """Requests about rollouts are left out: they come by the hundred each second, and the ledger has them."""
    verb = http.path.split("/")[4:]
    of_rollouts = http.path.startswith("/v1/rollouts/") or verb in (["hold"], ["release"], ["reopen"])
    if http.method == "GET" or of_rollouts or "rest" in http.match_info:
        return await answering
    began = time.monotonic()

    def log(level: int, outcome: str, **fields: object) -> None:
        request = f"{http.method} {http.path}"
        fields |= {"request": request, "outcome": outcome, "seconds": round(time.monotonic() - began, 4)}
        if rounds := timing.entries.get():
            fields["rounds"] = rounds
        logger.log(level, "%s: %s", request, outcome, extra={"fields": {**http.match_info, **fields}})

    try:
        answer = await answering
    except NotReached as missed:
        attempt = missed.checkpoint
        log(logging.WARNING, attempt.state, epoch=attempt.epoch, reason=attempt.reason, detail=attempt.detail)
        raise
    except ApiError as error:
        log(logging.WARNING, error.code)
        raise
    except ControlUnavailable as error:
        log(logging.WARNING, "control_unavailable", detail=str(error))
        raise
    if isinstance(answer, Checkpoint):
        log(logging.INFO, answer.state, epoch=answer.epoch, **asdict(answer.counts))
    else:
        log(logging.INFO, "done")
    return answer
