"""The status page: its files, which say nothing about the cluster, and its data, which needs the token."""

import asyncio
import math
from functools import partial
from importlib.resources import files
from typing import Any

from aiohttp import web
from msgspec import to_builtins

from rollbook.client.records import Status
from rollbook.config import Config
from rollbook.core.worker.pulse import HISTORY_S
from rollbook.protocol.control.status import cluster_status
from rollbook.protocol.waiting import now
from rollbook.protocol.workers import catalogue
from rollbook.protocol.workers.worker import Worker
from rollbook.server.control_api.forms import checkpoint_json
from rollbook.server.control_api.routes import guarded

FRESH_S = 0.9
"""However many watch through one worker, it asks the cluster no more often than this."""

_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript", "svg": "image/svg+xml"}
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'"
)
_HEADERS = {
    "Content-Security-Policy": _POLICY,
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def add_routes(app: web.Application, worker: Worker, config: Config) -> None:
    for file in (files("rollbook.server") / "page").iterdir():
        if kind := _TYPES.get(file.name.rpartition(".")[2]):
            path = "/" if file.name == "index.html" else f"/page/{file.name}"
            app.router.add_get(path, partial(_file, file.read_bytes(), kind))
    feed = _Feed(worker, config.workers)
    app.router.add_get("/page/status.json", guarded(feed.status, config, only_reads=True))
    app.router.add_get("/page/checkpoints.json", guarded(feed.checkpoints, config, only_reads=True))


async def _file(body: bytes, kind: str, _: web.Request) -> web.Response:
    return web.Response(body=body, content_type=kind, charset="utf-8", headers=_HEADERS)


class _Feed:
    def __init__(self, worker: Worker, workers_per_host: int) -> None:
        self._worker = worker
        self._workers_per_host = workers_per_host
        self._asking = asyncio.Lock()
        self._status: dict[str, Any] = {}
        self._stale_at = -math.inf

    async def status(self, _: web.Request) -> dict[str, Any]:
        async with self._asking:
            if now() >= self._stale_at:
                process = self._worker.process
                status = await cluster_status(self._worker, self._workers_per_host, HISTORY_S)
                judged = Status.from_json(to_builtins(status))  # So that it agrees with `rollbook status`.
                self._status = status | {
                    "problems": judged.problems(),
                    "warnings": judged.warnings(),
                    "checkpoints_version": catalogue.version(process.view.run),
                }
                self._stale_at = now() + FRESH_S
        return self._status

    async def checkpoints(self, http: web.Request) -> list[dict[str, Any]]:
        attempts = await self._worker.catalogue.checkpoints(afresh="afresh" in http.query)
        return [checkpoint_json(each) for each in attempts]
