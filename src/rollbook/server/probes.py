"""A request that waits like a call and records nothing, so that `rollbook doctor` can test a proxy.

It takes an agent's path and key, to meet the same rules in the proxy. The doctor leaves in the middle of it,
and asks the workers directly whether they noticed.
"""

import asyncio

from aiohttp import web

from rollbook.adapters.net.client_socket import ClientSocket
from rollbook.core.errors import ApiError
from rollbook.core.request import checked_name
from rollbook.protocol.ports import Presence
from rollbook.server.auth import require_rollout_key
from rollbook.server.control_api.forms import error_json

LIMIT_S = 30.0
MOST_AT_ONCE = 64


def add_routes(app: web.Application, token: str) -> None:
    """They must come before the agents' routes, which answer every other path of a rollout."""
    clients: dict[str, ClientSocket | None] = {}

    async def wait(http: web.Request, rollout: str) -> None:
        if rollout in clients or len(clients) >= MOST_AT_ONCE:
            raise ApiError(429, "too_many_probes", "This rollout, or this worker, has too many probes open.")
        clients[rollout] = None
        try:
            async with asyncio.timeout(LIMIT_S):
                while await http.content.readany():
                    pass
                clients[rollout] = ClientSocket(http.transport)
                await asyncio.Future()
        except TimeoutError:
            pass
        finally:
            del clients[rollout]

    async def handle(http: web.Request) -> web.Response:
        try:
            rollout = checked_name("rollout", http.match_info["rollout"])
            require_rollout_key(http.headers, token, rollout)
            if http.method == "POST":
                await wait(http, rollout)
        except ApiError as error:
            return web.Response(status=error.status, body=error_json(error), content_type="application/json")
        client = clients.get(rollout)
        return web.json_response({"present": bool(client and client.presence() is Presence.THERE)})

    probe = app.router.add_resource("/r/{rollout}/v1/probe")
    for method in "POST", "GET":
        probe.add_route(method, handle)
