"""A keeper passes on what the control store says to its host's workers, so that only keepers watch it."""

import asyncio

from rollbook.core.placement import keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Listen, News
from rollbook.protocol.process import Process
from rollbook.protocol.view import View
from rollbook.protocol.waiting import ask


def _placed(view: View) -> int:
    """Rises whenever the view learns of a change to a shard."""
    return sum(placement.serial for placement in view.placements)


async def tell(view: View, asked: Listen) -> News:
    """A new leader or the end of a pause is told at once.

    The rest can wait, since a coordinator tells the workers whatever it needs them to know.
    """
    await view.changed.until(
        lambda: view.run.epoch > asked.epoch or _placed(view) != asked.placed, timing.PING
    )
    run, placed = view.run, _placed(view)
    placements = view.placements if placed != asked.placed else []
    return News(run.cluster, run if run.serial > asked.serial else None, placements, placed, view.problem)


async def listen(process: Process) -> None:
    """While its keeper does not answer, a worker watches the control store itself."""
    view, placed = process.view, -1
    watching: asyncio.Task[None] | None = None
    while True:
        asked = Listen(view.run.serial, view.run.epoch, placed)
        news = await ask(process.network, keeper_name(process.host), asked, 2 * timing.PING)
        if isinstance(news, News) and view.run.cluster in ("", news.cluster):
            if watching:
                watching.cancel()
            watching, placed, view.problem = None, news.placed, news.problem
            view.hear(news.run, news.placements)
        else:
            watching = watching or process.crew.spawn(view.follow())
            await asyncio.sleep(timing.HEARTBEAT)
