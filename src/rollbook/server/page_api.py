"""The status page: its files, which say nothing about the cluster, and its data, which needs a token."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from functools import partial
from importlib.resources import files
from typing import Any

from aiohttp import web
from msgspec import Struct, to_builtins

from rollbook.archive.files import Archive
from rollbook.client.records import Status
from rollbook.config import Config
from rollbook.core.cluster.retention import awaits_saving
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.errors import ApiError
from rollbook.core.limits import MIB
from rollbook.core.worker.pulse import HISTORY_S, SPANS_S
from rollbook.protocol.control.glance import history, latest_rewards
from rollbook.protocol.control.status import cluster_status
from rollbook.protocol.waiting import now
from rollbook.protocol.workers import catalogue
from rollbook.protocol.workers.worker import Worker
from rollbook.server.control_api.forms import checkpoint_json, parse_query
from rollbook.server.control_api.routes import guarded

FRESH_S, SLOW_FRESH_S = 0.9, 4.5
ARCHIVE_PATIENCE_S = 10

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
    feed = _Feed(worker, config)
    for route in feed.status, feed.history, feed.rewards, feed.checkpoints, feed.losses:
        app.router.add_get(f"/page/{route.__name__}.json", guarded(route, config, only_reads=True))


async def _file(body: bytes, kind: str, _: web.Request) -> web.Response:
    return web.Response(body=body, content_type=kind, charset="utf-8", headers=_HEADERS)


class _HistoryQuery(Struct):
    span_s: int = HISTORY_S

    def __post_init__(self) -> None:
        if self.span_s not in SPANS_S:
            raise ValueError(f"`span_s` is one of {SPANS_S}")


class _Shared:
    """However many watch through one worker, it asks the cluster once in `fresh_s`, for 1 MiB/s at most."""

    def __init__(self, ask: Callable[[], Awaitable[dict[str, Any]]], fresh_s: float) -> None:
        self._ask, self._fresh_s = ask, fresh_s
        self._asking = asyncio.Lock()
        self._answer: dict[str, Any] = {}
        self._stale_at = -math.inf

    async def get(self) -> dict[str, Any]:
        async with self._asking:
            if now() >= self._stale_at:
                self._answer = await self._ask()
                self._stale_at = now() + max(self._fresh_s, self._answer.get("bytes_read", 0) / MIB)
        return self._answer


class _Feed:
    def __init__(self, worker: Worker, config: Config) -> None:
        self._worker, self._config = worker, config
        self._status = _Shared(self._ask_status, FRESH_S)
        self._rewards = _Shared(partial(latest_rewards, worker), SLOW_FRESH_S)
        self._histories = {span: _Shared(partial(history, worker, span), SLOW_FRESH_S) for span in SPANS_S}
        self._gone = _Shared(self._ask_archive, SLOW_FRESH_S)

    async def status(self, _: web.Request) -> dict[str, Any]:
        return await self._status.get()

    async def history(self, http: web.Request) -> dict[str, Any]:
        return await self._histories[parse_query(http.query, _HistoryQuery).span_s].get()

    async def rewards(self, _: web.Request) -> dict[str, Any]:
        return await self._rewards.get()

    async def checkpoints(self, http: web.Request) -> list[dict[str, Any]]:
        attempts = await self._worker.catalogue.checkpoints(afresh="afresh" in http.query)
        run, archive = self._worker.process.view.run, self._config.archive
        return [
            checkpoint_json(each) | {"committed_at": each.committed_at, "saving": _saving(run, each, archive)}
            for each in attempts
        ]

    async def losses(self, _: web.Request) -> dict[str, Any]:
        """The saved checkpoints that the archive no longer shows, by epoch and name."""
        try:
            async with asyncio.timeout(ARCHIVE_PATIENCE_S):
                return await asyncio.shield(self._gone.get())  # So a mount that hangs keeps only one thread.
        except TimeoutError:
            return dict.fromkeys(await self._saved(), "unknown")

    async def _ask_archive(self) -> dict[str, Any]:
        saved = await self._saved()  # First, or a save that ended meanwhile would seem lost.
        if not (saved and self._config.archive):
            return {}
        try:
            names = set(await Archive(self._config.archive).names())
        except ApiError:
            return dict.fromkeys(saved, "unknown")
        return {key: "gone" for key, name in saved.items() if name not in names}

    async def _saved(self) -> dict[str, str]:
        attempts = await self._worker.catalogue.checkpoints()
        run, archive = self._worker.process.view.run, self._config.archive
        return {f"{c.epoch} {c.name}": c.name for c in attempts if _saving(run, c, archive) == "saved"}

    async def _ask_status(self) -> dict[str, Any]:
        process = self._worker.process
        status = await cluster_status(self._worker, self._config.workers, HISTORY_S)
        judged = Status.from_json(to_builtins(status))  # So that it agrees with `rollbook status`.
        run = process.view.run
        saves = (
            run.autosaved_to,
            run.autosaved,
            run.unsaved,
            run.loaded_unsaved,
            [*run.failing],
        )
        return status | {
            "now": process.unix_time(),
            "problems": judged.problems(),
            "warnings": judged.warnings(),
            "checkpoints_version": f"{catalogue.version(run)} {saves}",
        }


def _saving(run: Run, checkpoint: Checkpoint, archive: str | None) -> str | None:
    """What the `archive` setting has done with it. The run keeps no note of a save to anywhere else."""
    if not archive or checkpoint.state != "committed":
        return None
    if checkpoint.name in run.unsaved or checkpoint.name in run.failing:
        return "failed"
    return "saving" if awaits_saving(run, checkpoint, archive) else "saved"
