"""The whole drill, against a real cluster behind a proxy that breaks promises on purpose."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass, field
from functools import partial

import aiohttp
from aiohttp import web
from msgspec.structs import replace

from rollbook import stub
from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from tests.drill.scripted import Scripted
from tests.drill.steps import play


@dataclass
class Orders:
    """What the proxy is to do with the scripted rollouts' calls. It leaves nothing about them to chance."""

    forges: dict[str, bool] = field(default_factory=dict)
    keeps: dict[str, asyncio.Event] = field(default_factory=dict)
    """It takes the worker's reply, sets the event, and passes nothing on."""


@contextlib.asynccontextmanager
async def faulty_proxy(worker, orders):
    """It hides clients' disconnects from the worker, and answers one call in ten by itself."""
    numbers = itertools.count()

    async def handle(request):
        body = await request.read()
        rollout = request.path.split("/")[2] if request.path.startswith("/r/") else None
        if rollout and orders.forges.get(rollout, (number := next(numbers)) % 10 == 0):
            message = stub.generate(await request.json()).message
            return web.json_response({"id": f"unrecorded-{number}", "choices": [{"message": message}]})
        headers = {
            "Authorization": request.headers.get("Authorization", ""),
            "Content-Type": "application/json",
        }
        async with session.request(
            request.method, worker + request.raw_path, data=body, headers=headers
        ) as answer:
            body = await answer.read()
        if kept := orders.keeps.get(rollout):
            kept.set()
            await asyncio.Event().wait()
        return web.Response(body=body, status=answer.status, content_type=answer.content_type)

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", handle)
    server = web.AppRunner(app, handler_cancellation=False, shutdown_timeout=0.1)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        await server.setup()
        await web.TCPSite(server, "127.0.0.1", 0).start()
        try:
            yield "http://{}:{}".format(*server.addresses[0])
        finally:
            await server.cleanup()


async def one_checkpoint(proxy, orders, trainer):
    deceived, gone = Scripted(trainer, proxy, 0), Scripted(trainer, proxy, 1)
    orders.forges |= {deceived.rollout: True, gone.rollout: False}
    orders.keeps[gone.rollout] = asyncio.Event()
    await deceived.take_a_turn()
    await gone.leave_a_call(once=orders.keeps[gone.rollout])
    await gone.until_the_ledger_has("delivered")
    await play(trainer, 2)
    await trainer.checkpoint()
    orders.forges[deceived.rollout] = False
    await deceived.take_a_turn()
    await play(trainer, 2)


async def test_the_drill_catches_a_faulty_proxy(tmp_path, tiny):
    cluster = LocalCluster(tmp_path / "cluster", replace(tiny, https=False))  # The proxy reads what passes.
    try:
        await cluster.start()
        real = await asyncio.to_thread(Cluster.from_dir, cluster.directory)
        async with faulty_proxy(real.urls[0], orders := Orders()) as url:
            proxy = Cluster.at(url, real.token)
            scenario = Scenario("proxy", partial(one_checkpoint, proxy, orders), tiny)
            await runner.run(scenario, tmp_path, print, proxy)
    finally:
        await cluster.stop()
    whole = record.load(tmp_path)
    assert not whole.end.failure
    for judged in whole, only_of(orders.forges, record.load(tmp_path)):
        exact, durable, continuous, never_wrong, *_ = Report.of(judged).verdicts
        assert {"phantom", "missing"} <= exact.violations.keys()
        assert "lost" in durable.violations
        assert "broken link" in continuous.violations
        assert "too few verified" in never_wrong.violations


def only_of(rollouts, found):
    found.attempts = [each for each in found.attempts if each.rollout in rollouts]
    for listing in found.listings:
        listing.rows = [row for row in listing.rows if row.rollout in rollouts]
    found.samples.clear()
    return found
