"""The JSON of samples, and of the feed of ended rollouts."""

import asyncio
import struct
from collections import Counter
from collections.abc import AsyncIterator, Mapping
from typing import Annotated, Any, Literal, TypeVar

from msgspec import Meta, MsgspecError, Raw, Struct, convert

from rollbook.core.commands import Outline, Scope
from rollbook.core.errors import ApiError
from rollbook.core.facts import Ended
from rollbook.core.run import Run
from rollbook.core.samples import TOKEN_BYTES, Builder, Sample, sift
from rollbook.protocol.harvest import Harvest, Places
from rollbook.wire import rows
from rollbook.wire.jsontext import dumps

MAX_WAIT_S = 25
Lines = AsyncIterator[list[dict[str, Any]]]


class Query(Struct, forbid_unknown_fields=True):
    timeline: Annotated[int, Meta(ge=1)] | None = None


class SamplesQuery(Query):
    state: Literal["live", "cancelled", "finished"] | None = None


class FeedQuery(Query):
    cursor: str = ""
    wait_s: Annotated[float, Meta(ge=0, le=MAX_WAIT_S)] = 0


Q = TypeVar("Q", bound=Query)


def parse(query: Mapping[str, str], kind: type[Q]) -> Q:
    try:
        return convert(dict(query), kind, strict=False)
    except MsgspecError as error:
        raise ApiError(400, "invalid_request", f"The request's query is not valid: {error}.") from None


async def sample_lines(
    harvest: Harvest,
    outlines: AsyncIterator[list[Outline]],
    scope: Scope | None,
    state: str | None,
    end: dict[str, Any],
) -> Lines:
    """One sample at a time, since each can be megabytes. The totals go in `end`."""
    splits, omissions = Counter[str](), Counter[str]()
    end |= {"timeline": scope.timeline if scope else harvest.timeline}
    end |= {"split_counts": splits, "left_out_counts": omissions}
    async for page in outlines:
        chosen = [(o, *sift(o.steps)) for o in page if state in (None, _state(o.ended))]
        stored = harvest.rows(scope, [(o.rollout, step) for o, included, _ in chosen for step in included])
        for outline, included, left_out in chosen:
            about = _rollout_json(outline.rollout, outline.ended) | {"left_out": left_out}
            omissions.update(call.reason for call in left_out)
            if end.get("rollout") == outline.rollout:
                end |= about
            builder = Builder(included)
            for step in included:
                for sample in builder.add(step, rows.delta_of(await anext(stored))):
                    splits[sample.split.reason] += 1
                    yield [about | _sample_json(sample)]
                await asyncio.sleep(0)
        yield []


def _state(ended: Ended | None) -> str:
    return ended.ending if ended else "live"


def _rollout_json(rollout: str, ended: Ended | None) -> dict[str, Any]:
    metadata = ended.metadata if ended else b""
    return {"rollout": rollout, "state": _state(ended), "metadata": Raw(metadata or b"{}")}


def _sample_json(sample: Sample) -> dict[str, Any]:
    """Most tokens are not trained on, so the mask and the logprobs are written as runs of text."""
    mask, logprobs, at = list[bytes](), list[bytes](), 0
    for span in sample.spans:
        if span.trained and span.end > span.start:
            mask += b"0," * (span.start - at), b"1," * (span.end - span.start)
            logprobs += b"0.0," * (span.start - at), dumps(span.logprobs)[1:-1], b","
            at = span.end
    length = len(sample.token_ids) // TOKEN_BYTES
    shown = ("call", "start", "end", "trained", "weight_version")
    return {
        "calls": [span.call for span in sample.spans],
        "split": sample.split,
        "spans": [{field: getattr(span, field) for field in shown} for span in sample.spans],
        "token_ids": struct.unpack(f"<{length}I", sample.token_ids),
        "loss_mask": Raw(b"[%b]" % b"".join([*mask, b"0," * (length - at)])[:-1]),
        "logprobs": Raw(b"[%b]" % b"".join([*logprobs, b"0.0," * (length - at)])[:-1]),
    }


async def ending_lines(harvest: Harvest, query: FeedQuery, end: dict[str, Any]) -> Lines:
    run = harvest.view.run
    timeline, places = _read_cursor(query.cursor, run) if query.cursor else (None, (0,) * run.shards)
    await harvest.require_timeline(query.timeline or timeline or harvest.timeline)
    found, places, more = await harvest.endings(places, query.wait_s)

    def position(places: Places) -> dict[str, Any]:
        cursor = ".".join(["1", run.cluster, *map(str, (harvest.timeline, *places))])
        return {"timeline": harvest.timeline, "cursor": cursor}

    end |= position(places) | {"more": more}
    yield [_rollout_json(ended.rollout, ended) | position(after) for ended, after in found]


def _read_cursor(cursor: str, run: Run) -> tuple[int, Places]:
    """A cursor is its format's version, the cluster, the timeline and a place for each shard."""
    numbers = cursor.removeprefix(f"1.{run.cluster}.").split(".")
    sound = all(number.isascii() and number.isdigit() and len(number) < 19 for number in numbers)
    if not (sound and len(numbers) == 1 + run.shards and cursor.startswith(f"1.{run.cluster}.")):
        raise ApiError(400, "invalid_cursor", "This cluster did not give out that cursor.")
    return int(numbers[0]), tuple(map(int, numbers[1:]))
