"""The model routes on loopback, between a scripted engine and a worker that has no ledger."""

import asyncio
import contextlib
import json
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web

from rollbook.adapters.net.client_socket import listen
from rollbook.core.commands import Replies
from rollbook.core.errors import ApiError
from rollbook.core.worker.drawing import Drawing
from rollbook.engines.models import Models
from rollbook.engines.upstream import Upstreams
from rollbook.protocol import timing
from rollbook.protocol.waiting import now
from rollbook.server.calls.model_api import add_routes
from rollbook.server.http.intake import HANDLER_ARGS
from rollbook.server.http.port import open_port
from tests.wire.samples import answer


@contextlib.asynccontextmanager
async def serving(app):
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.1)
    await runner.setup()
    try:
        with listen("127.0.0.1", 0) as sock:
            async with open_port(runner, sock, None):
                yield sock.getsockname()[1]
    finally:
        await runner.cleanup()


class Engine:
    """Plays `script`: an answer, a response, "hang" or "drop". After that it answers plainly."""

    def __init__(self):
        self.script, self.seen = [], []
        self.hanging, self.left = asyncio.Event(), asyncio.Event()

    async def complete(self, request):
        self.seen.append((request.headers, await request.json()))
        step = self.script.pop(0) if self.script else answer()
        if step == "drop":
            request.transport.abort()
            return web.Response()
        if step == "hang":
            self.hanging.set()
            try:
                await asyncio.Future()
            finally:
                self.left.set()
        return web.Response(body=json.dumps(step).encode()) if isinstance(step, dict) else step

    async def models(self, request):
        return web.json_response({"object": "list", "data": [{"id": "m", "object": "model"}]})


class Worker:
    def __init__(self):
        self.requests, self.waits, self.drafts = [], [], []
        self.error = self.replay = None
        self.gate = asyncio.Event()
        """Replies are held while this is clear."""
        self.gate.set()
        self.late_error = self.caller = self.settling = None

    async def serve(self, request, caller, waited_s):
        self.requests.append(request)
        self.waits.append(waited_s)
        if self.error:
            raise self.error
        if self.replay:
            caller.recall(self.replay)
        else:
            self.drafts.append(await caller.generate(f"call-{len(self.requests)}", None, Drawing()))
        self.caller = caller
        await self.gate.wait()
        if self.late_error:
            raise self.late_error
        await asyncio.create_task(self.send(caller))

    async def latest_rows(self, rollout, most_bytes):
        return [draft.row for draft in self.drafts]

    async def replies(self, rollout):
        return Replies([])

    async def admit_count(self, rollout, timeline):
        return await self.replies(rollout)

    async def send(self, caller):
        if not caller.write(now() + timing.SEND_LEASE):
            raise ApiError(499, "client_gone", "The client left.")
        self.settling = asyncio.create_task(self.settle(caller))

    async def settle(self, caller):
        while (progress := caller.progress()).unacknowledged and not progress.closed:
            caller.resume(now() + timing.SEND_LEASE)
            await asyncio.sleep(0.001)
        caller.release(reset=False)
        return progress


@pytest.fixture
async def start_engine():
    async with contextlib.AsyncExitStack() as stack:

        async def start():
            engine, app = Engine(), web.Application()
            app.router.add_post("/v1/chat/completions", engine.complete)
            app.router.add_get("/v1/models", engine.models)
            engine.url = f"http://127.0.0.1:{await stack.enter_async_context(serving(app))}/v1"
            return engine

        yield start


@pytest.fixture
def keep_alive_s():
    return 3600


@pytest.fixture
async def front(start_engine, keep_alive_s):
    engine, worker, token = await start_engine(), Worker(), "the-cluster-token"
    app = web.Application(handler_args=HANDLER_ARGS)
    async with Upstreams([engine.url]) as upstreams:
        add_routes(app, worker, Models([upstreams]), token, keep_alive_s, body_bytes=2**20)
        async with serving(app) as port:
            url = f"http://127.0.0.1:{port}"
            async with aiohttp.ClientSession(url) as http:
                yield SimpleNamespace(
                    engine=engine, worker=worker, token=token, port=port, url=url, http=http
                )
