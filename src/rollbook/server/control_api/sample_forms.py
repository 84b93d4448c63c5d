"""Samples, as JSON or with packed arrays."""

import asyncio
import math
import struct
import time
from array import array
from collections import Counter
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from itertools import accumulate
from typing import Annotated, Any, Literal, Protocol

from msgspec import Meta, Raw, Struct

from rollbook.core import weights
from rollbook.core.commands import DELETED, Outline, Scope, Step
from rollbook.core.errors import ApiError
from rollbook.core.facts import Ended
from rollbook.core.prefix import ForkedFrom
from rollbook.core.request import checked_name
from rollbook.core.worker.kept import KINDS, Candidates
from rollbook.core.worker.samples import TOKEN_BYTES, UNRECORDED, Builder, LeftOut, Sample, Span, sift
from rollbook.server.control_api.forms import Released, Share, experts_json
from rollbook.server.control_api.unreadable import UNREADABLE, noting_unreadable
from rollbook.wire import rows
from rollbook.wire.engine_extras import Experts
from rollbook.wire.parsing.jsontext import dumps

MOST_CHOSEN = 100
CHOSEN_TOKENS = 2**20
"""An answer about chosen rollouts ends with the one that takes it to this many tokens. Media count
as the tokens that would take as many bytes."""
REPEATED_BYTES = 2**12
"""A brief listing repeats a rollout's metadata and left-out calls only if they take no more than this."""
_LEFT_OUT_BYTES = 80
SLICE_S = 0.001
"""Building samples gives way to the worker's calls after this long."""
Lines = AsyncIterator[list[dict[str, Any]]]


class Query(Struct, forbid_unknown_fields=True):
    timeline: Annotated[int, Meta(ge=1)] | None = None


class SamplesQuery(Query):
    state: Literal["live", "cancelled", "finished"] | None = None
    include: Literal["routed_experts"] | None = None
    brief: Annotated[
        bool, Meta(description="Only a rollout's first sample need have its `metadata` and `left_out`.")
    ] = False
    # "train" gains the replies that nobody named. It is off since the agent may never have read them. Turn it
    # on only for an agent that uses every reply and cannot say so: journal/proofs.md.
    unproven: Annotated[
        Literal["mask", "train"],
        Meta(description="With `train`, replies that lack proof are trained on too."),
    ] = "mask"

    @property
    def train_unproven(self) -> bool:
        return self.unproven == "train"


class SharedQuery(SamplesQuery):
    share: Share = "0/1"


class RunSamplesQuery(SharedQuery):
    rollouts: str | None = None
    released: Released = False

    def __post_init__(self) -> None:
        if self.released and (self.rollouts or self.train_unproven):
            raise ValueError("`released` goes with neither `rollouts` nor `unproven`")

    def chosen(self) -> list[str]:
        names = [] if self.rollouts is None else self.rollouts.split(",")
        if len(names) > MOST_CHOSEN:
            raise ApiError(400, "invalid_request", f"`rollouts` takes at most {MOST_CHOSEN} ids.")
        return [checked_name("rollout", name) for name in dict.fromkeys(names)]


class RowSource(Protocol):
    """The ledger, or an archive."""

    restored_rolls: tuple[str, ...]

    @property
    def timeline(self) -> int: ...

    def rows(self, scope: Scope | None, wanted: Sequence[tuple[str, Step]]) -> AsyncIterator[bytes]: ...


