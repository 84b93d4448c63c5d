"""The stub model behind the HTTP interface of vLLM or SGLang."""

import asyncio
import mmap
import multiprocessing
import os
import re
import signal
import socket
import struct
import time
from contextlib import nullcontext
from typing import Any

import msgspec
import uvloop
from aiohttp import web

from rollbook.stub import markup, split
from rollbook.stub.answers import Engine
from rollbook.stub.model import CONTEXT_TOKENS, Model, Request
from rollbook.stub.outline import Outline
from rollbook.stub.partial import Rest, Rests
from rollbook.stub.ranks import Rank, Ranks
from rollbook.stub.streams import Stream, as_sglangs, as_text_completion
from rollbook.stub.updates import Updates
from rollbook.system.memory import tune_memory

MAX_BODY_BYTES = 64 << 20
_LAST_DATA_MS = struct.Struct("52xI")  # tcpi_last_data_recv
_TICK_S = 0.01
_SETTINGS_BYTES = 2**14
_OUTLINED = re.compile(rb'"stub":\{[^{}]*?"outline":"')
_request_decoder = msgspec.json.Decoder(Request)


class Counters:
    """Counts in memory shared across a fork. Each process writes only its own row, so none needs a lock."""

    NAMES = ("requests", "in_flight", "generating", "completed", "cancelled", "failed")

    def __init__(self, processes: int = 1) -> None:
        self._cells = memoryview(mmap.mmap(-1, 8 * processes * len(self.NAMES))).cast("q")
        self.row = 0

    def add(self, name: str, amount: int = 1) -> None:
        self._cells[self.row * len(self.NAMES) + self.NAMES.index(name)] += amount

    def totals(self) -> dict[str, int]:
        return {name: sum(self._cells[at :: len(self.NAMES)]) for at, name in enumerate(self.NAMES)}


def make_app(
    model: Model,
    counters: Counters | None = None,
    engine: Engine | None = None,
    updates: Updates | None = None,
    rests: Rests | None = None,
    ranks: Ranks | None = None,
) -> web.Application:
    """Run it with `handler_cancellation=True`, or it will not notice a client leaving."""
    counts, engine, updates = counters or Counters(), engine or Engine(), updates or Updates()
    turn, rests = asyncio.Lock(), rests or Rests(engine.vocabulary)

    async def answer(http: web.Request) -> web.StreamResponse:
        if not ranks:
            return await _answer(model, engine, updates, rests, http, turn, counts, None)
        if not (rank := ranks.pick(http)):
            return _json(
                engine.error(400, f"data_parallel_rank is out of range [0, {len(ranks.each)})."), 400
            )
        return await _answer(model, engine, updates, rests, http, turn, counts, rank)

    async def complete(http: web.Request) -> web.StreamResponse:
        counts.add("requests")
        counts.add("in_flight")
        outcome = "failed"
        try:
            response = await answer(http)
            if response.status == 200:
                outcome = "completed"
            return response
        except ConnectionResetError:  # A stream's client has left.
            outcome = "cancelled"
            return web.Response()
        except asyncio.CancelledError:
            outcome = "cancelled"
            raise
        finally:
            counts.add(outcome)
            counts.add("in_flight", -1)

    async def models(_: web.Request) -> web.Response:
        listed_model = {"id": "stub", "object": "model", "created": 0, "owned_by": "rollbook"}
        return _json({"object": "list", "data": [listed_model | {"max_model_len": CONTEXT_TOKENS}]})

    async def stats(_: web.Request) -> web.Response:
        by_rank = {"ranks": [rank.counts for rank in ranks.each.values()]} if ranks else {}
        return _json(counts.totals() | by_rank)

    async def health(_: web.Request) -> web.Response:
        return web.Response()

    async def render(http: web.Request) -> web.StreamResponse:
        try:
            body = await _read(http)
            if pieces := split.rendered_outline(body):
                return await _send(http, pieces)
            request, prompt = msgspec.json.decode(body), None
            if not split.given_prompt(request):
                short = msgspec.structs.replace(_request_decoder.decode(body), max_completion_tokens=1)
                prompt = _sample(model, engine, rests, short).sampled.prompt_ids()
            return _json(split.rendered(request, prompt))
        except (ValueError, LookupError, TypeError, AttributeError) as error:
            raise web.HTTPBadRequest(text=f"The stub cannot read this request: {error!r}") from None

    app = web.Application(client_max_size=MAX_BODY_BYTES)
    app.router.add_post("/v1/chat/completions", complete)
    app.router.add_post("/v1/completions", complete)
    if engine.sglang:
        app.router.add_post("/generate", complete)
    elif engine.sampling_masks:
        app.router.add_post(split.GENERATE, complete)
        app.router.add_post("/v1/chat/completions/render", render)
    app.router.add_get("/v1/models", models)
    app.router.add_get("/stats", stats)
    app.router.add_get("/health", health)
    app.router.add_get("/health_generate", health)
    updates.add_routes(app, sglang=engine.sglang)
    count = len(ranks.each) if ranks else 1
    markup.add_routes(app, engine.vocabulary, sglang=engine.sglang, ranks=count, masks=engine.sampling_masks)
    if ranks and not engine.sglang:
        app.router.add_get("/metrics", ranks.metrics)
    return app


