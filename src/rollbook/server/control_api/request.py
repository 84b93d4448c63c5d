"""One control request: reading its names and options, and streaming a list in answer."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import Any

from aiohttp import web
from msgspec import json

from rollbook.config import Config
from rollbook.core import limits
from rollbook.core.cluster.metadata import filled
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.errors import ApiError
from rollbook.core.request import checked_name
from rollbook.protocol.control.coordinator import Coordinator
from rollbook.protocol.control.metadata import Metadata
from rollbook.protocol.control.rolling import Roller
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.workers.worker import Worker
from rollbook.server import arrival, intake
from rollbook.server.control_api import forms
from rollbook.server.control_api.list_forms import LINES, ListForm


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

    async def body(self, kind: type[forms.B]) -> forms.B:
        return forms.parse(await intake.read(self.http, limits.CONTROL_BODY_BYTES), kind)

    def query(self, kind: type[forms.Q]) -> forms.Q:
        return forms.parse_query(self.http.query, kind)

    async def body_or_query(self, kind: type[forms.B]) -> forms.B:
        """Many clients cannot give a DELETE a body, and a `dry_run` that went unread would do harm."""
        body = await self.body(kind)
        if self.http.query and body != kind():
            raise ApiError(400, "invalid_request", "Give the options in the query or the body, not in both.")
        return self.query(kind) if self.http.query else body

    async def body_alone(self, kind: type[forms.B]) -> forms.B:
        if self.http.query:
            raise ApiError(400, "invalid_request", "This request takes its options in the body.")
        return await self.body(kind)

    async def coordinator(self) -> Coordinator:
        return Coordinator(self.worker.process, await self.worker.enrolled())

    async def roller(self) -> Roller:
        return Roller(self.worker.process, await self.worker.enrolled())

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
        shards, queried = await self.shards(), self.query(forms.TimelineQuery).timeline
        if timeline and queried not in (None, timeline):
            raise ApiError(400, "invalid_request", "The query and the body name different timelines.")
        if timeline := timeline or queried:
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
        return await Metadata(self.worker).fill(checkpoint)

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
        page = await anext(pages, None)
        response = web.StreamResponse(headers={"Content-Type": form.media})
        await response.prepare(self.http)
        count = 0
        try:
            while page is not None:
                count += len(page)
                await response.write(form.items(page))
                await asyncio.sleep(0)  # A long listing must not keep calls waiting.
                page = await anext(pages, None)
            last = json.encode({"end": True, "count": count, **(end or {})})
        except ApiError as error:
            last = forms.error_json(error)
        await response.write_eof(form.last(last))
        return response
