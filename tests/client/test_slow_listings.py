"""`timeout_s` ends a listing that has stopped, and not one whose rows keep coming."""

import asyncio
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from rollbook.client import AsyncRollbook, Unavailable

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