async def sample_lines(
    harvest: RowSource,
    outlines: AsyncIterator[list[Outline]],
    scope: Scope | None,
    query: SamplesQuery,
    end: dict[str, Any],
    *,
    packed: bool = False,
    note: Callable[[Sample], None] = lambda _: None,
    progress_every_s: float = math.inf,
) -> Lines:
    """One sample at a time, since each can be megabytes. The totals go in `end`.

    While rows are being added to a sample, it gives an empty page every `progress_every_s`.
    If `end` has a `rollout`, or a list of `rollouts`, what is known of each goes there too.
    """
    splits, omissions, tokens = Counter[str](), Counter[str](), 0
    arrays, with_experts, slices = _arrays_packed if packed else _arrays_json, bool(query.include), _Slices()
    shown_at = time.monotonic()
    end |= {"timeline": scope.timeline if scope else harvest.timeline}
    end |= {"split_counts": splits, "left_out_counts": omissions}
    async for page in outlines:
        wanted = {o.rollout for o in page if query.state in (None, _state(o.ended))}
        covered = [o for o in page if o.rollout in wanted or "rollouts" in end]
        chosen = [(o, *sift(o.steps if o.rollout in wanted else [], o.prefix)) for o in covered]
        steps, deleted = [(o.rollout, step) for o, included, _ in chosen for step in included], set[str]()
        is_run = not (scope or "rollout" in end or "rollouts" in end)
        stored = _rows_of_run(harvest, steps, deleted) if is_run else harvest.rows(scope, steps)
        for outline, included, left_out in chosen:
            about = rollout_json(outline.rollout, outline.ended, outline.forked_from) | {"left_out": left_out}
            if outline.deleted:
                about["state"] = "deleted"
            repeated = about
            untrained = dict.fromkeys(step.id for step in included if not step.left_out)
            reading = partial(noting_unreadable, outline.rollout, end)
            built = _build(
                included,
                stored,
                harvest.restored_rolls,
                slices,
                reading,
                partial(_leave_out, untrained, left_out),
                with_experts=with_experts,
            )
            async for sample, experts in built:
                if sample is None:
                    if time.monotonic() - shown_at >= progress_every_s:
                        yield []
                        shown_at = time.monotonic()
                    continue
                for span in sample.spans:
                    if span.trained:
                        del untrained[span.call]
                note(sample)
                splits[sample.split.reason] += 1
                tokens += _size(sample) // TOKEN_BYTES
                yield [repeated | _sample_json(sample) | arrays(sample, experts, with_experts)]
                if query.brief and len(about["metadata"]) + _LEFT_OUT_BYTES * len(left_out) > REPEATED_BYTES:
                    repeated = {key: about[key] for key in about if key not in ("metadata", "left_out")}
            if outline.rollout in deleted:
                continue
            left_out = [*left_out, *(LeftOut(call, UNREADABLE) for call in untrained)]
            about["left_out"] = left_out
            omissions.update(call.reason for call in left_out)
            if end.get("rollout") == outline.rollout:
                end |= about
            if "rollouts" in end:
                end["rollouts"].append(about)
                if tokens >= CHOSEN_TOKENS:
                    return
        yield []


def _leave_out(untrained: dict[str, None], left_out: list[LeftOut], call: str) -> None:
    """Only its row shows that it is lacking, so the samples that were given before that do not name it."""
    if call in untrained:
        del untrained[call]
        left_out.append(LeftOut(call, UNRECORDED))


async def _rows_of_run(
    harvest: RowSource, steps: list[tuple[str, Step]], deleted: set[str]
) -> AsyncIterator[bytes | None]:
    """A rollout that has been deleted since it was listed goes in `deleted`, and its other rows are None."""
    done, end = 0, len(steps)
    while done < len(steps):
        try:
            async for row in harvest.rows(None, steps[done:end]):
                done += 1
                yield row
        except ApiError as error:
            if error.code != DELETED.code:
                raise
            if steps[done][0] == steps[end - 1][0]:
                deleted.add(steps[done][0])
                for _ in range(done, end):
                    yield None
                done = end
        # It does not say which was deleted, so the rest are read one by one.
        end = next((at for at in range(done, len(steps)) if steps[at][0] != steps[done][0]), len(steps))


class _Slices:
    """Giving way after every call would starve the reader on a busy worker, whose turns are long."""

    def __init__(self) -> None:
        self._until = time.monotonic() + SLICE_S

    async def give_way(self) -> None:
        if time.monotonic() >= self._until:
            await asyncio.sleep(0)
            self._until = time.monotonic() + SLICE_S


async def _build(
    included: list[Step],
    stored: AsyncIterator[bytes | None],
    restored_rolls: tuple[str, ...],
    slices: _Slices,
    reading: Callable[[], AbstractContextManager[None]],
    lacking: Callable[[str], None],
    *,
    with_experts: bool,
) -> AsyncIterator[tuple[Sample | None, Experts | None]]:
    """It gives no more samples after a row that cannot be read, but takes all of its rows from `stored`.

    It gives None for a sample as each row comes.
    `lacking` is told of each call whose reply lacks what had to be recorded.
    """
    builder = Builder(included)
    complete: list[Sample] | None = []
    experts: dict[str, Experts | None] = {}
    for step in included:
        row = await anext(stored)
        yield None, None
        if row is None:
            complete = None
        elif complete is not None:
            complete = None
            with reading():
                if with_experts:
                    experts[step.id] = rows.routed_experts_of(row, experts.get(step.parent.id or ""))
                delta = rows.delta_of(row)
                if delta.is_lacking:
                    lacking(step.id)
                ranges = weights.standing(delta.weights, step.weight_version, restored_rolls)
                complete = builder.add(step, delta._replace(weights=ranges))
        for sample in complete or ():
            yield sample, experts.get(sample.spans[-1].call)
        experts = {call: kept for call, kept in experts.items() if builder.awaits_child_of(call)}
        await slices.give_way()


