"""Relays between the trainer and the workers, which lose the first answer to every request."""

import asyncio
import random
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial

import aiohttp
from aiohttp import web

from rollbook.drill.cluster import LocalCluster
from rollbook.drill.errors import DrillError

_Answer = tuple[int, bytes]
_EARLY_S = 0.03
"""About as long as a prepare or a commit takes."""


class Relays:
    """Half of the losses come early, so that the repeat overlaps the request that it repeats."""

    def __init__(self, session: aiohttp.ClientSession, tasks: asyncio.TaskGroup, rng: random.Random) -> None:
        self._session, self._tasks, self._rng = session, tasks, rng
        self._lost: dict[tuple[str, bytes], asyncio.Task[_Answer]] = {}
        self.urls: list[str] = []
        self.repeated: Counter[str] = Counter()
        """By the last word of the path."""
        self.differences: list[str] = []

    async def relay(self, worker: str, http: web.BaseRequest) -> web.Response:
        body = await http.read()
        asking = self._tasks.create_task(self._forward(worker, http, body))
        key = (http.path, body)
        if http.method == "POST" and key not in self._lost:
            self._lost[key] = asking
            await asyncio.wait([asking], timeout=self._rng.choice([None, self._rng.uniform(0, _EARLY_S)]))
            if http.transport:
                http.transport.abort()
            return web.Response()
        status, answer = await asking
        if http.method == "POST" and status != 503:
            self.repeated[http.path.rpartition("/")[2]] += 1
            lost = await self._lost.pop(key)
            if lost[0] != 503 and lost != (status, answer):
                self.differences.append(f"{http.path} answered {lost}, and then {(status, answer)}")
        return web.Response(status=status, body=answer, content_type="application/json")

    async def _forward(self, worker: str, http: web.BaseRequest, body: bytes) -> _Answer:
        headers = {"Authorization": http.headers.get("Authorization", "")}
        async with self._session.request(
            http.method, worker + http.path_qs, data=body, headers=headers
        ) as got:
            return got.status, await got.read()


@asynccontextmanager
async def losing_answers(cluster: LocalCluster, rng: random.Random) -> AsyncIterator[Relays]:
    """Raises at the end if any repeat was answered differently from the request whose answer was lost."""
    async with cluster.session() as session, asyncio.TaskGroup() as tasks, AsyncExitStack() as stack:
        relays = Relays(session, tasks, rng)
        for worker in cluster.workers:
            runner = web.ServerRunner(web.Server(partial(relays.relay, worker), access_log=None))
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            await web.TCPSite(runner, "127.0.0.1", 0).start()
            relays.urls.append(f"http://127.0.0.1:{runner.addresses[0][1]}")
        yield relays
    if relays.differences:
        raise DrillError(f"A repeated request got another answer. {relays.differences[0]}")
