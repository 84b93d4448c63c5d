"""What a worker and a keeper do between SIGTERM and stopping, so that a last checkpoint can be taken."""

import asyncio
import logging
from contextlib import suppress

from rollbook.core.cluster import notice
from rollbook.core.cluster.claims import ANSWER_S
from rollbook.core.cluster.placement import host_of
from rollbook.core.cluster.retention import awaits_saving
from rollbook.core.cluster.run import Change, Notice, Run
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.waiting import now

logger = logging.getLogger(__name__)

GATHER_S = 1.0
"""How long a worker waits to see whether other hosts are told to stop too."""
LOOK_S = 0.25
KEEPER_LOOKS = 20
"""In a row, with no note. It is no time, since one read may last as long as the workers' writes wait."""
NO_STORE_S = 20.0
"""etcd stops at its own SIGTERM, and is started again. After this long, its hosts have gone instead."""


def is_awaited(run: Run, notice_s: float, archive: str | None) -> bool:
    """Whether anyone would take a last checkpoint, or have a use for it.

    `run` may be from before a resume, so it cannot show that an archive has no use yet.
    """
    return notice_s > 0 and bool(run.holding or archive)


def left_s(process: Process, run: Run) -> float | None:
    """None unless the cluster is waiting for a last checkpoint.

    The notice's date is by another host's clock, so only a worker that has had no signal goes by it.
    """
    by_date = notice.left_s(run, process.unix_time())
    return (
        by_date if by_date is None or process.serves_until is None else max(process.serves_until - now(), 0)
    )


async def serve_out(process: Process, notice_s: float, archive: str | None) -> None:
    """For a worker. Returns once the others can go on without it, or the notice is over."""
    if not is_awaited(process.view.run, notice_s, archive):
        return
    ends_at, process.serves_until = process.unix_time() + notice_s, now() + notice_s
    with suppress(TimeoutError):
        async with asyncio.timeout(notice_s):
            if not await _wait(process, ends_at, archive):
                return
    with suppress(ControlUnavailable, TimeoutError):
        async with asyncio.timeout(GATHER_S):
            await process.view.update(lambda run, _: _end(run))
    await asyncio.sleep(GATHER_S)  # The other hosts must learn of that, and the trainer get its answer.


def _end(run: Run) -> Change | None:
    return None if (ended := notice.ended(run)) == run else Change(ended)


async def _wait(process: Process, ends_at: float, archive: str | None) -> bool:
    """Returns whether there was a notice."""
    view, reached = process.view, now()
    noted: float | None = None
    begun: float | None = None
    while now() < reached + NO_STORE_S:
        with suppress(ControlUnavailable):
            run = (
                await view.update(lambda run, _: notice.tell(run, process.name, view.placements, ends_at))
            ).run
            reached, noted = now(), noted or now()
            if found := notice.present(run):
                if not begun:
                    logger.warning("The cluster is stopping, and first waits for a last checkpoint.")
                    begun = now()
                if await _is_over(process, run, found, archive, answer_due=now() > begun + ANSWER_S):
                    return True
            elif now() > noted + GATHER_S:
                return False
        await asyncio.sleep(LOOK_S)
    return False


async def _is_over(
    process: Process, run: Run, found: Notice, archive: str | None, *, answer_due: bool
) -> bool:
    """A job that has the cluster says so itself, since it may need more than one checkpoint."""
    if found.over:
        return True
    if run.holding and not (run.holding.asked and answer_due):
        return False
    if not archive or run.unresumed:
        return True
    if run.epoch <= found.epoch:
        return False
    taken = [each for each in await process.view.checkpoints() if each.state == "committed"]
    last = [each for each in taken if each.epoch >= found.epoch and not each.loaded_from]
    return bool(last) and not any(awaits_saving(run, each, archive) for each in last)


async def has_reached_workers(process: Process, notice_s: float, archive: str | None) -> bool:
    """For a keeper that has had SIGTERM. If its host's workers have too, they need it until they leave."""
    view, reached, looks = process.view, now(), 0
    while is_awaited(view.run, notice_s, archive) and now() < reached + NO_STORE_S:
        try:
            run, reached = (await view.read()).run, now()
        except ControlUnavailable:
            looks = 0
        else:
            if process.host in map(host_of, notice.told(run)):
                return True
            if (looks := looks + 1) == KEEPER_LOOKS:
                break
        await asyncio.sleep(LOOK_S)
    return False
