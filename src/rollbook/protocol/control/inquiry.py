"""Answers for someone who asks what happened to a call or a rollout. Each reads one rollout of one shard."""

import re
from bisect import bisect_left
from typing import Any

from msgspec import Raw

from rollbook.core import commands
from rollbook.core.call import DELIVERED
from rollbook.core.cluster.placement import rollout_digest, shard_with
from rollbook.core.cluster.run import Checkpoint, Run
from rollbook.core.commands import Seen
from rollbook.core.effort import is_unrecorded
from rollbook.core.errors import ApiError
from rollbook.core.worker import explanation
from rollbook.core.worker.particulars import particulars
from rollbook.core.worker.samples import UNRECORDED
from rollbook.protocol.control.shards import Shards

_ID_WITH_DIGEST = re.compile(r".+-[0-9a-f]+-[0-9a-f]+-([0-9a-f]{16})")


class Inquiry:
    def __init__(self, shards: Shards, run: Run, checkpoints: list[Checkpoint]) -> None:
        self._shards = shards
        self._roll = run.rolling and run.rolling.checkpoint.name
        self._past = _past(run, checkpoints)
        self._epochs = [checkpoint.epoch for checkpoint in self._past]

    async def tree(self, rollout: str) -> dict[str, Any]:
        calls: list[Seen] = []
        first = life = 0
        while True:
            query = commands.TraceRollout(rollout, first, life)
            page = await self._shards.ask_about(rollout, query)
            assert isinstance(page, commands.RolloutTrace)
            calls += page.life.calls
            if page.next is None:
                break
            first, life = page.next, page.life.number
        outline = await self._outline(rollout)
        steps = {step.id: step for step in outline.steps}
        return {
            "rollout": rollout,
            "state": page.life.ending or "live",
            "timeline": self._shards.timeline,
            "life": page.life.number,
            "forked_from": outline.forked_from,
            "metadata": Raw((outline.ended and outline.ended.metadata) or b"{}"),
            "calls": [self._line(call) | training(steps.get(call.id), call.effort) for call in calls],
            "cuts": self._cuts(calls),
        }

    async def _outline(self, rollout: str) -> commands.Outline:
        """What its samples are made from, so that the two cannot disagree."""
        page = await self._shards.ask_about(rollout, commands.ListOutlines(None, chosen=[rollout]))
        assert isinstance(page, commands.OutlinePage)
        return page.items[0]

    def _line(self, call: Seen) -> dict[str, Any]:
        at = bisect_left(self._epochs, call.stamp.epoch)
        first = self._past[at] if call.state is DELIVERED and at < len(self._past) else None
        held = first and call.stamp.held and call.stamp.epoch == first.epoch
        return {
            "id": call.id,
            "parent": call.parent,
            "worker": call.worker,
            "epoch": call.stamp.epoch,
            "fate": call.state.fate,
            "cause": call.cause if call.state.fate in ("abandoned", "in_doubt") else None,
            "replays": sum(sighting.event is None for sighting in call.trail),
            "held_by": self._roll if call.withheld else None,
            "first_checkpoint": first and first.name,
            "kind": first and ("held" if held else "delivered"),
            **particulars(call),
        }

    def _cuts(self, calls: list[Seen]) -> list[dict[str, Any]]:
        """Each checkpoint cuts after the last call that arrived before its close."""
        cuts: list[dict[str, Any]] = []
        end = len(self._past)
        for call in reversed(calls):
            if (start := bisect_left(self._epochs, call.arrived_in or call.stamp.epoch)) < end:
                names = {"first": self._past[start].name, "last": self._past[end - 1].name}
                cuts.append({"after": call.id, **names, "checkpoints": end - start})
                end = start
        return cuts[::-1]

    async def explain(self, id: str, rollout: str | None, checkpoint: Checkpoint | None) -> dict[str, Any]:
        """With no `checkpoint`, the verdict is on the present timeline's latest."""
        checkpoint = checkpoint or next(reversed(self._past), None)
        scope = checkpoint.scope if checkpoint and checkpoint.state == "committed" else None
        digest = rollout_digest(rollout) if rollout else _digest_in(id)
        query = commands.TraceCall(scope, id, rollout, digest)
        shard = shard_with(digest, len(self._shards.numbers))
        trace = await self._shards.ask(shard, query, self._shards.timeline)
        assert isinstance(trace, commands.CallTrace)
        call = trace.call
        line, summary = self._line(call), explanation.summary(call)
        if gone := _gone(trace, self._shards.timeline):
            line |= {"fate": gone[0], "first_checkpoint": None, "kind": None}
            summary = gone[1]
        steps = () if gone else (await self._outline(trace.rollout)).steps
        step = next((step for step in steps if step.id == call.id), None)
        line |= training(step, call.effort)
        return line | {
            "rollout": trace.rollout,
            "summary": summary,
            "training": explanation.training(step, line["left_out"]),
            "lineage": explanation.lineage(call.parent),
            "sightings": explanation.sightings(call),
            "checkpoint": checkpoint and explanation.verdict(call, trace.scoped, checkpoint),
        }

    async def excerpt(self, rollout: str, call: str) -> bytes:
        """What a failed call has kept of its request, in whichever timeline."""
        trace = await self._shards.ask_about(rollout, commands.TraceCall(None, call, rollout, b""))
        assert isinstance(trace, commands.CallTrace)
        return trace.call.failure.request if trace.call.failure else b""

    async def row(self, rollout: str, call: str, checkpoint: Checkpoint | None) -> bytes | None:
        """From the present timeline, or else from the checkpoint that the verdict is on."""
        checkpoint = checkpoint or next(reversed(self._past), None)
        found = await self._row_in(None, rollout, call)
        if not found and checkpoint and checkpoint.state == "committed" and not checkpoint.rest:
            return await self._row_in(checkpoint.scope, rollout, call)
        return found

    async def _row_in(self, scope: commands.Scope | None, rollout: str, call: str) -> bytes | None:
        try:
            page = await self._shards.ask_about(rollout, commands.ReadCalls(scope, [(rollout, call)]))
        except ApiError as error:
            if error.code not in (commands.OUTLIVED_LISTING.code, commands.DELETED.code):
                raise
            return None
        assert isinstance(page, commands.CallPage)
        return page.items[0].data if page.items else None


