"""For sandboxes outside the cluster: a worker's second port, with the agents' routes alone."""

from aiohttp import web

from rollbook.core import limits
from rollbook.server.calls.rollout_routes import BASES, rollout_handler
from rollbook.server.http import intake
from rollbook.server.http.connection import ROUTE

_SERVED = "/r/", "/t/", "/readyz"
"""A balancer needs the last."""


async def agents_runner(whole: web.Application, token: str) -> web.AppRunner:
    """Serves those routes of the worker's `whole` app."""

    async def no_workers(http: web.Request, rollout: str, timeline: int | None) -> web.Response:
        """Their addresses mean nothing outside."""
        return web.json_response({"workers": [], "absent": []})

    app = web.Application(client_max_size=limits.BODY_BYTES, handler_args=intake.HANDLER_ARGS)
    app[ROUTE] = lambda head: None if head.is_get else whole[ROUTE](head)
    app.on_response_prepare.extend(whole.on_response_prepare)
    for base in BASES:
        app.router.add_get(f"{base}/v1/workers", rollout_handler(no_workers, token))
    for resource in whole.router.resources():
        if resource.canonical.startswith(_SERVED):
            app.router.register_resource(resource)
    runner = web.AppRunner(app, handler_cancellation=True, access_log=None)
    await runner.setup()
    return runner