async def _answer(
    model: Model,
    engine: Engine,
    updates: Updates,
    rests: Rests,
    http: web.Request,
    turn: asyncio.Lock,
    counts: Counters,
    rank: Rank | None,
) -> web.StreamResponse:
    def error(status: int, message: str) -> web.Response:
        return _json(engine.error(status, message), status)

    received = time.monotonic() - _unread_s(http)
    body = await _read(http)
    async with turn:  # A crowd is read first, or its wait for this process would seem to be the sender's.
        await asyncio.sleep(0)
    try:
        if http.path == "/generate":
            body = as_text_completion(body, CONTEXT_TOKENS)
        elif http.path == split.GENERATE:
            body = split.as_completion(body)
        request = _request_decoder.decode(body)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as problem:
        return error(400, str(problem))
    if not request.output_mode and (http.path == "/v1/chat/completions") == bool(request.prompt):
        return error(
            400, "/v1/completions takes a `prompt` of token ids, and the chat route takes `messages`."
        )
    if request.stream and not request.prompt:
        return error(400, "The stub does not stream a chat. Call it through rollbook, which does.")
    if request.n not in (None, 1):
        return error(400, "The stub generates one choice: `n` must be 1.")
    if request.prompt:
        request.max_tokens = request.max_tokens or 16  # As in both engines.
        if len(request.prompt) + request.max_tokens > CONTEXT_TOKENS:
            return error(400, f"This model's maximum context length is {CONTEXT_TOKENS} tokens.")
    if not await updates.admit():
        return error(503, "Generation is paused.")

    version, (sampled, latency_s) = updates.version, _sample(model, engine, rests, request)
    # A worker's look at the queue or at a route, which takes an engine one step.
    if request.user in ("rollbook-saving", "rollbook-recording"):
        latency_s = 0
    name, prefill_s = request.rid if engine.sglang else request.request_id, 0.0
    if stream := Stream(engine, rests, request) if request.stream else None:
        await stream.response.prepare(http)
    async with rank.slot(updates.abortable(name)) if rank else nullcontext(True) as runs:
        if rank and runs:
            version = updates.version
            prefill_s = rank.prefill(request.cache_salt, sampled.prompt_ids(), sampled.token_ids)
        began = time.monotonic() + prefill_s
        counts.add("generating")
        following = (
            asyncio.create_task(stream.follow(sampled, began, latency_s, updates))
            if stream and runs
            else None
        )
        try:
            finished = runs and await updates.generate(prefill_s + latency_s, name)
        finally:
            counts.add("generating", -1)
            if following:
                following.cancel()
    if request.stub and request.stub.status != 200:
        return error(request.stub.status, f"The request asked the stub for status {request.stub.status}.")
    if not finished:
        runs &= time.monotonic() >= began
        tokens = len(sampled.token_ids)
        reached = int(tokens * (time.monotonic() - began) / latency_s) if latency_s else 0
        sampled = rests.cut(
            sampled, latency_s, min(max(1, reached, stream.sent if stream else 0), tokens - 1) * runs, "abort"
        )
    versions = version, updates.version if finished else version
    if stream:
        await stream.send(sampled, versions)
        return stream.response
    late_s = max(0.0, time.monotonic() - received - prefill_s - latency_s)
    answer = engine.answer(request, sampled, versions, late_s)
    if http.path == "/generate":
        answer["choices"][0]["weight_versions"] = answer["metadata"]["weight_versions"]
        return _json(as_sglangs(answer, sampled))
    if isinstance(sampled.prompt, Outline) and request.return_token_ids:
        return await _send_in_pieces(http, answer, sampled.prompt)
    return _json(answer)