def training(step: commands.Step | None, effort: bytes) -> dict[str, Any]:
    """Whether the present timeline's samples train on a call. One that it lacks has no step."""
    if not step:
        return {"trained": False, "proof": None, "left_out": None}
    proof = None if step.left_out and step.proof == "socket" else step.proof
    left_out = step.left_out or (UNRECORDED if is_unrecorded(effort) else None)
    return {"trained": not left_out, "proof": proof, "left_out": left_out}


def _digest_in(call: str) -> bytes:
    if match := _ID_WITH_DIGEST.fullmatch(call):
        return bytes.fromhex(match[1])
    message = f"{call} is not a whole call id. If release 0.1.0 made it, name its rollout too."
    raise ApiError(404, "unknown_call", message)


def _gone(trace: commands.CallTrace, timeline: int) -> tuple[str, str] | None:
    """The fate and summary of a call that the present timeline lacks."""
    if trace.present.deleted_in:
        return "deleted", "The trainer has deleted its rollout. Earlier checkpoints may still hold it."
    if trace.present.calls:
        return None
    if trace.timeline < 0:
        return "archived", "It is in a checkpoint that was loaded from an archive, and not in this timeline."
    if trace.timeline == timeline:
        return "discarded", f"It was last in life {trace.life} of its rollout, and a rewind has discarded it."
    return "discarded", f"It was last in timeline {trace.timeline}, and a restore has discarded it."


def _past(run: Run, checkpoints: list[Checkpoint]) -> list[Checkpoint]:
    """The committed checkpoints that lead to the present, oldest first."""
    last_epochs, timeline = {run.timeline: run.epoch}, run.timeline
    for origin in reversed(run.origins):
        if origin.timeline == timeline:
            timeline = origin.base.timeline
            last_epochs[timeline] = origin.base.epoch
    return [
        c for c in checkpoints if c.state == "committed" and c.epoch <= last_epochs.get(c.scope.timeline, 0)
    ]
