"""The trainer's port. It tells the time over UDP, and over HTTP gives cues and takes answers and records."""

import asyncio
import contextlib
import hmac
import socket
from collections import defaultdict
from collections.abc import AsyncIterator, Callable
from pathlib import Path

import msgspec
from aiohttp import web

from rollbook.client.cluster import Cluster
from rollbook.drill import record
from rollbook.drill.errors import DrillError
from rollbook.drill.scale.clock import Teller
from rollbook.drill.scale.cues import Answer, Cue, Finish
from rollbook.drill.scale.plan import Plan

ANSWER_LIMIT_S = 180.0
POLL_S = 5.0
"""How long a request for the next cue waits for one."""
USAGE_LIMIT_S = 10.0
"""A machine that only reports its usage may have been lost with its host."""


class Crew:
    def __init__(self, plan: Plan, target: Cluster, directory: Path) -> None:
        self._plan, self._key, self._directory = plan, target.key(plan.run), directory
        self.clock = Teller(plan.run)
        self.needed = {*plan.machines, *plan.reading_on} - {plan.machines[0]}
        """The machines that have agents or ranks."""
        self.received: set[str] = set()
        self.doubted: list[str] = []
        """The rollouts with a call in doubt. Only the trainer asks, since a status costs every worker."""
        self._cues: list[bytes] = []
        self._answers: dict[int, dict[str, Answer]] = defaultdict(dict)
        self._changed = asyncio.Event()

    @contextlib.asynccontextmanager
    async def open(self, address: str) -> AsyncIterator[None]:
        app, port, run = web.Application(), self._plan.port, self._plan.run
        app.router.add_get(f"/{run}/cue", self._give_cue)
        app.router.add_get(f"/{run}/doubted", self._give_doubted)
        app.router.add_put(f"/{run}/answer", self._take_answer)
        app.router.add_put(f"/{run}/record", self._take_record)
        server, loop = web.AppRunner(app, access_log=None, shutdown_timeout=1), asyncio.get_running_loop()
        async with contextlib.AsyncExitStack() as stack:
            await server.setup()
            stack.push_async_callback(server.cleanup)
            try:
                await web.TCPSite(server, address, port).start()
                await loop.create_datagram_endpoint(
                    lambda: self.clock, (address, port), family=socket.AF_INET
                )
            except OSError as error:
                raise DrillError(f"Cannot listen on port {port}: {error.strerror}.") from error
            stack.callback(self.clock.transport.close)
            yield

    async def cue(self, cue: Cue, within_s: float = ANSWER_LIMIT_S) -> list[Answer]:
        answers = self._answers[len(self._cues)]
        self._announce(cue)
        if not await self._until(lambda: self.needed <= answers.keys(), within_s):
            silent = ", ".join(sorted(self.needed - answers.keys()))
            raise DrillError(f"{silent} never answered the cue {type(cue).__name__}.")
        return list(answers.values())

    async def collect(self) -> None:
        self._announce(Finish())
        due = self.needed if self._plan.settings.outside_faults else self.needed | self.clock.machines
        if not await self._until(lambda: due <= self.received, ANSWER_LIMIT_S):
            raise DrillError(f"No record came from {', '.join(sorted(due - self.received))}.")
        await self._until(lambda: self.clock.machines <= self.received, USAGE_LIMIT_S)

    def _announce(self, cue: Cue) -> None:
        self._cues.append(msgspec.json.encode(cue))
        self._wake()

    def _wake(self) -> None:
        self._changed.set()
        self._changed.clear()

    async def _until(self, holds: Callable[[], bool], limit_s: float) -> bool:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(limit_s):
                while not holds():
                    await self._changed.wait()
        return holds()

    def _sender(self, request: web.Request) -> str:
        machine, key = request.query.get("machine", ""), request.headers.get("Authorization", "")
        if not key.isascii() or not hmac.compare_digest(key, self._key) or machine not in self.clock.machines:
            raise web.HTTPForbidden
        return machine

    async def _give_cue(self, request: web.Request) -> web.Response:
        self._sender(request)
        number = int(request.query["number"])
        given = await self._until(lambda: number < len(self._cues), POLL_S)
        return web.Response(body=self._cues[number] if given else b"")

    async def _give_doubted(self, request: web.Request) -> web.Response:
        self._sender(request)
        return web.Response(body=msgspec.json.encode(self.doubted))

    async def _take_answer(self, request: web.Request) -> web.Response:
        machine = self._sender(request)
        answer = msgspec.json.decode(await request.content.read(), type=Answer)
        self._answers[int(request.query["number"])][machine] = answer
        self._wake()
        return web.Response()

    async def _take_record(self, request: web.Request) -> web.Response:
        machine = self._sender(request)
        unfinished = self._directory / f"clients-{record.digest(machine)}.part"
        unfinished.unlink(missing_ok=True)  # A try that was cut off may still have it open.
        with unfinished.open("wb") as file:
            async for chunk in request.content.iter_any():
                file.write(chunk)
        unfinished.rename(unfinished.with_suffix(".jsonl"))
        self.received.add(machine)
        self._wake()
        return web.Response()
