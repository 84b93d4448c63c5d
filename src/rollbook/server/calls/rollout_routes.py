"""What every route under a rollout's URL does alike: it checks the key, and words the errors."""

from collections.abc import Awaitable, Callable, Mapping

from aiohttp import web
from aiohttp.typedefs import Handler

from rollbook.core.errors import ApiError
from rollbook.core.request import checked_name
from rollbook.server.auth import Key, require_rollout_key
from rollbook.server.calls.headers import timeline_in
from rollbook.server.calls.refusals import refusal_for, refusal_in
from rollbook.wire.dialects.dialect import Dialect

BASES = "/r/{rollout:[^/]+}", "/t/{timeline}/r/{rollout:[^/]+}"
_Answer = Callable[[web.Request, str, int | None], Awaitable[web.StreamResponse]]


def rollout_handler(answer: _Answer, token: str, dialect: type[Dialect] | None = None) -> Handler:
    """`dialect` shapes the errors. For a route that has none, the client's headers say which it speaks."""

    async def handle(http: web.Request) -> web.StreamResponse:
        try:
            authorize(http.headers, http.raw_path, token, rollout := http.match_info["rollout"])
            return await answer(http, rollout, timeline_in(http.match_info.get("timeline")))
        except ApiError as error:
            refusal = refusal_in(dialect, error) if dialect else refusal_for(http.headers, error)
            return web.Response(status=refusal.status, headers=refusal.headers, body=refusal.body)

    return handle


def authorize(headers: Mapping[str, str], target: str, token: str, rollout: str) -> Key | None:
    return require_rollout_key(headers, token, checked_name("rollout", rollout), target)
