"""The whole drill, against a real cluster behind a proxy that breaks promises on purpose."""

import asyncio
import contextlib
import itertools

import aiohttp
from aiohttp import web

from rollbook import stub
from rollbook.client.cluster import Cluster
from rollbook.drill import record, runner
from rollbook.drill.cluster import LocalCluster
from rollbook.drill.report import Report
from rollbook.drill.scenarios import Scenario
from tests.drill.steps import play


@contextlib.asynccontextmanager
async def faulty_proxy(worker):
    """It hides clients' disconnects from the worker, and answers one call in ten by itself."""
    numbers = itertools.count()

    async def handle(request):
        body = await request.read()
        if request.path.startswith("/r/") and (number := next(numbers)) % 10 == 0:
            message = stub.generate(await request.json()).message
            return web.json_response({"id": f"unrecorded-{number}", "choices": [{"message": message}]})
        headers = {
            "Authorization": request.headers.get("Authorization", ""),
            "Content-Type": "application/json",
        }
        async with session.request(
            request.method, worker + request.raw_path, data=body, headers=headers
        ) as answer:
            return web.Response(
                body=await answer.read(), status=answer.status, content_type=answer.content_type
            )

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


async def one_checkpoint(trainer):
    await play(trainer, 2)
    await trainer.checkpoint()
    await play(trainer, 2)


async def test_the_drill_catches_a_faulty_proxy(tmp_path, tiny):
    cluster = LocalCluster(tmp_path / "cluster", tiny)
    try:
        await cluster.start()
        real = await asyncio.to_thread(Cluster.from_dir, cluster.directory)
        async with faulty_proxy(real.urls[0]) as url:
            await runner.run(
                Scenario("proxy", one_checkpoint, tiny), tmp_path, print, Cluster.at(url, real.token)
            )
    finally:
        await cluster.stop()
    exact, durable, continuous, never_wrong, *_ = Report.of(record.load(tmp_path)).verdicts
    assert {"phantom", "missing"} <= exact.violations.keys()
    assert "lost" in durable.violations
    assert "broken link" in continuous.violations
    assert "too few verified" in never_wrong.violations
