"""Whether a model server is really one of the engines' routers."""

import asyncio
import shlex
from contextlib import closing, suppress

from rollbook.config import Engine, model_servers, public_url
from rollbook.core.errors import ApiError
from rollbook.doctor.finding import Check, Finding
from rollbook.engines.servers.engine_http import Server, Unreached
from rollbook.engines.servers.questions import look_up
from rollbook.wire.engine_failures import Setback

PATIENCE_S = 5


async def in_front(url: str, settings: Engine) -> Finding | None:
    """`sglang-router` and `vllm-router` both list their servers. Any failure is left to the next check."""
    listing = None
    with (
        closing(Server(url, settings.api_key)) as server,
        suppress(ApiError, Setback, Unreached, TimeoutError),
    ):
        listing = await asyncio.wait_for(look_up(server, b"/workers", root=True), PATIENCE_S)
    match listing:
        case {"workers": list(workers)}:
            servers = [each for each in workers if isinstance(each, dict)]
        case _:
            return None
    found = (
        "It is a router. sglang-router drops the request for token ids, and vllm-router takes a weight "
        "update for a failure and stops calls for a minute."
    )
    urls = model_servers(str(each.get("url")) for each in servers if each.get("worker_type") == "regular")
    command = shlex.join(["rollbook", "engine", "set", *map(public_url, urls)])
    advice = f"Name its servers instead: `{command}`." if urls else "Start it with --disable-circuit-breaker."
    return Check("router", public_url(url)).warn(found, advice)
