"""The requests about the run as a whole: its weights, its timeline, its state and its disks."""

from contextlib import aclosing, suppress
from typing import Any

from aiohttp import web

from rollbook.core.commands import ListDoubts
from rollbook.core.limits import MIB
from rollbook.protocol.control import announcements
from rollbook.protocol.control import status as reports
from rollbook.protocol.control.verification import Verification
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request


async def set_weights(request: Request) -> dict[str, str | None]:
    body, worker = await request.body(forms.Weights), request.worker
    await worker.enrolled()
    return {"version": await announcements.set_weights(worker.process, str(body.version), body.request_id)}


async def weights(request: Request) -> dict[str, str | None]:
    return {"version": (await request.view.read()).run.weight_version}


async def timeline(request: Request) -> dict[str, Any]:
    """A shard confirms it, so it does not lag behind a restore, and needs no control store."""
    shards = await request.shards()
    await shards.ask(shards.numbers[0], ListDoubts(), shards.timeline)
    config, view = request.config, request.view
    sites, hosts = config.sites() | view.run.sites, [each.favourite for each in view.placements]
    homes = [config.worker_urls(host, sites[host]) if host in sites else [] for host in hosts]
    return {"timeline": shards.timeline, "homes": homes, "named": config.named_urls()}


async def status(request: Request) -> dict[str, Any]:
    return await reports.cluster_status(request.worker, request.config.workers)


async def verify(request: Request) -> web.StreamResponse:
    rate = (await request.body_alone(forms.Verify)).mib_s * MIB
    await request.worker.enrolled()
    async with aclosing(Verification(request.worker.process, rate).run()) as steps:
        with suppress(ConnectionError):  # Hanging up is how it is stopped.
            return await request.stream([step] async for step in steps)
    return web.Response()
