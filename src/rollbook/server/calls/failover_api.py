"""What lets an agent's client leave a worker: the others' list, whether it is behind, and receipts.

Our clients make one or two of these requests for each call, so they are served without aiohttp if plain.
"""

import re
from collections.abc import Mapping
from dataclasses import replace
from functools import partial

from aiohttp import web

from rollbook.config import Config
from rollbook.core.cluster.run import Run
from rollbook.core.commands import Counted, CountTries, Declare
from rollbook.core.errors import ApiError
from rollbook.core.request import checked_name
from rollbook.protocol.control import records
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import now
from rollbook.protocol.workers import lateness
from rollbook.protocol.workers.worker import Worker
from rollbook.server.auth import Key, require_rollout_key
from rollbook.server.calls import receipts
from rollbook.server.calls.refusals import refusal_for
from rollbook.server.calls.refused_retries import REFUSED_RETRIES, RefusedRetries
from rollbook.server.calls.rollout_routes import BASES, rollout_handler
from rollbook.server.calls.signpost import worker_urls
from rollbook.server.http.connection import Handler, Route
from rollbook.server.http.plain import Head, PlainRequest, Refusal
from rollbook.wire.parsing.jsontext import dumps

_PLAIN_TARGET = re.compile(r"(?:/t/([1-9][0-9]{0,17}))?/r/(\w[\w.:-]*)/v1/(workers|receipts)", re.ASCII)
_TAKEN = Refusal(204, {}, b"")


def add_routes(app: web.Application, worker: Worker, config: Config) -> Route:
    """They must come before the agents' routes, which answer every other path of a rollout.

    Returns the route of the plain ones.
    """
    listed: tuple[Run, bool, Refusal] | None = None

    def workers() -> Refusal:
        nonlocal listed
        run, joined = worker.process.view.run, bool(worker.session)
        if not listed or listed[0] is not run or listed[1] != joined:
            urls = worker_urls(config, run)
            # A worker that is itself outside the roster may have an old one, or none.
            absent = [url for name, url in urls.items() if name not in run.roster] if joined else []
            body = dumps({"workers": list(urls.values()), "absent": absent})
            listed = run, joined, Refusal(200, {"Content-Type": "application/json; charset=utf-8"}, body)
        return listed[2]

    async def answer(
        headers: Mapping[str, str], rollout: str, timeline: int | None, key: Key | None, *, is_get: bool
    ) -> Refusal:
        """With no receipts it asks nothing of the ledger, and serves as a probe."""
        if is_get:
            return workers()
        if given := receipts.parse(headers.get(receipts.HEADER)):
            session = await worker.enrolled()
            sender = key.sender_in(session.view.run.cluster) if key else None
            await records.give_receipts(Shards(session), rollout, given, sender, timeline)
        if (header := headers.get(receipts.GIVEN_UP)) is not None:
            word = Declare(rollout, 0, given_up=receipts.parse_try(header))
            await records.tell(Shards(await worker.enrolled()), word)
        if (header := headers.get(receipts.AWAITED)) is not None:
            named, shards = receipts.parse_try(header), Shards(await worker.enrolled())
            found = await shards.ask_about(rollout, CountTries(rollout, named.key, named.retry))
            assert isinstance(found, Counted)
            return replace(_TAKEN, headers={receipts.OPEN: "1" if found.count else "0"})
        return _TAKEN

    def if_behind() -> dict[str, str]:
        """On every answer but a call's, so that no client moves here."""
        is_behind = worker.lateness.is_behind(now()) or worker.shedding.under_way
        return (
            {lateness.HEADER: "1"}
            if is_behind or worker.process.view.run.keeps_out(worker.process.name)
            else {}
        )

    async def routed(http: web.Request, rollout: str, timeline: int | None) -> web.Response:
        key = require_rollout_key(http.headers, config.token, rollout, http.raw_path)
        said = await answer(http.headers, rollout, timeline, key, is_get=http.method != "POST")
        return web.Response(status=said.status, headers=said.headers, body=said.body or None)

    async def say_if_behind(http: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(if_behind())

    async def plain(rollout: str, timeline: int | None, is_get: bool, http: PlainRequest) -> Refusal:
        try:
            key = require_rollout_key(
                http.headers, config.token, checked_name("rollout", rollout), http.raw_path
            )
            said = await answer(http.headers, rollout, timeline, key, is_get=is_get)
        except ApiError as error:
            said = refusal_for(http.headers, error)
        return replace(said, headers={**said.headers, **more}) if (more := if_behind()) else said

    def route(head: Head) -> Handler | None:
        found = _PLAIN_TARGET.fullmatch(head.target)
        return (
            partial(plain, found[2], int(found[1]) if found[1] else None, head.is_get)
            if found and head.is_get == (found[3] == "workers")
            else None
        )

    app[REFUSED_RETRIES] = RefusedRetries(worker)
    app.on_response_prepare.append(say_if_behind)
    for base in BASES:
        app.router.add_get(f"{base}/v1/workers", rollout_handler(routed, config.token))
        app.router.add_post(f"{base}/v1/receipts", rollout_handler(routed, config.token))
    return route
