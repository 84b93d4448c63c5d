"""`timeout_s` ends a listing that has stopped, and not one whose rows keep coming."""

import asyncio
import json
from contextlib import nullcontext

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from rollbook.client import AsyncRollbook, Unavailable
from rollbook.client.cluster import Cluster
from rollbook.client.samples import Sample
from rollbook.client.transport import Listing, Transport
from rollbook.server.control_api.list_forms import LINES, PACKED
from tests.support.steady_clock import steadily

NAMES, GAP_S, TIMEOUT_S = [f"r{number}" for number in range(25)], 0.1, 2


async def uncut(ending, asked):
    async def listing(request):
        asked.append(request.path)
        await (response := web.StreamResponse()).prepare(request)
        for name in NAMES:
            await response.write(json.dumps({"rollout": name, "held": False}).encode() + b"\n")
            await asyncio.sleep(GAP_S)
        if ending == "ends":
            await response.write(json.dumps({"end": True, "count": len(NAMES)}).encode())
        while ending == "stalls" and request.transport:
            await asyncio.sleep(GAP_S)
        return response

    app = web.Application()
    app.add_routes([web.get("/v1/checkpoints/step/uncut", listing)])
    async with TestServer(app) as server:
        book = AsyncRollbook([f"http://127.0.0.1:{server.port}"], "token", timeout_s=TIMEOUT_S)
        return [each.rollout for each in await book.uncut("step")]


async def test_a_listing_outlasts_the_timeout_while_rows_come():
    assert await uncut("ends", []) == NAMES


@pytest.mark.parametrize("ending", ["stalls", "breaks"])
async def test_its_rows_earn_it_no_other_try(ending):
    asked = []
    with pytest.raises(Unavailable):
        await uncut(ending, asked)
    assert len(asked) == 1


@pytest.mark.parametrize("form", [LINES, PACKED], ids=["lines", "frames"])
@pytest.mark.parametrize("reading", ["whole", "streamed"])
@pytest.mark.parametrize("sends", ["signs of progress", "a byte at a time", "nothing"])
@steadily
async def test_one_item_may_take_longer_than_the_timeout_while_bytes_come(form, reading, sends):
    async def listing(request):
        last = form.last(json.dumps({"end": True, "count": 0, "timeline": 1}).encode())
        await (response := web.StreamResponse(headers={"Content-Type": form.media})).prepare(request)
        for _ in range(12):
            await asyncio.sleep(float(request.headers["Rollbook-Progress"]))
            if sends == "a byte at a time":
                await response.write(last[:1])
                last = last[1:]
            elif sends == "signs of progress":
                await response.write(form.nothing)
        await response.write(last)
        return response

    app = web.Application()
    app.add_routes([web.get("/v1/samples", listing)])
    async with TestServer(app) as server:
        transport = Transport(Cluster.at([f"http://127.0.0.1:{server.port}"], "token"), TIMEOUT_S)
        with pytest.raises(Unavailable) if sends == "nothing" else nullcontext():
            if reading == "whole":
                assert (await transport.whole("/v1/samples", Sample))[0] == []
            else:
                assert [each async for each in Listing(transport, "/v1/samples", Sample)] == []