def _size(sample: Sample) -> int:
    kept = sum(span.delta.kept.size for span in sample.spans if span.trained and span.delta.kept)
    return len(sample.token_ids) + sum(map(len, sample.media)) + kept


def _state(ended: Ended | None) -> str:
    return ended.ending if ended else "live"


def rollout_json(rollout: str, ended: Ended | None, forked_from: ForkedFrom | None) -> dict[str, Any]:
    metadata = ended.metadata if ended else b""
    origin = {"forked_from": forked_from} if forked_from else {}
    return {"rollout": rollout, "state": _state(ended), "metadata": Raw(metadata or b"{}")} | origin


def _sample_json(sample: Sample) -> dict[str, Any]:
    return {
        "calls": [span.call for span in sample.spans],
        "split": sample.split,
        "served_by": sample.served_by,
        "media": [*map(Raw, sample.media)],
        "spans": [_span_json(span) for span in sample.spans],
        "weight_versions": [
            {"version": version, "start": span.start + start, "end": span.start + end}
            | ({"since": since} if since else {})
            for span in sample.spans
            for version, start, end, since in span.delta.weights
        ],
    }


def _span_json(span: Span) -> dict[str, Any]:
    call, start, end, trained, proof, delta = span
    finish_reason, model, sampling, media, restarts, *_ = delta.origin
    return {
        "call": call,
        "start": start,
        "end": end,
        "trained": trained,
        "proof": proof,
        "weight_version": delta.weights[0][0] if delta.weights else None,
        "finish_reason": finish_reason,
        "model": model,
        "sampling": Raw(sampling),
        "media": bool(media),
        "restarts": restarts,
    }


def _arrays_json(sample: Sample, experts: Experts | None, with_experts: bool) -> dict[str, Any]:
    """Most tokens are not trained on, so the mask and the logprobs are written as runs of text."""
    mask, logprobs, at = list[bytes](), list[bytes](), 0
    for span in sample.spans:
        if span.trained and span.end > span.start:
            mask += b"0," * (span.start - at), b"1," * (span.end - span.start)
            values = rows.unpack_logprobs(span.delta.logprobs, span.delta.reply)
            logprobs += b"0.0," * (span.start - at), dumps(values)[1:-1], b","
            at = span.end
    length = len(sample.token_ids) // TOKEN_BYTES
    return {
        "token_ids": struct.unpack(f"<{length}I", sample.token_ids),
        "loss_mask": Raw(b"[%b]" % b"".join([*mask, b"0," * (length - at)])[:-1]),
        "logprobs": Raw(b"[%b]" % b"".join([*logprobs, b"0.0," * (length - at)])[:-1]),
        **{kind: _candidates_json(sample, listed, length) for kind, listed in _kept(sample).items()},
    } | ({"routed_experts": experts_json(experts)} if with_experts else {})


def _kept(sample: Sample) -> dict[str, Candidates]:
    """Each kind that any trained reply has, with a list for each trained token."""
    trained, found = [span.delta for span in sample.spans if span.trained], {}
    for at, kind in enumerate(KINDS):
        parts = [delta.kept.kinds[at] if delta.kept else None for delta in trained]
        if any(parts):
            empty = (Candidates(bytes(len(delta.reply))) for delta in trained)
            found[kind] = Candidates.joined([part or none for part, none in zip(parts, empty, strict=True)])
    return found


def _candidates_json(sample: Sample, listed: Candidates, length: int) -> dict[str, Any]:
    counts, given, at = array("I", bytes(TOKEN_BYTES * length)), listed.lengths, 0
    for span in sample.spans:
        if span.trained:
            counts[span.start : span.end] = given[at : (at := at + span.end - span.start)]
    return {
        "ids": array("I", listed.ids).tolist(),
        "logprobs": array("f", listed.logprobs).tolist() if listed.logprobs else None,
        "offsets": [*accumulate(counts, initial=0)],
    }


def _arrays_packed(sample: Sample, experts: Experts | None, with_experts: bool) -> dict[str, Any]:
    """The spans say where the logprobs go, and what the mask is."""
    trained = [span.delta for span in sample.spans if span.trained]
    layout = {"dtype": experts.dtype, "shape": experts.shape} if experts else None
    kept = _kept(sample)
    return {
        "tokens": len(sample.token_ids) // TOKEN_BYTES,
        "float_bytes": [4 if len(each.logprobs) == len(each.reply) else 8 for each in trained],
        "arrays": [
            *(each.logprobs for each in trained),
            sample.token_ids,
            experts.data if experts else b"",
            *(part for listed in kept.values() for part in listed),
        ],
        **{kind: {"has_logprobs": bool(listed.logprobs)} for kind, listed in kept.items()},
    } | ({"routed_experts": layout} if with_experts else {})
