"""One control request: reading its names and options, and streaming a list in answer."""

import asyncio
import math
import re
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import wraps
from typing import Any, TypeVar

from aiohttp import web
from msgspec import json
from msgspec.structs import replace

from rollbook.config import Config
from rollbook.core import limits
from rollbook.core.cluster.answers import Guard, Kind
from rollbook.core.cluster.metadata import filled
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from rollbook.core.request import checked_name
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.control.rolling import Roller
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.workers.bulk import Lane
from rollbook.protocol.workers.worker import Worker
from rollbook.server.control_api import forms
from rollbook.server.control_api.list_forms import LINES, ListForm
from rollbook.server.http import arrival, intake

AFTER, SERIAL = "Rollbook-After", "Rollbook-Serial"
"""The headers of the rule in `core/cluster/answers.py`."""
PROGRESS = "Rollbook-Progress"
_GUARDS = ("timeline", "epoch", "dry_run", "force")
_HIDE_SIZE = ("Content-Encoding", "Transfer-Encoding")
_AT_ONCE_BYTES = 2**14
"""A socket takes an answer of this size without waiting for its reader."""
_FLUSH_POLL_S = 0.02

T = TypeVar("T")


class Request:
    def __init__(self, http: web.Request, worker: Worker, config: Config) -> None:
        self.http = http
        self.worker = worker
        self.view = worker.process.view
        self.config = config
        names = {kind: checked_name(kind, name) for kind, name in http.match_info.items() if kind != "rest"}
        # Each is empty unless the path has it.
        self.checkpoint = names.get("checkpoint", "")
        self.rollout = names.get("rollout", "")
        self.host = names.get("host", "")
        self._lanes: set[Lane] = set()

    async def take_room(self, lane: Lane, size: int) -> None:
        """Only once, or two requests could wait for each other's."""
        if size > limits.LARGE_CONTROL_BYTES and lane not in self._lanes:
            self._lanes.add(lane)
            await lane.take(size, arrival.handler.get()())

    async def read(self, most_bytes: int) -> bytes:
        """A checkpoint's steps wait behind no other kind of request."""
        http, bulk = self.http, self.worker.bulk
        lane, size = bulk.commits if self.checkpoint else bulk.bodies, http.content_length or 0
        if most_bytes > limits.CONTROL_BODY_BYTES and any(map(http.headers.get, _HIDE_SIZE)):
            size = max(size, most_bytes)
        if size <= most_bytes:
            await self.take_room(lane, size)
        await self.take_room(lane, len(body := await intake.read(http, most_bytes)))
        return body

    async def with_metadata(self, checkpoint: Checkpoint, most_bytes: int = 0) -> Checkpoint:
        """A request that reads several gives the size of the largest."""
        lane = self.worker.bulk.readings if self.http.method == "GET" else self.worker.bulk.changes
        if checkpoint.attached:
            await self.take_room(lane, most_bytes or checkpoint.attached.size)
        return await Metadata(self.worker).fill(checkpoint)

    async def body(self, kind: type[forms.B], most_bytes: int = limits.CONTROL_BODY_BYTES) -> forms.B:
        body = await self._body(kind, most_bytes)
        return replace(body, timeline=self.timeline_of(body))

    async def _body(self, kind: type[forms.B], most_bytes: int = limits.CONTROL_BODY_BYTES) -> forms.B:
        return forms.parse(await self.read(most_bytes), kind)

    def guard(self, kind: Kind, body: forms.Body) -> Guard:
        return Guard(kind, body.request_id and f"{self.http.path} {body.request_id}", self.after)

    @property
    def after(self) -> int | None:
        """The run's serial as its sender last read it."""
        if (text := self.http.headers.get(AFTER)) is None:
            return None
        if not re.fullmatch("[0-9]{1,18}", text):
            raise ApiError(400, "invalid_request", f"`{AFTER}` takes the number in an answer's `{SERIAL}`.")
        return int(text)

    @property
    def progress_every_s(self) -> float:
        """How often its sender wants to be shown that a sample is still being built."""
        if (text := self.http.headers.get(PROGRESS)) is None:
            return math.inf
        if not re.fullmatch(r"[0-9]{1,9}(\.[0-9]{1,9})?", text):
            raise ApiError(400, "invalid_request", f"`{PROGRESS}` takes a number of seconds.")
        return float(text)

    def timeline_of(self, body: forms.Body) -> int | None:
        """The query of a request with a body may have `timeline`. Any other guard there would go unread."""
        if others := sorted(self.http.query.keys() - {"timeline"}):
            message = f"This request takes its options in the body, and its query has {others[0]!r}."
            raise ApiError(400, "invalid_request", message)
        queried = self.query(forms.TimelineQuery).timeline
        if body.timeline and queried not in (None, body.timeline):
            raise ApiError(400, "invalid_request", "The query and the body name different timelines.")
        return body.timeline or queried or body.implied_timeline()

    def query(self, kind: type[forms.Q]) -> forms.Q:
        query = self.http.query
        for name in kind.__struct_fields__:
            if name in _GUARDS and len(set(query.getall(name, ()))) > 1:
                raise ApiError(400, "invalid_request", f"The query gives `{name}` more than one value.")
        return forms.parse_query(query, kind)

    async def body_or_query(self, kind: type[forms.B]) -> forms.B:
        """Many clients cannot give a DELETE a body, and a `dry_run` that went unread would do harm."""
        if self.http.query.keys() <= {"timeline"}:
            return await self.body(kind)
        if await self._body(kind) != kind():
            raise ApiError(400, "invalid_request", "Give the options in the query or the body, not in both.")
        body = self.query(kind)
        return replace(body, timeline=body.timeline or body.implied_timeline())

    async def coordinator(self, timeline: int | None = None) -> Coordinator:
        return Coordinator(self.worker.process, await self.worker.enrolled(), timeline, self.after)

    async def roller(self, timeline: int | None = None) -> Roller:
        return Roller(self.worker.process, await self.worker.enrolled(), timeline, self.after)

    async def with_progress(self, checkpoint: Checkpoint) -> Checkpoint:
        return (
            await (await self.roller()).with_progress(checkpoint)
            if checkpoint.state == "rolling"
            else checkpoint
        )

    async def shards(self) -> Shards:
        """For a request that no restore can make stale, or that says itself which timeline it is of."""
        return Shards(await self.worker.enrolled())

    async def shards_in(self, timeline: int | None = None) -> Shards:
        """For a request about rollouts, in the timeline that its body or its query names."""
        shards = await self.shards()
        if timeline := timeline or self.query(forms.TimelineQuery).timeline:
            await shards.require_timeline(timeline)
        else:
            self.worker.require_present(arrival.current().earliest)
        return shards

    async def find_checkpoint(self) -> Checkpoint:
        return await (await self.coordinator()).find(self.checkpoint)

    async def as_shown(self, checkpoint: Checkpoint) -> Checkpoint:
        """With its metadata, unless this is a reading whose query says that it has no use for that."""
        checkpoint = await self.with_progress(checkpoint)
        if self.http.method == "GET" and not self.query(forms.CheckpointQuery).metadata:
            return filled(checkpoint, b"null")
        return await self.with_metadata(checkpoint)

    def accepts(self, form: ListForm) -> bool:
        """Only if it names the form, so that `*/*` keeps getting JSON."""
        named = ",".join(self.http.headers.getall("Accept", ())).lower().split(",")
        return form.media in map(str.strip, named)

    async def stream(
        self,
        pages: AsyncIterator[Sequence[object]],
        end: dict[str, Any] | None = None,
        form: ListForm = LINES,
    ) -> web.StreamResponse:
        """A failure before the first page is a status. A later one takes the place of the last line.

        That line also has whatever is in `end` once the pages have run out.
        """
        nothing = form.nothing if PROGRESS in self.http.headers else b""
        page = await anext(pages, None)
        response = web.StreamResponse(headers={"Content-Type": form.media})
        with _being_read(self.http, self.worker), suppress(ConnectionError):  # Its client may leave.
            await response.prepare(self.http)
            count = 0
            try:
                while page is not None:
                    count += len(page)
                    await response.write(form.items(page) or nothing)
                    await asyncio.sleep(0)  # A long listing must not keep calls waiting.
                    page = await anext(pages, None)
                last = json.encode({"end": True, "count": count, **(end or {})})
            except ApiError as error:
                last = forms.error_json(error)
            await response.write_eof(form.last(last))
            await _flush(self.http)
        return response


def bulky(route: Callable[[Request], Coroutine[Any, Any, T]]) -> Callable[[Request], Coroutine[Any, Any, T]]:
    """For a route whose work grows with the ledger, and that no checkpoint waits for."""

    @wraps(route)
    async def in_turn(request: Request) -> T:
        await request.worker.bulk.listings.take()
        return await request.worker.bulk.turns.share(route(request))

    return in_turn


async def send_if_large(http: web.Request, worker: Worker, response: web.Response) -> None:
    """Once the handler returns, its connection counts as idle, and may be closed with the rest unsent."""
    if (response.content_length or 0) > _AT_ONCE_BYTES:
        with _being_read(http, worker), suppress(ConnectionError):
            await response.prepare(http)
            await response.write_eof()
            await _flush(http)


def _being_read(http: web.Request, worker: Worker) -> AbstractContextManager[None]:
    """The answer to a change is never refused, since the change has been made."""
    return worker.being_read() if http.method == "GET" else nullcontext()


async def _flush(http: web.Request) -> None:
    while (transport := http.transport) and transport.get_write_buffer_size():
        await asyncio.sleep(_FLUSH_POLL_S)
