"""The requests by which a job claims the cluster, shows that it is at work, and gives it up."""

import asyncio
from typing import Any

from rollbook.core.cluster import claims
from rollbook.core.cluster.answers import Guard
from rollbook.core.cluster.run import Change, Run, obeying
from rollbook.protocol.control import notice
from rollbook.server.control_api import forms
from rollbook.server.control_api.request import Request


async def describe(request: Request) -> dict[str, Any]:
    run = (await request.view.read()).run
    asked, left_s = bool(run.holding and run.holding.asked), notice.left_s(request.worker.process, run)
    left_s = left_s and min(left_s, request.config.notice_s)  # This host's clock may be behind.
    return {"run": run.name, "timeline": run.timeline, "asked": asked, "notice_s": left_s}


async def claim(request: Request) -> dict[str, Any]:
    body, unanswered = await request.body(forms.Claim), 0
    job = claims.Applicant(body.run, body.holder, body.follows, body.take_over, body.saved)

    def decide(run: Run, _: object) -> Change | None:
        change = claims.claim(run, job, unanswered)
        # A late copy of any other claim is harmless, since it displaces no job that answers.
        return obeying(run, Guard("claim", job.holder, request.after), change) if job.take_over else change

    await request.worker.enrolled()
    run = (await request.view.update(decide, timeline=body.timeline)).run
    if run.holding and run.name != job.name:
        unanswered = run.holding.asked
        await asyncio.sleep(claims.ANSWER_S)
        await request.view.update(decide, timeline=body.timeline)
    return await describe(request)


async def give_up(request: Request) -> dict[str, Any]:
    body = await request.body(forms.Holder)
    await request.view.update(lambda run, _: claims.give_up(run, body.holder))
    return await describe(request)
