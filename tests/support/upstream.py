"""A model server that a test can watch and stall, so that no test depends on how long generating takes."""

import asyncio
import itertools
from collections import Counter, defaultdict
from contextlib import contextmanager

from aiohttp import web

from rollbook.stub import LogNormal, Model
from rollbook.stub.server import make_app
from tests.support.threaded import serving


class Upstream:
    """The stub, except that it samples: equal requests get different replies, unless they fix the text.

    It knows a rollout by the request's `user` field.
    """

    def __init__(self):
        self.url = None
        self.requests = defaultdict(list)
        self.cancelled = Counter()
        self.stalled = set()
        self.generations = {}
        """By the reply's text."""
        self._seeds = itertools.count()

    def generate(self, request):
        generation = Model(next(self._seeds), latency_s=LogNormal(0, 0)).generate(request)
        self.generations[generation.message["content"]] = generation
        return generation

    @web.middleware
    async def watch(self, request, handler):
        if request.method == "POST":
            body = await request.json()
            rollout = body.get("user")
            self.requests[rollout].append(body)
            try:
                while rollout in self.stalled:
                    await asyncio.sleep(0.01)
            except asyncio.CancelledError:
                self.cancelled[rollout] += 1
                raise
        return await handler(request)


@contextmanager
def running_upstream():
    upstream = Upstream()
    app = make_app(upstream)
    app.middlewares.append(upstream.watch)
    with serving(app) as url:
        upstream.url = f"{url}/v1"
        yield upstream
