"""Keeping a worker's model servers in step with the run's record."""

import asyncio
import logging
from collections.abc import Callable, Sequence

from rollbook.core.cluster import engines
from rollbook.core.cluster.run import Change, EngineList, Run
from rollbook.core.models import DEFAULT
from rollbook.protocol import timing
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble

logger = logging.getLogger(__name__)


def follow(
    process: Process, configured: Sequence[str], use: Callable[[Sequence[str]], None], model: str = DEFAULT
) -> None:
    """Calls `use` as the record arrives, so a worker that has acknowledged a change has also made it."""
    view, digest, started = process.view, engines.digest(configured), 0
    used: EngineList | None = None

    def update() -> None:
        nonlocal started, used
        if (
            not started
            and (started := view.run.serial)
            and engines.replace_outdated(view.run, configured, started, model)
        ):
            logger.info("The file's `upstreams` have changed, so they replace the list that was set before.")
            process.crew.spawn(take_over())
        if (listed := engines.in_force(view.run, digest, started, model)) != used:
            used = listed
            use(listed.urls if listed else configured)

    async def take_over() -> None:
        def decide(run: Run, _: object) -> Change | None:
            return engines.replace_outdated(run, configured, started, model)

        trouble = Trouble(logger, "Going back to the file's `upstreams`")
        while decide(view.run, None):
            with trouble.catching(ControlUnavailable):
                await view.update(decide)
                continue
            await asyncio.sleep(timing.PING)

    view.listeners.append(update)
    update()
