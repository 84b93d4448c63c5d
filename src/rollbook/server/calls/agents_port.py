"""For sandboxes outside the cluster: a worker's second port, with the agents' routes alone."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web

from rollbook.adapters.net.client_socket import listen
from rollbook.config import Config, tls
from rollbook.core import limits
from rollbook.server.calls.rollout_routes import BASES, rollout_handler
from rollbook.server.http import intake
from rollbook.server.http.connection import ROUTE
from rollbook.server.http.port import open_port

_SERVED = "/r/", "/t/", "/readyz"
"""A balancer needs the last."""


@asynccontextmanager
async def open_agents_port(
    whole: web.Application, config: Config, host: str, index: int
) -> AsyncIterator[None]:
    """It serves those routes of the worker's `whole` app, if the configuration has an `agents_port`."""
    if not (ports := config.agents_ports(host)):
        yield
        return

    async def no_workers(http: web.Request, rollout: str, timeline: int | None) -> web.Response:
        """Their addresses mean nothing outside."""
        return web.json_response({"workers": [], "absent": []})

    app = web.Application(client_max_size=limits.BODY_BYTES, handler_args=intake.HANDLER_ARGS)
    app[ROUTE] = lambda head: None if head.is_get else whole[ROUTE](head)
    app.on_response_prepare.extend(whole.on_response_prepare)
    for base in BASES:
        app.router.add_get(f"{base}/v1/workers", rollout_handler(no_workers, config.token))
    for resource in whole.router.resources():
        if resource.canonical.startswith(_SERVED):
            app.router.register_resource(resource)
    runner = web.AppRunner(app, handler_cancellation=True, access_log=None)
    await runner.setup()
    async with open_port(runner, listen(config.listen, ports[index]), tls.for_agents(config)):
        yield
