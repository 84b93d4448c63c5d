"""What lets an agent's client leave a worker: the others' list, whether it is behind, and receipts."""

from aiohttp import web

from rollbook.config import Config
from rollbook.protocol.control import records
from rollbook.protocol.control.shards import Shards
from rollbook.protocol.waiting import now
from rollbook.protocol.workers import lateness
from rollbook.protocol.workers.worker import Worker
from rollbook.server.calls import receipts
from rollbook.server.calls.model_api import BASES, rollout_handler
from rollbook.server.calls.signpost import worker_urls


def add_routes(app: web.Application, worker: Worker, config: Config) -> None:
    """They must come before the agents' routes, which answer every other path of a rollout."""

    async def workers(http: web.Request, rollout: str, timeline: int | None) -> web.Response:
        run = worker.process.view.run
        urls = worker_urls(config, run)
        # A worker that is itself outside the roster may have an old one, or none.
        absent = [url for name, url in urls.items() if name not in run.roster] if worker.session else []
        return web.json_response({"workers": list(urls.values()), "absent": absent})

    async def take_receipts(http: web.Request, rollout: str, timeline: int | None) -> web.Response:
        """With none it asks nothing of the ledger, and serves as a probe."""
        if given := receipts.parse(http.headers.get(receipts.HEADER)):
            await records.give_receipts(Shards(await worker.enrolled()), rollout, given)
        return web.Response(status=204)

    async def say_if_behind(http: web.Request, response: web.StreamResponse) -> None:
        """On every answer but a call's, so that no client moves here."""
        is_behind = worker.lateness.is_behind(now()) or worker.shedding.under_way
        if is_behind or worker.process.view.run.keeps_out(worker.process.name):
            response.headers[lateness.HEADER] = "1"

    app.on_response_prepare.append(say_if_behind)
    for base in BASES:
        app.router.add_get(f"{base}/v1/workers", rollout_handler(workers, config.token))
        app.router.add_post(f"{base}/v1/receipts", rollout_handler(take_receipts, config.token))
