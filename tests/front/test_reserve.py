"""The memory that a worker sets aside after a restore, for its rollouts' first calls."""

import asyncio
import json
from types import SimpleNamespace

import aiohttp
from aiohttp import web

from rollbook.core import limits
from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.protocol.workers.first_calls import FirstCalls
from rollbook.protocol.workers.scheduler import Scheduler
from rollbook.server.calls import read_ahead
from rollbook.server.calls.model_api import add_routes
from rollbook.server.calls.pieces import Pieces
from rollbook.server.http.intake import COPIES, HANDLER_ARGS, Intake
from rollbook.server.http.reserve import BLOCK_BYTES
from tests.front.conftest import Worker, serving
from tests.wire.samples import user


async def test_a_restore_sets_aside_what_the_first_calls_will_take_and_no_more():
    async def live_at_home(most):
        return ["a", "b", "never called"]

    async def latest_rows(rollout, most_bytes, *, ahead):
        return []

    async def restore():
        view.run.timeline += 1
        view.listeners[0]()
        await asyncio.gather(*tasks)

    room, tasks = Intake(), []
    pieces = Pieces(room, limits.BODY_BYTES)
    for rollout in "a", "b":
        pieces.keep(rollout, {bytes(16): bytes(3 * BLOCK_BYTES)})
    view = SimpleNamespace(run=SimpleNamespace(timeline=0), listeners=[])
    crew = SimpleNamespace(spawn=lambda work: tasks.append(asyncio.create_task(work)) or tasks[-1])
    process = SimpleNamespace(view=view, crew=crew)
    worker = SimpleNamespace(process=process, session=1, live_at_home=live_at_home, latest_rows=latest_rows)
    worker.first_calls = FirstCalls(process, Scheduler)
    read_ahead.follow(worker, pieces, 0, 1)
    await restore()
    assert room.reserve.size == 0  # That was its start.
    for _ in range(2):
        await restore()
        assert room.reserve.size == COPIES * 6 * BLOCK_BYTES == room.memory() - room.kept
    room.reserve.spend(BLOCK_BYTES + 1)
    assert room.reserve.size == (COPIES * 6 - 2) * BLOCK_BYTES


async def test_nothing_is_set_aside_for_requests_that_have_come_meanwhile():
    reserve = Intake().reserve
    reserve.spend(3 * BLOCK_BYTES)
    reserve.wanted += 5 * BLOCK_BYTES
    await reserve.fill()
    assert reserve.size == 2 * BLOCK_BYTES


async def test_a_call_frees_its_part(start_engine):
    room, app, engine = Intake(), web.Application(handler_args=HANDLER_ARGS), await start_engine()
    room.reserve.wanted = 2 * BLOCK_BYTES
    await room.reserve.fill()
    body = json.dumps({"model": "stub", "messages": [user("some words " * 2000)]})
    async with Upstreams([engine.url]) as pool:
        add_routes(app, Worker(), Models([pool]), "the-token", room=room)
        async with serving(app) as port, aiohttp.ClientSession(headers={"x-api-key": "the-token"}) as http:
            answer = await http.post(f"http://127.0.0.1:{port}/r/a/v1/chat/completions", data=body)
            assert answer.status == 200 and await answer.read()
    assert (room.reserve.wanted, room.reserve.size) == (2 * BLOCK_BYTES - COPIES * len(body), BLOCK_BYTES)
