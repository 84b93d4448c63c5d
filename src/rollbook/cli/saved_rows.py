"""What `rollbook export --archive` reads: a saved checkpoint, through the methods that a client has."""

import asyncio
import json
from collections.abc import AsyncIterator, Iterator
from functools import partial
from typing import Any, Literal

import msgspec

from rollbook.archive import markers
from rollbook.archive.files import Archive
from rollbook.archive.offline import Offline
from rollbook.client import Call, Sample
from rollbook.client.samples import Completer, Unproven
from rollbook.core.errors import ApiError
from rollbook.server.control_api.forms import rows_json
from rollbook.server.control_api.sample_forms import SamplesQuery, sample_lines


def saved_calls(archive: Archive, name: str | None) -> Iterator[Call]:
    offline = _open(archive, name)
    reread, include = partial(offline.rows, None), {"reply", "tokens"}
    pages = rows_json(offline.calls(), reread, include, offline.restored_rolls, {}, with_kind=True)
    return map(Call.from_json, _lines(pages))


def saved_samples(
    archive: Archive,
    name: str | None,
    state: Literal["finished"] | None,
    unproven: Unproven,
    *,
    routed_experts: bool = False,
) -> Iterator[Sample]:
    offline = _open(archive, name)
    query = SamplesQuery(
        state=state, brief=True, unproven=unproven, include="routed_experts" if routed_experts else None
    )
    pages = sample_lines(offline, offline.outlines(train_unproven=query.train_unproven), None, query, {})
    return map(Completer(), map(Sample.from_json, _lines(pages)))


def _open(archive: Archive, name: str | None) -> Offline:
    """Without a name, the checkpoint at which the run stands."""
    if name is not None:
        return Offline(archive, asyncio.run(archive.manifest(name)))
    if not (manifests := asyncio.run(archive.manifests())):
        raise ApiError(404, "unknown_checkpoint", f"There are no checkpoints in {archive.location}.")
    if not (found := asyncio.run(markers.read(archive)).point(manifests)):
        what = f"The run has given up every checkpoint in {archive.location}."
        raise ApiError(409, "no_resume_point", f"{what} Choose one with --checkpoint.")
    return Offline(archive, found)


def _lines(pages: AsyncIterator[list[dict[str, Any]]]) -> Iterator[Any]:
    async def more() -> list[dict[str, Any]] | None:
        return await anext(pages, None)

    with asyncio.Runner() as runner:
        while (page := runner.run(more())) is not None:
            # Not msgspec's decoder, which refuses an infinite logprob.
            yield from (json.loads(msgspec.json.encode(line)) for line in page)
