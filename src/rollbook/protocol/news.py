"""A keeper passes on what the control store says to its host's workers, so that only keepers watch it."""

import asyncio
import logging
from itertools import compress, count
from operator import attrgetter, gt

from rollbook.core.cluster.placement import Placement, keeper_name
from rollbook.protocol import timing
from rollbook.protocol.messages import Listen, News
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.process import Process
from rollbook.protocol.trouble import Trouble
from rollbook.protocol.view import ControlRecovered, View
from rollbook.protocol.waiting import ask, now

logger = logging.getLogger(__name__)

_MISSES_BEFORE_READING = 3
_SERIAL = attrgetter("serial")


def _question(view: View) -> Listen:
    return Listen(view.run.serial, view.run.epoch, _serials(view), view.abridger.digest(view.run))


def _serials(view: View) -> list[int]:
    return list(map(_SERIAL, view.placements))


def _later_than(view: View, serials: list[int]) -> dict[int, Placement]:
    if not serials:
        return dict(enumerate(view.placements))
    later = compress(count(), map(gt, _serials(view), serials))
    return {shard: view.placements[shard] for shard in later}


async def tell(view: View, asked: Listen) -> News:
    """A new leader, the end of a pause or a disk's new level is told at once.

    The rest can wait, since a coordinator tells the workers whatever it needs them to know.
    """
    crowded = view.run.crowded
    await view.changed.until(
        lambda: (
            view.run.epoch > asked.epoch or view.run.crowded != crowded or _later_than(view, asked.placed)
        ),
        timing.PING,
    )
    news = News(view.run.cluster, None, _later_than(view, asked.placed), view.problem or view.doubt)
    news.recoveries = view.run.recoveries
    if view.run.serial > asked.serial:
        has_lists = asked.members == view.abridger.digest(view.run)
        news.run, news.members = view.abridger.abridge(view.run) if has_lists else (view.run, b"")
    return news


def _hear(view: View, news: News) -> None:
    view.hear(news.run and view.complete(news.run, news.members), news.placements)


def tell_of_wait(view: View) -> News:
    """A keeper that has not met the control store names no cluster, so only a new worker stays with it."""
    return News("", None, {}, view.problem, view.refusal)


async def listen(process: Process) -> None:
    """While its keeper does not answer, a worker listens to the next host's.

    Watching the control store instead would add handshakes and reads just when the keepers are busiest.
    """
    view, misses, missed_at = process.view, 0, 0.0
    host = process.host
    started = asked_around = now()
    trouble = Trouble(logger, "Reading the control store, while no keeper answers,")
    while True:
        news = await ask(process.network, keeper_name(host), _question(view), 2 * timing.PING)
        if isinstance(news, News) and host == process.host and (news.refusal or news.cluster):
            view.refusal = news.refusal
        if isinstance(news, News) and view.run.cluster in ("", news.cluster):
            misses, view.problem = 0, news.problem
            if view.recoveries is not None and news.recoveries > view.recoveries:
                await _read(view, trouble)
                continue
            _hear(view, news)
            host = host if now() < missed_at + timing.DETOUR else process.host
            if not news.cluster:
                await asyncio.sleep(timing.HEARTBEAT)
            elif news.problem and view.run.hosts and now() > asked_around + timing.PEER:
                asked_around = now()
                process.crew.spawn(_ask_another(process))
            continue
        if not view.run.serial and now() < started + timing.WORKER_SILENCE:  # Its keeper is starting too.
            await asyncio.sleep(timing.HEARTBEAT)
            continue
        hosts = view.run.hosts or (process.host,)
        host = hosts[(hosts.index(host) + 1 if host in hosts else 0) % len(hosts)]
        misses, missed_at = misses + 1, now()
        if misses % _MISSES_BEFORE_READING == 0:
            await _read(view, trouble)


async def _ask_another(process: Process) -> None:
    """Its own keeper may be the only one that cannot read the control store, and shards move meanwhile."""
    view = process.view
    keeper = keeper_name(process.random.choice(view.run.hosts))
    news = await ask(process.network, keeper, _question(view), timing.PEER)
    if isinstance(news, News) and news.cluster == view.run.cluster and not news.problem:
        _hear(view, news)


async def _read(view: View, trouble: Trouble) -> None:
    """No keeper may be running, and only the control store can say whether that is its fault."""
    try:
        await view.refresh()
        view.problem = None
        trouble.succeeded()
    except ControlRecovered:
        raise
    except ControlUnavailable as error:
        view.problem = str(error)
        trouble.failed(error)
    await asyncio.sleep(timing.PING)
