"""The routes that agents call."""

import re
from collections.abc import Awaitable, Callable
from hashlib import sha256
from typing import Protocol

from aiohttp import web
from aiohttp.typedefs import Handler

from rollbook.adapters.upstream import Rejected, Upstreams
from rollbook.core.errors import ApiError
from rollbook.core.request import CallRequest, checked_name
from rollbook.protocol.ports import Caller
from rollbook.server.auth import require_rollout_key
from rollbook.server.caller import ChatCaller
from rollbook.wire.chat import ChatRequest, error_body

_CLIENT_GONE = 499
_POSITIVE = re.compile(r"0*[1-9][0-9]{0,17}")


class Worker(Protocol):
    async def serve(self, request: CallRequest, caller: Caller) -> None:
        """Returns once `caller.write()` has succeeded. Cancelling it says that the client left."""


class _Finished(web.StreamResponse):
    """Tells aiohttp that this request needs no more bytes, and whether to wait for another."""

    def __init__(self, *, keep_alive: bool) -> None:
        super().__init__()
        self._reusable = keep_alive

    @property
    def keep_alive(self) -> bool:
        return self._reusable

    async def prepare(self, request: web.BaseRequest) -> None:
        pass

    async def write_eof(self, data: bytes = b"") -> None:
        pass


def add_routes(app: web.Application, worker: Worker, upstreams: Upstreams, token: str) -> None:
    """The app must run with `handler_cancellation=True`, or a client that leaves stops no generation."""

    async def chat_completions(http: web.Request, rollout: str, timeline: int | None) -> web.StreamResponse:
        chat = ChatRequest(await _read(http))
        key = http.headers.get("Idempotency-Key")
        request = CallRequest(
            rollout,
            chat.fingerprint,
            key=sha256(key.encode("utf-8", "surrogatepass")).digest()[:16] if key else None,
            retry=_retry_count(http.headers.get("x-stainless-retry-count", "")),
            timeline=timeline,
        )
        caller = ChatCaller(http, rollout, chat, upstreams)
        try:
            await worker.serve(request, caller)
        except ApiError as error:
            if error.status != _CLIENT_GONE and not caller.socket.written:
                raise
            return _Finished(keep_alive=False)
        return _Finished(keep_alive=http.keep_alive)

    async def models(http: web.Request, rollout: str, timeline: int | None) -> web.StreamResponse:
        return web.Response(body=await upstreams.models(rollout), content_type="application/json")

    async def unknown(http: web.Request, rollout: str, timeline: int | None) -> web.StreamResponse:
        raise ApiError(
            404,
            "unknown_url",
            "A rollout's base URL ends in /r/ROLLOUT/v1, and serves POST /chat/completions and GET /models.",
        )

    for base in ("/r/{rollout:[^/]+}", "/t/{timeline}/r/{rollout:[^/]+}"):
        app.router.add_post(f"{base}/v1/chat/completions", _handler(chat_completions, token))
        app.router.add_get(f"{base}/v1/models", _handler(models, token))
        app.router.add_route("*", base + "/{rest:.*}", _handler(unknown, token))


def _handler(
    answer: Callable[[web.Request, str, int | None], Awaitable[web.StreamResponse]], token: str
) -> Handler:
    async def handle(http: web.Request) -> web.StreamResponse:
        try:
            rollout = checked_name("rollout", http.match_info["rollout"])
            require_rollout_key(http, token, rollout)
            return await answer(http, rollout, _timeline(http))
        except Rejected as error:
            return web.Response(status=error.status, body=error.body, headers=error.headers)
        except ApiError as error:
            # Left alone, the SDKs would also retry a 409 or a 502, and spend all retries within 1.5 s.
            hint = {"Retry-After": "1"} if error.status == 503 else {"x-should-retry": "false"}
            return web.Response(
                status=error.status, body=error_body(error), content_type="application/json", headers=hint
            )

    return handle


def _timeline(http: web.Request) -> int | None:
    text = http.match_info.get("timeline")
    if text is None:
        return None
    if not _POSITIVE.fullmatch(text):
        raise ApiError(400, "invalid_timeline", "The timeline after /t/ must be a whole number from 1 up.")
    return int(text.lstrip("0"))


async def _read(http: web.Request) -> bytes:
    try:
        return await http.read()
    except web.HTTPRequestEntityTooLarge:
        message = f"The request's body is over the limit of {http.client_max_size} bytes."
        raise ApiError(413, "request_too_large", message) from None
    except web.RequestPayloadError:
        raise ApiError(400, "invalid_request", "The request's body does not match its encoding.") from None


def _retry_count(text: str) -> int:
    return int(text.lstrip("0")) if _POSITIVE.fullmatch(text) else 0
