"""A rolling checkpoint's own requests. It shares `commit` and `abort` with a pause."""

from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from rollbook.archive.setting import before_checkpoint
from rollbook.core.cluster.run import Checkpoint
from rollbook.core.commands import ROLL_OVER, HoldOutcome, Released, Uncut
from rollbook.core.request import checked_name
from rollbook.protocol.control.coordinator import NotReached
from rollbook.protocol.waiting import every
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request


async def begin(request: Request) -> Checkpoint:
    body = await request.body(forms.Open)
    roller = await request.roller(body.timeline)
    lookouts = request.worker.lookouts
    versions = dict(
        zip(lookouts, await every(each.weight_versions() for each in lookouts.values()), strict=True)
    )
    archived = await before_checkpoint(request.worker, request.checkpoint)
    return await roller.open(
        request.checkpoint,
        body.limit_s,
        body.request_id,
        versions,
        archived=archived,
        hold_limit_s=body.hold_limit_s,
    )


async def hold(request: Request) -> dict[str, Any]:
    body = await request.body(forms.Hold)
    roller = await request.roller(body.timeline)
    rollouts = [checked_name("rollout", name) for name in body.rollouts]
    how = body.on_doubt, body.wait_s, lambda: request.http.transport is None
    return _answer(await roller.hold(request.checkpoint, body.epoch, rollouts, *how, waits=body.wait))


async def release(request: Request) -> dict[str, Any]:
    body = await request.body(forms.Release)
    roller = await request.roller(body.timeline)
    rollouts = [
        Released(checked_name("rollout", each.rollout), each.token, each.ok, each.holder)
        for each in body.rollouts
    ]
    return _answer(await roller.release(request.checkpoint, body.epoch, rollouts))


def _answer(outcomes: list[HoldOutcome]) -> dict[str, Any]:
    shown = ("rollout", "state", "token", "life")
    return {"rollouts": [{name: getattr(each, name) for name in shown} for each in outcomes]}


async def uncut(request: Request) -> web.StreamResponse:
    epoch, roller = request.query(forms.UncutQuery).epoch, await request.roller()

    async def pages() -> AsyncIterator[list[Uncut]]:
        begun = False
        try:
            async for page in roller.uncut(await roller.find(request.checkpoint, epoch)):
                begun = True
                yield page
        except NotReached as missed:
            over = missed.checkpoint
            if over.state != "committed" or epoch not in (None, over.epoch):
                raise ROLL_OVER.error() if begun else missed from None

    return await request.stream(pages())
