"""Passing a change in the run's record to every worker, before the trainer hears that it is made."""

from rollbook.core.cluster import versions
from rollbook.core.errors import ApiError
from rollbook.core.models import ONLY, Role
from rollbook.core.weights import Weights
from rollbook.protocol import timing
from rollbook.protocol.fanout import Fanout
from rollbook.protocol.messages import Observe, WorkerState
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import now

_NAMES_SHOWN = 8


async def set_weights(
    process: Process,
    version: str,
    request_id: str | None,
    timeline: int | None = None,
    role: Role = ONLY,
    served_as: str | None = None,
    after: int | None = None,
) -> Weights:
    """Returns the model's weights, once every worker in the roster labels new calls with them."""
    reading = await process.view.update(
        lambda run, _: versions.set_weights(run, version, request_id, role, served_as, after),
        timeline=timeline,
    )
    await tell_everyone(process, "The version is set")
    return versions.weights_of(reading.run, role)


async def tell_everyone(process: Process, done: str) -> None:
    deadline = now() + timing.REPORT
    while unaware := await announce(process):
        if now() > deadline:
            raise ApiError(503, "worker_unreachable", f"{done}, but {some_of(unaware)} may not know it.")
        await process.view.changed.wait(timing.HEARTBEAT)


async def announce(process: Process) -> list[str]:
    """Pass the run's record to every worker. Returns those that did not answer."""
    run = process.view.run
    replies = await Fanout(process, run.roster, Observe(run), timing.SURVEY).replies()
    return [worker for worker, reply in replies.items() if not isinstance(reply, WorkerState)]


def some_of(names: list[str]) -> str:
    more = len(names) - _NAMES_SHOWN
    return ", ".join(names[:_NAMES_SHOWN]) + (f" and {more} more" if more > 0 else "")
