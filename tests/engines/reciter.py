"""An engine that recites a text, and aborts where it is told to."""

import asyncio
import json
import random
import struct
from base64 import b64encode
from collections import Counter

import pytest
from aiohttp import web

from rollbook.stub import markup
from rollbook.wire.engine_answer import ASK_FOR
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.support import ENGINES
from tests.support.threaded import serving
from tests.wire.samples import answer as answer_of
from tests.wire.samples import assistant, call

PROMPT, END, CONTEXT = [1, 2, 3], 0, 2000
PROSE = "Go é☃ on.\n\nObserve: x\nObs: y"
WORK = '<think>Hm ☃</think>Run.<call>sh{"a":"é"}</call>'
TOOLS = [{"type": "function", "function": {"name": "sh"}}]
either_engine = pytest.mark.parametrize("name", ENGINES)


class Reciter:
    """It always writes `text`, two bytes to a token. It finds stop strings in its own output only."""

    def __init__(self, name, text, *, parses=True):
        self.sglang, self.parses = name == "sglang", parses
        data = text.encode()
        self.pieces = {END: b""} | {10 + at: data[at : at + 2] for at in range(0, len(data), 2)}
        self.tokens = [*list(self.pieces)[1:], END]
        self.aborts, self.requests, self.generated = [], [], 0
        self.derenders, self.lists_models, self.strict = True, True, False
        self.ids, self.penalty = "call-0", None
        """The form of its calls' ids, and the model's own `repetition_penalty`, if SGLang is to take that."""
        self.defaults = {"presence_penalty": 0.0, "frequency_penalty": 0.0}
        """vLLM's, for a request that names none. Its Responses route shows them."""
        self.release = None
        """One up to 0.32 says `tool_calls` once a call has parsed, whatever ended the reply."""
        self.version, self.context = 0, CONTEXT
        self.cap, self.seeds_by_position = None, False
        self.step, self.special, self.forces = 0, {END: b"<end>"}, True
        """SGLang makes `step` more tokens for an aborted request. Text hides the `special` ones."""
        self.routes = {}
        """They take the place of the usual ones."""
        self.order, self.fault = [], None
        self.paths, self.failing, self.paused, self.silent_on = Counter(), Counter(), False, None

    def decode(self, tokens, *, special=False):
        pieces = self.pieces | {token: name * special for token, name in self.special.items()}
        return b"".join(pieces[token] for token in tokens).decode(errors="replace")

    async def detokenize(self, request):
        body = await request.json()
        text = self.decode(
            body["tokens"], special=not (self.sglang and body.get("skip_special_tokens", True))
        )
        return web.json_response({"text" if self.sglang else "prompt": text})

    def serve(self):
        async def models(_):
            return web.json_response(
                {"data": [{"id": "m", "owned_by": "vllm", "max_model_len": self.context}]}
            )

        async def is_paused(_):
            return web.json_response({"is_paused": self.paused})

        @web.middleware
        async def watch(request, handler):
            self.paths[request.path] += 1
            self.order.append(request.path)
            if self.fault and (instead := await self.fault(request)) is not None:
                return instead
            while request.path == self.silent_on:
                await asyncio.sleep(0.01)
            if request.path in self.routes:
                return await self.routes[request.path](request)
            if request.path == "/v1/responses" and not self.sglang:
                return web.json_response(self.defaults)
            if request.path.endswith("derender") and not self.derenders:
                return web.Response(status=404)
            if request.path == "/server_info" and self.penalty:
                return web.json_response({"sampling_defaults": "model"})
            if self.failing[request.path]:
                self.failing[request.path] -= 1
                return web.Response(status=500)
            return await (self.detokenize if request.path == "/detokenize" and self.parses else handler)(
                request
            )

        app = web.Application(middlewares=[watch])
        app.router.add_get("/is_paused", is_paused)
        if self.lists_models:
            app.router.add_get("/v1/models", models)
        app.router.add_post("/v1/completions", self.complete)
        app.router.add_post("/v1/chat/completions", self.complete)
        if self.parses:
            markup.add_routes(app, self, sglang=self.sglang)
        return serving(app)

    def sample(self, body, start):
        made, stops = [], body.get("stop", ())
        while True:
            if self.aborts[:1] == [start + len(made)]:
                del self.aborts[0]
                made += [*self.tokens, *self.tokens][start + len(made) :][: self.step]
                return made, self.decode(made), "abort", None
            made.append(self.tokens[start + len(made)])
            text = self.decode(made)
            for stop in stops if self.sglang or len(made) > body.get("min_tokens", 0) else ():
                if (at := text.find(stop, max(0, len(self.decode(made[:-1])) - len(stop)))) >= 0:
                    keep = body.get("no_stop_trim" if self.sglang else "include_stop_str_in_output", 0)
                    return made, text[: at + len(stop) * keep], "stop", stop
            if made[-1] == END:
                return made, text, "stop", END if self.sglang else None
            if made[-1] in body.get("stop_token_ids", ()):
                kept = not self.sglang and body.get("include_stop_str_in_output")
                return made, text if kept else self.decode(made[:-1]), "stop", made[-1]
            if len(made) == body.get("max_tokens") or len(PROMPT) + start + len(made) == self.context:
                return made, text, "length", None

    async def complete(self, request):
        return self.answer(await request.json(), chat="chat" in request.path)

    def answer(self, body, *, chat):
        if body.get("user") == "rollbook-saving":
            return web.json_response(answer_of(tokens=[10], finish_reason="length"))
        if self.cap:
            body["max_tokens"] = min(body.get("max_tokens") or CONTEXT, self.cap)
        if body.get("min_tokens", 0) > (most := body.get("max_tokens") or CONTEXT):
            message = f"min_tokens must be at most max_tokens={most}." if self.cap else "No."
            return web.json_response({"error": {"message": message}}, status=400)
        if self.strict and len(PROMPT) + body.get("max_tokens", 1) > self.context:
            return web.json_response({"error": {"message": "Too long."}}, status=400)
        if forced := body.get("allowed_token_ids"):
            reply = answer_of(tokens=forced, finish_reason="stop" if forced == [END] else "length")
            return web.json_response(reply)
        if isinstance(body.get("tool_choice"), dict):
            said = assistant(None, call(self.ids.format("greet"), "greet"))
            thinks = not self.forces and body.get("chat_template_kwargs", {}).get("enable_thinking", True)
            return web.json_response(answer_of(assistant("Hm") if thinks else said))
        if (bias := body.get("logit_bias")) and [*bias.values()] == [100]:
            [token] = map(int, bias) if self.forces else [self.tokens[0]]
            reply = answer_of(tokens=[token] * (1 if token == END else 2))
            return web.json_response(reply)
        if body.get("ignore_eos") and "seed" in body:
            start = len(body["prompt"]) * self.seeds_by_position
            drawn = range(start, start + body["max_tokens"])
            return web.json_response(answer_of(tokens=drawn, logprobs=[-9.0] * len(drawn)))
        if body.get("ignore_eos"):
            penalty, noise = body.get("repetition_penalty", self.penalty), random.Random(self.paths.total())
            values = [-1 * (penalty if at >= 2 else 1) + noise.uniform(-0.01, 0.01) for at in range(64)]
            return web.json_response(answer_of(tokens=[10, 12] * 32, logprobs=values))
        self.requests.append(body)
        prompt = body.get("prompt") or body.get("input_ids") or PROMPT
        made, text, reason, stop = self.sample(body, len(prompt) - len(PROMPT))
        self.generated += len(made)
        self.version += reason == "abort"
        choice = {"index": 0, "finish_reason": reason, "matched_stop" if self.sglang else "stop_reason": stop}
        values, names = (
            [-token / 64 for token in made],
            [self.special.get(token, b"t%d" % token).decode() for token in made],
        )
        if chat:
            raw = body.get("separate_reasoning") is False or not self.parses
            choice["message"] = {"role": "assistant", "content": text} if raw else markup.parse(text)
            for each in choice["message"].get("tool_calls", ()):
                each["id"] = self.ids.format(each["function"]["name"])
            if "tool_calls" in choice["message"] and (reason == "stop" or self.release):
                choice["finish_reason"] = "tool_calls"
            entries = [
                {"token": n, "logprob": v, "bytes": [*n.encode()]} for n, v in zip(names, values, strict=True)
            ]
            choice["logprobs"] = {"content": [entry | {"top_logprobs": []} for entry in entries]}
        else:
            offsets = [sum(map(len, names[:at])) for at in range(len(names))]
            choice |= {
                "text": text,
                "logprobs": {"tokens": names, "token_logprobs": values, "text_offset": offsets},
            }
        answer = {"choices": [choice | {"token_ids": made, "prompt_token_ids": prompt}]}
        if body.get("return_routed_experts") and (self.sglang or reason != "abort"):
            rows = [*prompt, *made][body["routed_experts_start_len"] : -1]
            answer["sglext"] = {"routed_experts": b64encode(struct.pack(f"<{len(rows)}i", *rows)).decode()}
        answer["system_fingerprint"] = self.release
        counts = {"prompt_tokens": len(prompt), "completion_tokens": len(made)}
        return web.json_response(answer | {"usage": counts | {"total_tokens": sum(counts.values())}})


@pytest.fixture(autouse=True)
def no_back_off(monkeypatch):
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 0)
    monkeypatch.setattr("rollbook.engines.servers.routes._WAITS_S", (0, 0, 0, 0))


async def ask(upstreams, route, fields):
    if route == "chat":
        body = {"model": "m", "messages": [{"role": "user", "content": "Hi"}]} | ASK_FOR | fields
        return await upstreams.generate("r", json.dumps(body).encode())
    return await upstreams.complete("r", dumps({"prompt": PROMPT, "max_tokens": 99, "logprobs": 0} | fields))


def seen(made):
    """All that a client or a trainer can tell."""
    completion = loads(dumps(made.completion))
    choice, message = completion["choices"][0], completion["choices"][0].pop("message", {})
    said = [message.get("content") or "", message.get("reasoning") or message.get("reasoning_content")]
    said += [call["function"] for call in message.get("tool_calls", ())]
    usage = {key: value for key, value in completion["usage"].items() if value}
    return made.prompt, made.token_ids, made.logprobs, made.experts, made.restarts, choice, said, usage


STOPS = {"stop": ["\nObs:", "never"]}
KEPT = {"stop": ["☃ o"], "no_stop_trim": True, "include_stop_str_in_output": True}
IMAGE = [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}]
