"""Weight updates, as a trainer drives them on vLLM or SGLang: pause, set a version, resume."""

import asyncio
import mmap
import multiprocessing
import re
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from aiohttp import web

_POLL_S = 0.01
_VERSION_BYTES = 200
# Places in the shared memory.
_NEW, _FROZEN, _ABORTS, _VERSION = range(4)
_NAMES, _NAME_BYTES = 2**14, 64
"""Requests that are to be aborted one by one are listed in a ring."""
_VLLM_NAME = re.compile(r"chatcmpl-(.+)|cmpl-(.+)-0|generate-tokens-(.+)")
_SERVE, _REFUSE, _QUEUE = range(3)


class Updates:
    """The state is in memory shared across a fork, so that a request to one process pauses them all."""

    def __init__(self) -> None:
        self._state = mmap.mmap(-1, _VERSION + _VERSION_BYTES)
        self._running: dict[asyncio.Future[bool], str | None] = {}
        self._named, self._names = (
            multiprocessing.get_context("fork").Value("q"),
            mmap.mmap(-1, _NAMES * _NAME_BYTES),
        )
        self._set_version("default")

    @property
    def version(self) -> str:
        return self._state[_VERSION:].rstrip(b"\0").decode()

    def _set_version(self, version: str) -> None:
        self._state[_VERSION:] = version.encode().ljust(_VERSION_BYTES, b"\0")

    def _name(self, number: int) -> str:
        at = number % _NAMES * _NAME_BYTES
        return self._names[at : at + _NAME_BYTES].rstrip(b"\0").decode(errors="replace")

    def _abort(self, name: str) -> None:
        with self._named.get_lock():
            at = self._named.value % _NAMES * _NAME_BYTES
            self._names[at : at + _NAME_BYTES] = name.encode()[:_NAME_BYTES].ljust(_NAME_BYTES, b"\0")
            self._named.value += 1

    async def admit(self) -> bool:
        """False means a 503."""
        while self._state[_NEW] == _QUEUE:
            await asyncio.sleep(_POLL_S)
        return self._state[_NEW] == _SERVE

    @contextmanager
    def abortable(self, name: str | None) -> Iterator[asyncio.Future[bool]]:
        """An abort sets this to False."""
        finished: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._running[finished] = name
        try:
            yield finished
        finally:
            del self._running[finished]

    async def generate(self, seconds: float, name: str | None = None) -> bool:
        """Takes that long, or longer if it is frozen. False means that it was aborted."""
        with self.abortable(name) as finished:
            timer = asyncio.get_running_loop().call_later(seconds, _settle, finished, True)
            try:
                await finished
            finally:
                timer.cancel()
        if finished.result():
            await self.thawed()
        return finished.result()

    async def thawed(self) -> None:
        while self._state[_FROZEN]:
            await asyncio.sleep(_POLL_S)

    async def watch(self, _: web.Application) -> AsyncIterator[None]:
        async def abort_when_told() -> None:
            seen, read = self._state[_ABORTS], 0
            while True:
                await asyncio.sleep(_POLL_S)
                if seen != (seen := self._state[_ABORTS]):
                    for finished in self._running:
                        _settle(finished, False)
                # It takes no lock, which a process that is killed would keep for ever.
                if new := range(read, self._named.get_obj().value):
                    names, read = set(map(self._name, new)), new.stop
                    for finished in (each for each, name in self._running.items() if name in names):
                        _settle(finished, False)

        task = asyncio.create_task(abort_when_told())
        yield
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task

    def add_routes(self, app: web.Application, *, sglang: bool) -> None:
        modes = ("abort", "retract", "in_place") if sglang else ("abort", "wait", "keep")

        async def pause(http: web.Request) -> web.Response:
            mode = (await _fields(http) if sglang else http.query).get("mode", "abort")
            if mode not in modes:
                raise web.HTTPBadRequest(text=f"`mode` is one of {', '.join(modes)}.")
            self._state[_FROZEN] = frozen = mode not in ("abort", "wait")
            self._state[_NEW] = _QUEUE if sglang or frozen else _REFUSE
            if mode == "abort":
                self._state[_ABORTS] = (self._state[_ABORTS] + 1) % 256
                await asyncio.sleep(3 * _POLL_S)  # For every process to see it.
            return web.json_response({"status": "paused"})

        async def resume(_: web.Request) -> web.Response:
            self._state[_NEW], self._state[_FROZEN] = _SERVE, False
            return web.json_response({"status": "resumed"})

        async def update(http: web.Request) -> web.Response:
            version = (await _fields(http)).get("new_version")
            if not isinstance(version, str) or not 0 < len(version.encode()) <= _VERSION_BYTES:
                raise web.HTTPBadRequest(text=f"`new_version` is a text of 1 to {_VERSION_BYTES} bytes.")
            self._set_version(version)
            return web.json_response({"success": True, "new_version": version})

        async def abort(http: web.Request) -> web.Response:
            match await _fields(http):
                case {"rid": str(name)} if sglang:
                    self._abort(name)
                case {"request_ids": list(ids)} if not sglang:
                    for found in filter(None, map(_VLLM_NAME.fullmatch, map(str, ids))):
                        self._abort(found[1] or found[2] or found[3])
                case _:
                    raise web.HTTPBadRequest(text="The body must name a request.")
            return web.Response()

        async def is_paused(_: web.Request) -> web.Response:
            paused = self._state[_NEW] != _SERVE
            return (
                web.Response(status=503 if paused else 200)
                if sglang
                else web.json_response({"is_paused": paused})
            )

        async def info(_: web.Request) -> web.Response:
            return web.json_response({"weight_version": self.version})

        app.router.add_get("/model_info" if sglang else "/weight_info", info)
        app.router.add_get("/ready" if sglang else "/is_paused", is_paused)
        app.router.add_post("/pause_generation" if sglang else "/pause", pause)
        app.router.add_post("/continue_generation" if sglang else "/resume", resume)
        app.router.add_post("/abort_request" if sglang else "/inference/v1/abort_requests", abort)
        app.router.add_post("/update_weight_version", update)
        app.cleanup_ctx.append(self.watch)


def _settle(future: asyncio.Future[bool], result: bool) -> None:
    if not future.done():
        future.set_result(result)


async def _fields(http: web.Request) -> dict[str, Any]:
    try:
        return dict(await http.json()) if http.body_exists else {}
    except (TypeError, ValueError):
        raise web.HTTPBadRequest(text="The body must be a JSON object.") from None
