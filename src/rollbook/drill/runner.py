"""Sets the stage for a scenario, runs it, and clears up."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack
from pathlib import Path

import msgspec

from rollbook.client import AsyncRollbook, RollbookError
from rollbook.client.cluster import Cluster, Homes
from rollbook.client.records import Present
from rollbook.client.transport import Transport, parse
from rollbook.drill import record
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError
from rollbook.drill.races.proxies import running_proxy
from rollbook.drill.record import End, Start, Writer
from rollbook.drill.scenarios import Scenario
from rollbook.drill.settings import Settings
from rollbook.drill.traffic.fleet import open_fleet
from rollbook.drill.traffic.generator import Setup
from rollbook.drill.trainer import Trainer
from rollbook.drill.witness import KEEN, Witness

REQUEST_TIMEOUT_S = 30.0


async def run(
    scenario: Scenario, directory: Path, say: Callable[[str], None], target: Cluster | None = None
) -> None:
    """Leave a record of the scenario in `directory`. Without a `target`, a cluster is started there too.

    Raises `DrillError` if it cannot begin. A failure after that is in the record.
    """
    async with (
        stage(scenario.settings, directory, say, target) as (setup, book, cluster),
        open_fleet(setup) as fleet,
    ):
        with contextlib.closing(Writer(directory / record.TRAINER_FILE)) as writer:
            settings = scenario.settings
            described = msgspec.to_builtins(settings)
            writer.write(Start(record.FORMAT, scenario.name, time.time(), setup.timeline, described))
            failure = None
            try:
                async with asyncio.TaskGroup() as tasks:
                    workers = Cluster(setup.workers, setup.token, setup.ca)
                    trainer = Trainer(
                        run=setup.run,
                        settings=settings,
                        book=book,
                        target=workers,
                        fleet=fleet,
                        writer=writer,
                        timeline=setup.timeline,
                        cluster=cluster,
                        tasks=tasks,
                        say=say,
                    )
                    watching: list[asyncio.Task[None]] = [
                        tasks.create_task(trainer.doubts.watch(while_playing=settings.on_doubt != "keep"))
                    ]
                    if settings.outside_faults:
                        watching.append(tasks.create_task(Witness(workers, writer, say, KEEN).watch()))
                    try:
                        await scenario.script(trainer)
                    except* (DrillError, RollbookError) as errors:
                        failure = first_error(errors)  # What was recorded so far is still worth checking.
                    await trainer.finish()
                    for task in watching:
                        task.cancel()
            except* (DrillError, RollbookError) as errors:
                failure = failure or first_error(errors)
            writer.write(End(time.time(), failure))


@contextlib.asynccontextmanager
async def stage(
    settings: Settings, directory: Path, say: Callable[[str], None], target: Cluster | None
) -> AsyncIterator[tuple[Setup, AsyncRollbook, LocalCluster | None]]:
    cluster = None
    async with AsyncExitStack() as stack:
        if not target:
            say(f"Starting {settings.hosts} hosts, with {settings.hosts * settings.workers} workers in all")
            cluster = LocalCluster(directory / "cluster", settings)
            stack.push_async_callback(cluster.stop)
            await cluster.start()
            target = Cluster.from_dir(cluster.directory)
        if settings.proxy and any(url.startswith("https:") for url in target.urls):
            raise DrillError("The example proxies speak plain HTTP, so this scenario needs `https = false`.")
        if not all(url.count("/") == 2 for url in target.urls):
            raise DrillError("The drill's agents need workers' own URLs, such as https://host:8400.")
        book = AsyncRollbook(target.urls, target.token, timeout_s=REQUEST_TIMEOUT_S, ca=target.ca)
        try:
            status = await book.status()
            homes = await _homes(target) if settings.profile.at_home and not settings.proxy else ()
        except RollbookError as error:
            raise DrillError(str(error)) from error
        workers = list(target.urls)
        if settings.proxy:
            proxy = running_proxy(settings.proxy, directory / "proxy", workers)
            workers = [await stack.enter_async_context(proxy)]
        setup = Setup(
            run=f"drill{secrets.token_hex(2 if cluster else 4)}",
            seed=settings.seed,
            stub_seed=settings.stub_seed,
            profile=settings.profile,
            workers=workers,
            token=target.token,
            timeline=status.timeline,
            directory=str(directory),
            index=0,
            processes=settings.process_count,
            homes=homes,
            cluster=status.cluster,
            ca=target.ca,
        )
        yield setup, book, cluster


async def _homes(target: Cluster) -> Homes:
    _, answer = await Transport(target, REQUEST_TIMEOUT_S).request("GET", "/v1/timeline")
    return target.usable(parse(Present, answer).homes)


def first_error(error: BaseException) -> str:
    return first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else str(error)
