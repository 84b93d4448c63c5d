"""What a call counts against its worker's buffer."""

import aiohttp
from aiohttp import web

from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.server.calls.model_api import add_routes
from rollbook.server.http.intake import HANDLER_ARGS, Intake
from rollbook.stub import LogNormal, Model
from rollbook.stub.answers import Engine
from rollbook.stub.server import make_app
from tests.front.conftest import Worker, serving
from tests.wire.samples import user


async def test_the_ids_that_are_sent_for_a_sampling_mask_count_while_the_engine_generates():
    room, app, counted = Intake(), web.Application(handler_args=HANDLER_ARGS), {}

    @web.middleware
    async def weigh(request, handler):
        counted[request.path] = room.used.bytes, request.content_length
        return await handler(request)

    engine = make_app(Model(latency_s=LogNormal(0, 0)), engine=Engine(sampling_masks=True))
    engine.middlewares.append(weigh)
    body = {"model": "stub", "top_k": 5, "messages": [user("some words " * 2000)]}
    async with serving(engine) as engines_port, Upstreams([f"http://127.0.0.1:{engines_port}/v1"]) as pool:
        add_routes(app, Worker(), Models([pool]), "the-token", room=room)
        async with serving(app) as port, aiohttp.ClientSession(headers={"x-api-key": "the-token"}) as http:
            answer = await http.post(f"http://127.0.0.1:{port}/r/a/v1/chat/completions", json=body)
            assert answer.status == 200 and await answer.read()
    (before, _), (during, ids) = counted["/v1/chat/completions/render"], counted["/inference/v1/generate"]
    assert ids > 4000 and ids - 200 < during - before <= ids
    assert not room.used.bytes
