"""The requests about the run as a whole: its weights, its timeline, its state and its disks."""

import asyncio
import zlib
from contextlib import aclosing, suppress
from typing import Any

from aiohttp import web
from msgspec import msgpack

from rollbook.core.cluster.run import require_timeline
from rollbook.core.cluster.versions import weights_of
from rollbook.core.commands import ListDoubts
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB
from rollbook.core.weights import Weights
from rollbook.protocol import timing
from rollbook.protocol.control import announcements
from rollbook.protocol.control import status as reports
from rollbook.protocol.control.verification import Verification
from rollbook.protocol.ports import ControlUnavailable
from rollbook.protocol.view import View
from rollbook.protocol.waiting import beside
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request
from rollbook.server.models import role_named


async def set_weights(request: Request) -> dict[str, str | None]:
    body, worker = await request.body(forms.Weights), request.worker
    role = role_named(request.config, body.model)
    await worker.enrolled()
    now_set = await announcements.set_weights(
        worker.process, str(body.version), body.request_id, body.timeline, role, body.served_as, request.after
    )
    return _weights_json(now_set)


async def weights(request: Request) -> dict[str, str | None]:
    role = role_named(request.config, request.query(forms.ModelQuery).model)
    await request.worker.enrolled()
    return _weights_json(weights_of((await request.view.read()).run, role))


def _weights_json(found: Weights) -> dict[str, str | None]:
    return {"version": found.version} | ({"served_as": found.served_as} if found.served_as else {})


async def timeline(request: Request) -> dict[str, Any]:
    config, view = request.config, request.view
    present = await _present_timeline(request)
    began = next((origin.at for origin in view.run.origins if origin.timeline == present), None)
    age_s = began and max(request.worker.process.unix_time() - began, 0)
    sites, run = config.sites() | view.run.sites, view.run
    workers = {host: config.worker_urls(host, sites[host]) for host in run.hosts if host in sites}
    where = {
        "homes": [workers.get(each.favourite, []) for each in view.placements],
        "hosts": [urls for host, urls in workers.items() if host not in run.draining],
        "layout": layout_of(view),
        "named": config.named_urls(),
    }
    return {"cluster": view.run.cluster, "timeline": present, "age_s": age_s} | where


def layout_of(view: View) -> str:
    """It changes when the workers that `timeline` lists do. Every answer has it, so a client knows to ask."""
    run = view.run
    layout = run.hosts, run.draining, run.sites, [each.favourite for each in view.placements]
    return f"{zlib.crc32(msgpack.encode(layout)):08x}"


async def _present_timeline(request: Request) -> int:
    """A shard or the control store confirms it, so it does not lag behind a restore, and needs only one."""

    async def by_shard() -> int:
        shards = await request.shards()
        await shards.ask(shards.numbers[0], ListDoubts(), shards.timeline)
        return shards.timeline

    async def by_control() -> int:
        await asyncio.sleep(timing.HEARTBEAT)  # Every new client asks, and a shard does it for less.
        await request.worker.enrolled()
        await request.view.read()
        return request.view.run.timeline

    with beside(by_shard()) as shard, beside(by_control()) as control:
        for answer in asyncio.as_completed([shard, control]):
            with suppress(ApiError, ControlUnavailable):
                return await answer
        return await shard


async def status(request: Request) -> dict[str, Any]:
    return await reports.cluster_status(request.worker, request.config.workers)


async def verify(request: Request) -> web.StreamResponse:
    body = await request.body(forms.Verify)
    rate = body.mib_s * MIB
    await request.worker.enrolled()
    if body.timeline:
        require_timeline(await _present_timeline(request), body.timeline)
    await request.worker.bulk.verifications.take()
    async with aclosing(Verification(request.worker.process, rate).run()) as steps:
        with suppress(ConnectionError):  # Hanging up is how it is stopped.
            return await request.stream([step] async for step in steps)
    return web.Response()
