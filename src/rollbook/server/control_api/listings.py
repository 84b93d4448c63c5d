"""The requests that answer with a list, one line for each item."""

from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from rollbook.core.cluster.run import committed, whole
from rollbook.protocol.control import records
from rollbook.protocol.control.harvest import Harvest
from rollbook.server.control_api import forms, sample_forms
from rollbook.server.control_api.request import Request


async def checkpoints(request: Request) -> web.StreamResponse:
    async def pages() -> AsyncIterator[list[dict[str, Any]]]:
        yield [forms.checkpoint_json(each) for each in await request.view.checkpoints()]

    return await request.stream(pages())


async def checkpoint_calls(request: Request) -> web.StreamResponse:
    include = forms.included(request.http.query.getall("include", []))
    checkpoint = whole(await request.find_checkpoint())
    pages = records.checkpoint_calls(await request.shards(), checkpoint, with_data=bool(include))
    return await request.stream(forms.rows_json(pages, include, with_kind=True))


async def checkpoint_rollouts(request: Request) -> web.StreamResponse:
    checkpoint = committed(await request.find_checkpoint())
    return await request.stream(records.checkpoint_rollouts(await request.shards(), checkpoint))


async def checkpoint_unconfirmed(request: Request) -> web.StreamResponse:
    checkpoint, shards = committed(await request.find_checkpoint()), await request.shards()

    async def pages() -> AsyncIterator[list[dict[str, str]]]:
        async for page in records.checkpoint_rollouts(shards, checkpoint, unconfirmed=True):
            yield [{"id": id, "rollout": each.rollout} for each in page for id in each.unconfirmed]

    return await request.stream(pages())


async def calls(request: Request) -> web.StreamResponse:
    include = forms.included(request.http.query.getall("include", []))
    pages = records.calls(await request.shards_in(), request.rollout or None, with_data=bool(include))
    return await request.stream(forms.rows_json(pages, include, with_kind=False))


async def samples(request: Request) -> web.StreamResponse:
    query = request.query(sample_forms.RunSamplesQuery)
    harvest, chosen = Harvest(await request.shards_in()), query.chosen()
    outlines = harvest.outlines_of(chosen) if chosen else harvest.outlines(None)
    end: dict[str, Any] = {"rollouts": []} if chosen else {}
    return await request.stream(sample_forms.sample_lines(harvest, outlines, None, query, end), end)


async def rollout_samples(request: Request) -> web.StreamResponse:
    query = request.query(sample_forms.SamplesQuery)
    harvest = Harvest(await request.shards_in())
    outlines, end = harvest.outlines_of([request.rollout]), {"rollout": request.rollout}
    return await request.stream(sample_forms.sample_lines(harvest, outlines, None, query, end), end)


async def checkpoint_samples(request: Request) -> web.StreamResponse:
    query, checkpoint = request.query(sample_forms.SamplesQuery), whole(await request.find_checkpoint())
    harvest = Harvest(await (request.shards_in() if query.timeline else request.shards()))
    end: dict[str, Any] = {}
    lines = sample_forms.sample_lines(harvest, harvest.outlines(checkpoint), checkpoint.scope, query, end)
    return await request.stream(lines, end)


async def endings(request: Request) -> web.StreamResponse:
    query = request.query(sample_forms.FeedQuery)
    end: dict[str, Any] = {}
    return await request.stream(sample_forms.ending_lines(await request.shards(), query, end), end)
