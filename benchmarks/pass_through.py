"""The floor for a gateway on aiohttp: it asks for token ids and relays the answer, and parses nothing."""

import sys
from collections.abc import Awaitable, Callable

import aiohttp
import uvloop
from aiohttp import web


async def _open() -> None:
    pass


async def make_app(
    upstream: str, *, cuts_ids: bool = False, gate: Callable[[], Awaitable[None]] = _open
) -> web.Application:
    """Each request and each reply waits for `gate`."""
    unlimited = aiohttp.TCPConnector(limit=0)
    session = aiohttp.ClientSession(headers={"Content-Type": "application/json"}, connector=unlimited)

    async def relay(request: web.Request) -> web.Response:
        body = (await request.read())[:-1] + b',"return_token_ids":true,"logprobs":true}'
        await gate()
        async with session.post(f"{upstream}/chat/completions", data=body) as answer:
            text = await answer.read()
        if cuts_ids and (start := text.find(b'"prompt_token_ids":[')) >= 0:
            text = text[:start] + b'"prompt_token_ids":[' + text[text.index(b"]", start) :]
        if cuts_ids and (start := text.find(b'"logprobs":{"content":[')) >= 0:
            text = text[:start] + b'"logprobs":null' + text[text.index(b"}]}", start) + 3 :]
        await gate()
        return web.Response(body=text, status=answer.status)

    app = web.Application(client_max_size=64 << 20)
    app.router.add_post("/r/{rollout}/v1/chat/completions", relay)
    app.on_cleanup.append(lambda _: session.close())
    return app


if __name__ == "__main__":
    _, port, upstream = sys.argv
    web.run_app(
        make_app(upstream),
        host="127.0.0.1",
        port=int(port),
        access_log=None,
        backlog=2048,
        loop=uvloop.new_event_loop(),
    )
