"""The stub model behind vLLM's HTTP interface."""

import asyncio
import mmap
import multiprocessing
import signal
import socket
import time
import uuid
from typing import Any

import msgspec
import uvloop
from aiohttp import web

from rollbook.stub import template
from rollbook.stub.model import Generation, Model, Request

MAX_BODY_BYTES = 64 << 20
_request_decoder = msgspec.json.Decoder(Request)


class Counters:
    """Counts in memory shared across a fork. Each process writes only its own row, so none needs a lock."""

    NAMES = ("requests", "in_flight", "completed", "cancelled", "failed")

    def __init__(self, processes: int = 1) -> None:
        self._cells = memoryview(mmap.mmap(-1, 8 * processes * len(self.NAMES))).cast("q")
        self.row = 0

    def add(self, name: str, amount: int = 1) -> None:
        self._cells[self.row * len(self.NAMES) + self.NAMES.index(name)] += amount

    def totals(self) -> dict[str, int]:
        return {name: sum(self._cells[at :: len(self.NAMES)]) for at, name in enumerate(self.NAMES)}


def make_app(model: Model, counters: Counters | None = None) -> web.Application:
    """Run it with `handler_cancellation=True`, or it will not notice a client leaving."""
    counts = counters or Counters()

    async def chat_completions(http: web.Request) -> web.Response:
        counts.add("requests")
        counts.add("in_flight")
        outcome = "failed"
        try:
            response = await _answer(model, http)
            if response.status == 200:
                outcome = "completed"
            return response
        except asyncio.CancelledError:
            outcome = "cancelled"
            raise
        finally:
            counts.add(outcome)
            counts.add("in_flight", -1)

    async def models(_: web.Request) -> web.Response:
        card = {"id": "stub", "object": "model", "created": 0, "owned_by": "rollbook"}
        return _json({"object": "list", "data": [card]})

    async def stats(_: web.Request) -> web.Response:
        return _json(counts.totals())

    async def health(_: web.Request) -> web.Response:
        return web.Response()

    app = web.Application(client_max_size=MAX_BODY_BYTES)
    app.router.add_post("/v1/chat/completions", chat_completions)
    app.router.add_get("/v1/models", models)
    app.router.add_get("/stats", stats)
    app.router.add_get("/health", health)
    return app


async def _answer(model: Model, http: web.Request) -> web.Response:
    try:
        request = _request_decoder.decode(await http.read())
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        return _error(400, str(error))
    if request.stream:
        return _error(400, "The stub does not stream. Call it through rollbook, which does.")
    if request.n not in (None, 1):
        return _error(400, "The stub generates one choice: `n` must be 1.")

    generation = model.generate(request)
    await asyncio.sleep(generation.latency_s)
    if request.stub and request.stub.status != 200:
        return _error(request.stub.status, f"The request asked the stub for status {request.stub.status}.")
    return _json(_completion(request, generation))


def _completion(request: Request, generation: Generation) -> dict[str, Any]:
    prompt = generation.rendered_prompt
    prompt_tokens, reply_tokens = len(prompt) // template.TOKEN_BYTES, len(generation.token_ids)
    choice = {
        "index": 0,
        "message": generation.message,
        "logprobs": {"content": _logprob_entries(generation)} if request.logprobs else None,
        "finish_reason": generation.finish_reason,
        "stop_reason": None,
        "token_ids": generation.token_ids if request.return_token_ids else None,
    }
    return {
        "id": f"chatcmpl-{uuid.uuid4().hex}",
        "object": "chat.completion",
        "created": int(time.time()),
        "model": request.model,
        "choices": [choice],
        "usage": {
            "prompt_tokens": prompt_tokens,
            "total_tokens": prompt_tokens + reply_tokens,
            "completion_tokens": reply_tokens,
        },
        "prompt_logprobs": None,
        "prompt_token_ids": msgspec.Raw(template.encode_as_json(prompt))
        if request.return_token_ids
        else None,
    }


def _logprob_entries(generation: Generation) -> list[dict[str, Any]]:
    return [
        {"token": piece.decode(), "logprob": logprob, "bytes": [*piece], "top_logprobs": ()}
        for piece, logprob in zip(
            template.pieces(generation.rendered_reply), generation.logprobs, strict=True
        )
    ]


def _json(body: Any, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _error(status: int, message: str) -> web.Response:
    kind = "BadRequestError" if status < 500 else "InternalServerError"
    return _json({"error": {"message": message, "type": kind, "param": None, "code": status}}, status)


def serve(model: Model, listen: str, port: int, processes: int) -> None:
    """Serve until SIGINT or SIGTERM. Raises `OSError` if the port is taken."""
    family = socket.AF_INET6 if ":" in listen else socket.AF_INET
    # Our processes share the port. Without this check, they would share it with another stub too.
    socket.create_server((listen, port), family=family).close()
    counters = Counters(processes)

    def run(row: int) -> None:
        counters.row = row
        listener = socket.create_server((listen, port), family=family, reuse_port=processes > 1)
        uvloop.run(_serve_until_stopped(make_app(model, counters), listener))

    fork = multiprocessing.get_context("fork")
    for row in range(1, processes):
        fork.Process(target=run, args=(row,), daemon=True).start()
    run(0)


async def _serve_until_stopped(app: web.Application, listener: socket.socket) -> None:
    loop, stop = asyncio.get_running_loop(), asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(number, stop.set)
    if parent := multiprocessing.parent_process():
        loop.add_reader(parent.sentinel, stop.set)  # Readable once the parent has died, even by SIGKILL.

    runner = web.AppRunner(app, handler_cancellation=True, access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    await web.SockSite(runner, listener, backlog=8192).start()
    await stop.wait()
    await runner.cleanup()
