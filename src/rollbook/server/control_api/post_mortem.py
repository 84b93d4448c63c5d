"""Finding the rollouts that went wrong, and reading one."""

from collections.abc import AsyncIterator
from contextlib import suppress
from typing import Annotated, Any

from aiohttp import web
from msgspec import Meta, Raw
from zstandard import ZstdError

from rollbook.archive.releasing import Released
from rollbook.core import limits
from rollbook.core.commands import Row
from rollbook.core.errors import ApiError
from rollbook.core.overview import Overview, RolloutState, Search
from rollbook.core.worker.particulars import date, failure_json, usage_json
from rollbook.protocol.control import records, search
from rollbook.protocol.control.inquiry import training
from rollbook.protocol.control.sample_reader import SampleReader
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request, bulky
from rollbook.server.control_api.unreadable import noting_unreadable
from rollbook.wire import rows


class SearchQuery(forms.TimelineQuery, forbid_unknown_fields=True):
    prefix: Annotated[str, Meta(max_length=200)] = ""
    state: RolloutState | None = None
    failed: Annotated[bool, Meta(description="Only those with a call that is abandoned or in doubt.")] = False
    masked: Annotated[bool, Meta(description="Only ended ones with a reply that is masked.")] = False
    engine: Annotated[str, Meta(max_length=512, description="Part of a model server's URL.")] = ""
    idle_over_s: Annotated[float, Meta(ge=0, le=10**9)] | None = None
    limit: Annotated[int, Meta(ge=1, le=limits.LISTED_ROLLOUTS)] = 100
    cursor: Annotated[str, Meta(description="That of the page before.")] = ""


@bulky
async def listing(request: Request) -> dict[str, Any]:
    query, at = request.query(SearchQuery), request.worker.process.unix_time()
    since_ms = None if query.idle_over_s is None else int(1000 * (at - query.idle_over_s))
    wanted = Search(query.prefix, query.state, query.failed, query.engine, since_ms, query.masked)
    shards = await request.shards_in()
    found, cursor = await search.page(shards, wanted, query.cursor, query.limit)
    return {"rollouts": [_line(each, at) for each in found], "cursor": cursor, "timeline": shards.timeline}


def _line(each: Overview, at: float) -> dict[str, Any]:
    usage, active_at = (each.prompt_tokens, each.completion_tokens), date(each.active_ms)
    plain = "rollout", "state", "life", "calls", "delivered", "open", "failed", "masked"
    return {name: getattr(each, name) for name in plain} | {
        "began_at": date(each.began_ms),
        "active_at": active_at,
        "idle_s": None if active_at is None else round(max(0.0, at - active_at), 3),
        "engine": each.engine or None,
        "usage": usage_json(usage) if any(usage) else None,
        "failure": failure_json(each.failure),
        "metadata": Raw(each.metadata or b"null"),
    }


async def _page(rows: list[Row]) -> AsyncIterator[list[Row]]:
    yield rows


def _opened_size(row: bytes) -> int:
    """One that cannot be read is named when its turn comes."""
    with suppress(ZstdError):
        return rows.opened_size(row)
    return 0


@bulky
async def transcript(request: Request) -> web.StreamResponse:
    """Its calls, their fates and the verdicts on them are those of one moment."""
    shards, rollout = await request.shards_in(), request.rollout
    [[outline]] = [page async for page in SampleReader(shards).outlines_of([rollout])]
    pages, rolls, timeline = (
        records.calls(shards, rollout, with_data=True),
        shards.restored_rolls,
        shards.timeline,
    )
    is_gone = outline.deleted or not (outline.live or outline.ended)  # A retired id leaves no trace.
    if is_gone and (kept := await Released(request.worker).find(rollout)):
        outline, pages, rolls, timeline = kept.outline, _page(kept.rows), kept.restored_rolls, kept.timeline
    if outline.deleted or not (outline.live or outline.ended):
        why = "was deleted" if outline.deleted else "has no call in this timeline"
        raise ApiError(404, "unknown_rollout", f"Rollout {rollout} {why}.")
    steps, ended = {step.id: step for step in outline.steps}, outline.ended
    end: dict[str, Any] = {"rollout": rollout, "state": ended.ending if ended else "live"}
    end |= {"timeline": timeline, "metadata": Raw((ended and ended.metadata) or b"null")}
    end["forked_from"] = outline.forked_from

    async def turns() -> AsyncIterator[list[dict[str, Any]]]:
        async for page in pages:
            opened = max((_opened_size(row.data) for row in page if row.data), default=0)
            await request.take_room(request.worker.bulk.transcripts, opened)
            for row in page:
                if step := steps.pop(row.id, None):
                    line = forms.row_json(row, rolls, with_kind=False)
                    line |= {"fate": step.fate} | training(step, row.effort)
                    with noting_unreadable(rollout, end):
                        line |= forms.messages_json(row.data, row.failure.request if row.failure else b"")
                    yield [line]
        if steps:
            raise ApiError(
                503, "life_ended", "The rollout was rewound or deleted while it was read. Ask again."
            )

    return await request.stream(turns(), end)