async def _send_in_pieces(http: web.Request, answer: dict[str, Any], prompt: Outline) -> web.StreamResponse:
    """The prompt's ids go from the tape to the kernel. No JSON has a zero byte, so one marks their place."""
    before, after = msgspec.json.encode(answer, enc_hook=lambda _: msgspec.Raw(b"\0")).split(b"\0")
    return await _send(http, [before, *prompt.ids_as_json(), after])


async def _send(http: web.Request, pieces: list[bytes | memoryview]) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": "application/json"})
    response.content_length = sum(map(len, pieces))
    await response.prepare(http)
    if http.transport:
        http.transport.writelines(pieces)
    return response


async def _read(http: web.Request) -> bytes:
    """Messages that have an outline are dropped. No list of objects follows them but the tools, so no parser
    need look for their end."""
    chunks = []
    async for chunk in http.content.iter_any():  # `read` would keep them all through the generation.
        chunks.append(chunk)
        if http.content.total_bytes > MAX_BODY_BYTES:
            raise web.HTTPRequestEntityTooLarge(MAX_BODY_BYTES, http.content.total_bytes)
    body = b"".join(chunks) or await http.read()  # A middleware may have read it.
    if http.path == split.GENERATE:
        return body
    start = body.find(b',"messages":[{')
    tools = body.rfind(b'}],"tools":[', -_SETTINGS_BYTES)
    end = tools if tools > start else body.rfind(b"}]")
    if not 0 < start < end or not (_OUTLINED.search(body, 0, start) or _OUTLINED.search(body, end)):
        return body
    return body[:start] + b',"messages":[{"role":"user"' + body[end:]


def _sample(model: Model, engine: Engine, rests: Rests, request: Request) -> Rest:
    """It is done at once, while the prompt is in the CPU's cache."""
    if request.input_ids:
        request = msgspec.structs.replace(request, messages=[], prompt=request.input_ids)
    if request.prompt and (rest := rests.after(request.prompt, request.max_tokens)):
        return rest
    generation = model.generate(request)
    return Rest(engine.vocabulary.sample(request, generation), generation.latency_s)


def _unread_s(http: web.Request) -> float:
    """At least this long has the request lain in the kernel, because this process was busy."""
    if not (connection := http.get_extra_info("socket")):
        return 0.0
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size)
    return max(0.0, int(_LAST_DATA_MS.unpack(info)[0]) / 1000 - _TICK_S)


def _json(body: Any, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def serve(
    model: Model, engine: Engine, listen: str, port: int, processes: int, rests: Rests, ranks: Ranks | None
) -> None:
    """Serve until SIGINT or SIGTERM. Raises `OSError` if the port is taken."""
    family = socket.AF_INET6 if ":" in listen else socket.AF_INET
    # Our processes share the port. Without this check, they would share it with another stub too.
    socket.create_server((listen, port), family=family).close()
    counters, updates = Counters(processes), Updates()

    def run(row: int) -> None:
        if row:
            os.setsid()  # Linux shares a busy machine between sessions, so one would starve them all.
        counters.row = row
        listener = socket.create_server((listen, port), family=family, reuse_port=processes > 1)
        uvloop.run(_serve_until_stopped(make_app(model, counters, engine, updates, rests, ranks), listener))

    tune_memory()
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
    assert runner.server
    accepting = asyncio.create_task(_accept_all(listener, runner.server))
    await stop.wait()
    accepting.cancel()
    await runner.cleanup()


async def _accept_all(listener: socket.socket, server: web.Server) -> None:
    """uvloop's own servers accept one connection in each turn of the loop, so a busy one leaves a crowd of
    them waiting for seconds."""
    loop, starting = asyncio.get_running_loop(), set()
    listener.setblocking(False)
    listener.listen(8192)
    while True:
        try:
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                connection, _ = await loop.sock_accept(listener)
        except OSError:  # Out of descriptors, until a connection ends.
            await asyncio.sleep(0.1)
            continue
        starting.add(task := loop.create_task(loop.connect_accepted_socket(server, connection)))
        task.add_done_callback(starting.discard)
