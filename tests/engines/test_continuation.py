"""An aborted reply goes on, and wherever the abort falls it ends as if there had been none."""

import asyncio
import itertools
import json
import random
import struct
from base64 import b64encode
from collections import Counter

import pytest
from aiohttp import web

from rollbook.config import Sampling
from rollbook.engines.resume.reply_parsers import plain_text
from rollbook.engines.upstream import Rejected
from rollbook.stub import markup
from rollbook.wire.engine_answer import ASK_FOR, read_generation
from rollbook.wire.engine_extras import Span
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.support import ENGINES
from tests.engines.test_setbacks import asking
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
                return made, self.decode(made[:-1]), "stop", made[-1]
            if len(made) == body.get("max_tokens") or len(PROMPT) + start + len(made) == self.context:
                return made, text, "length", None

    async def complete(self, request):
        return self.answer(await request.json(), chat="chat" in request.path)

    def answer(self, body, *, chat):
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


@either_engine
@pytest.mark.parametrize(
    "route, text, fields",
    [
        *(
            (route, PROSE, fields)
            for route in ("chat", "ids")
            for fields in ({}, {"max_tokens": 9}, STOPS, KEPT)
        ),
        ("ids", PROSE, {"stop": ["Obs"], "min_tokens": 11}),
        ("chat", WORK, {"tools": TOOLS}),
        ("chat", WORK, {"tools": TOOLS, "max_tokens": 20}),
        ("chat", WORK, {"stop": ["un."]}),
    ],
)
async def test_an_abort_anywhere_changes_nothing_and_wastes_no_token(name, route, text, fields):
    engine = Reciter(name, text)
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        whole = await ask(upstreams, route, fields)
        places = range(len(whole.token_ids))
        for aborts in (*([at] for at in places), list(places)):
            engine.aborts, engine.generated = list(aborts), 0
            assert seen(await ask(upstreams, route, fields)) == seen(whole), aborts
            assert (engine.aborts, engine.generated) == ([], len(places))


@pytest.mark.parametrize("step", [1, 3])
@pytest.mark.parametrize(
    "route, text, fields",
    [
        *(
            (route, PROSE, fields)
            for route in ("chat", "ids")
            for fields in ({}, {"max_tokens": 9}, STOPS, KEPT, {"stop_token_ids": [20]})
        ),
        ("ids", PROSE, {"stop": ["Obs"], "min_tokens": 11}),
        ("chat", WORK, {"tools": TOOLS}),
    ],
)
async def test_an_ending_in_the_step_that_sglang_adds_to_an_abort_counts(step, route, text, fields):
    engine = Reciter("sglang", text)
    engine.step = step
    async with asking(engine.serve(), routed_experts=True) as upstreams:
        whole = await ask(upstreams, route, fields)
        places = range(len(whole.token_ids))
        for aborts in (*([at] for at in places), *(list(places[at::step]) for at in range(step))):
            engine.aborts = list(aborts)
            assert seen(await ask(upstreams, route, fields)) == seen(whole), aborts


@pytest.mark.parametrize("forces, parses, restarts", [(True, True, 0), (False, True, 1), (True, False, 1)])
async def test_sglang_is_asked_which_special_token_ends_a_reply(forces, parses, restarts):
    """With no answer, or no way to get its text, a reply that may have ended starts again."""
    engine = Reciter("sglang", "Plain text.", parses=parses)
    engine.special[14], engine.step, engine.forces = b"<tag>", 1, forces
    engine.aborts = [2] * forces + [len(engine.tokens) - 1]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "ids", {})
    assert (made.token_ids, made.restarts) == (engine.tokens, restarts)


async def text_after(engine, aborts, **fields):
    engine.aborts = aborts
    async with asking(engine.serve()) as upstreams:
        return (await ask(upstreams, "chat", fields)).completion["choices"][0]["message"]["content"]


async def test_a_last_token_that_has_the_stop_string_twice_is_cut_at_the_first():
    assert await text_after(Reciter("vllm", "Tests pass\n\n"), [2], stop=["\n"], tools=TOOLS) == "Tests pass"


async def test_a_torn_character_shows_no_special_token():
    engine = Reciter("vllm", "Go__ é on.")
    engine.special[12], engine.derenders = b"<tag>", False
    assert await text_after(engine, [3]) == "Go é on."


@pytest.mark.parametrize("failures", [1, 99])
async def test_a_torn_character_is_whole_although_the_server_fails_to_give_text(failures):
    engine = Reciter("vllm", "Go on: é.")
    engine.failing["/detokenize"], engine.derenders = failures, False
    assert await text_after(engine, [4]) == "Go on: é."


@pytest.mark.parametrize("written, restarts", [("<id>functions.sh:3", 0), ("", 1)])
async def test_an_id_that_names_its_function_is_kept(written, restarts):
    engine = Reciter("vllm", written + "<call>sh{}</call>")
    engine.aborts, engine.ids = [1], "functions.{}:3"
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    [served] = made.completion["choices"][0]["message"]["tool_calls"]
    assert (served["id"], made.restarts) == ("functions.sh:3", restarts)


async def test_a_model_that_would_think_before_a_forced_call_goes_on():
    engine = Reciter("vllm", "<call>sh{}</call>")
    engine.aborts, engine.forces = [1], False
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, made.restarts) == (engine.tokens, 0)


@pytest.mark.parametrize(
    "penalty, fields, restarts", [(1.05, {}, 1), (1, {}, 0), (1.05, {"repetition_penalty": 1}, 0)]
)
async def test_on_sglang_the_models_own_penalty_keeps_a_reply_from_going_on(penalty, fields, restarts):
    engine = Reciter("sglang", "Plain text.")
    engine.aborts, engine.penalty = [2], penalty
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    assert (made.token_ids, made.restarts) == (engine.tokens, restarts)


@either_engine
async def test_a_chat_reply_that_may_make_one_call_has_none_that_its_agent_lacks(name):
    engine = Reciter(name, "<call>sh{}</call><call>sh{}</call>")
    engine.aborts = [3]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS, "parallel_tool_calls": False})
    served = made.completion["choices"][0]["message"]["tool_calls"]
    assert len(served) == engine.decode(made.token_ids).count("<call>")


async def test_an_abort_behind_a_tool_call_goes_on_too():
    engine = Reciter("vllm", "<call>sh{}</call><call>sh{}</call>")
    engine.aborts, engine.release = [12], "vllm-0.32.0"
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.token_ids, engine.generated) == (engine.tokens, len(engine.tokens))
    assert len(made.completion["choices"][0]["message"]["tool_calls"]) == 2


async def test_time_spent_generating_pays_for_the_waits_between_updates(monkeypatch):
    engine, clock = Reciter("vllm", "Plain text, and some more of it."), itertools.count(step=10)
    engine.aborts = [1, 2, 3, 4, 5, 6]
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 0.002)
    monkeypatch.setattr("rollbook.engines.upstream.now", lambda: next(clock))
    async with asking(engine.serve(), update_patience_s=0.005) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens


@either_engine
async def test_each_piece_has_the_trainers_version_of_its_time(name):
    engine = Reciter(name, PROSE)
    engine.aborts = [2, 2, 9]
    async with asking(engine.serve()) as upstreams:
        versions = [None]
        upstreams._weight_version = lambda: versions[-1]
        upstreams.tally.count = lambda outcome: versions.append(str(engine.version))  # After each abort.
        made = await ask(upstreams, "chat", {})
    assert made.spans == (Span(None, 0, 2), Span("2", 2, 9), Span("3", 9, len(engine.tokens)))


@either_engine
async def test_a_piece_whose_abort_is_read_after_the_version_was_set_says_how_old_it_can_be(name):
    engine = Reciter(name, "Plain text, and some more of it.")
    engine.aborts = [2, 2, 9]
    async with asking(engine.serve()) as upstreams:
        upstreams._weight_version = lambda: str(engine.version)  # It changes before each abort is answered.
        made = await ask(upstreams, "chat", {})
    assert made.spans == (Span(None, 0, 2, "0"), Span(None, 2, 9, "2"), Span("3", 9, len(engine.tokens)))


async def test_a_reply_with_no_limit_still_ends_with_the_context():
    engine = Reciter("vllm", PROSE)
    engine.aborts, engine.context = [1], len(PROMPT) + 12
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {})
    assert made.token_ids == engine.tokens[:12] and engine.requests[-1]["max_tokens"] == 11


@pytest.mark.parametrize("name, seeds", [("vllm", 2), ("sglang", 1)])
async def test_a_seed_does_not_give_the_same_random_numbers_twice(name, seeds):
    engine = Reciter(name, "Plain text.")
    engine.aborts = [2]
    async with asking(engine.serve()) as upstreams:
        await ask(upstreams, "ids", {"seed": 7})
    assert len({request["seed"] for request in engine.requests}) == seeds


@pytest.mark.parametrize("by_position", [False, True])
@pytest.mark.parametrize("seed", [7, -7])
async def test_a_seed_is_kept_where_its_numbers_depend_on_the_position(seed, by_position):
    engine = Reciter("vllm", "Plain text.")
    engine.aborts, engine.seeds_by_position = [2], by_position
    async with asking(engine.serve()) as upstreams:
        await ask(upstreams, "chat", {"seed": seed})
    assert [request["seed"] == seed for request in engine.requests] == [True, by_position]


@pytest.mark.parametrize("route", ["chat", "ids"])
async def test_vllms_cap_counts_the_whole_reply(route):
    engine = Reciter("vllm", PROSE)
    engine.aborts, engine.cap = [4, 8], 9
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, route, {"max_tokens": 99})
    assert (made.token_ids, made.completion["choices"][0]["finish_reason"]) == (engine.tokens[:9], "length")


@pytest.mark.xfail(strict=True, reason="No route shows SGLANG_MAX_NEW_TOKENS_LIMIT")
async def test_sglangs_cap_counts_the_whole_reply():
    engine = Reciter("sglang", PROSE)
    engine.aborts, engine.cap = [4], 9
    async with asking(engine.serve()) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens[:9]


@pytest.mark.parametrize("name, nothing", [("vllm", None), ("sglang", "")])
@pytest.mark.parametrize("text", ["<think>Hm, so", "<call>sh{}</call>"])
async def test_a_reply_with_no_text_says_so_as_its_engine_does(name, nothing, text):
    engine = Reciter(name, text)
    engine.aborts = [5]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert (made.completion["choices"][0]["message"]["content"], made.restarts) == (nothing, 0)


async def test_a_call_that_sglang_would_drop_is_not_served_as_text():
    async def parse(request):
        return web.json_response({"normal_text": (await request.json())["text"].split("<")[0], "calls": []})

    engine = Reciter("sglang", "Run.<call>sh{")
    engine.aborts, engine.routes = [1], {"/parse_function_call": parse}
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"tools": TOOLS})
    assert made.completion["choices"][0]["message"]["content"] == "Run."


IMAGE = [{"role": "user", "content": [{"type": "image_url", "image_url": {"url": "data:,"}}]}]


@either_engine
@pytest.mark.parametrize(
    "fields, parses, outcome",
    [
        ({}, False, "continued"),
        ({"tools": TOOLS}, False, "no_parser"),
        ({"tools": TOOLS, "tool_choice": "required"}, True, "grammar"),
        ({"response_format": {"type": "json_object"}}, True, "grammar"),
        ({"bad_words": ["no"]}, True, "sampling"),
        ({"presence_penalty": 1.5, "repetition_penalty": 1.1}, True, "sampling"),
        ({"presence_penalty": 1.5}, True, "continued"),
        ({"presence_penalty": 0}, True, "continued"),
        ({"messages": IMAGE}, True, "media"),
    ],
)
async def test_what_cannot_go_on_starts_again_and_is_counted(name, fields, parses, outcome):
    engine, counted = Reciter(name, "Plain text."), Counter()
    engine.aborts, engine.parses = [3], parses
    async with asking(engine.serve()) as upstreams:
        upstreams.tally.count_abort = lambda why: counted.update([why])
        made = await ask(upstreams, "chat", fields)
    assert (made.token_ids, made.completion["choices"][0]["message"]["content"]) == (
        engine.tokens,
        "Plain text.",
    )
    assert (made.restarts, counted) == (outcome != "continued", {outcome: 1})
    assert engine.generated == len(engine.tokens) + 3 * made.restarts + (outcome == "media")  # One to see.


@pytest.mark.xfail(strict=True, reason="No engine can take such a reply up part way")
@pytest.mark.parametrize(
    "fields",
    [{"response_format": {"type": "json_object"}}, {"thinking_token_budget": 9}],
    ids=["grammar", "budget"],
)
async def test_no_aborted_reply_is_drawn_again(fields):
    engine = Reciter("vllm", "Plain text.")
    engine.aborts = [3]
    async with asking(engine.serve()) as upstreams:
        assert (await ask(upstreams, "chat", fields)).restarts == 0


async def test_a_pinned_limit_counts_the_whole_reply_to_token_ids():
    engine = Reciter("vllm", "Plain text.")
    engine.aborts = [1]
    async with asking(engine.serve(), sampling=Sampling(max_tokens=3)) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens[:3]


async def test_a_pinned_limit_is_lowered_to_what_the_context_has_room_for():
    engine = Reciter("vllm", PROSE)
    engine.strict, engine.context = True, len(PROMPT) + 5
    async with asking(engine.serve(), sampling=Sampling(max_tokens=9)) as upstreams:
        made = await ask(upstreams, "chat", {})
        assert (made.token_ids, loads(made.added)) == (engine.tokens[:5], {"max_tokens": 5})
        with pytest.raises(Rejected):
            await ask(upstreams, "chat", {"max_tokens": 8})


async def test_a_pinned_limit_behind_a_gateway_with_no_models_gets_the_engines_own_refusal():
    engine = Reciter("vllm", PROSE)
    engine.strict, engine.context, engine.lists_models = True, len(PROMPT) + 5, False
    async with asking(engine.serve(), sampling=Sampling(max_tokens=9)) as upstreams:
        with pytest.raises(Rejected) as refusal:
            await ask(upstreams, "chat", {})
    assert refusal.value.status == 400


def test_text_is_not_plain_if_the_server_may_yet_find_a_thought_in_it():
    aborted = answer_of({"role": "assistant", "content": "<think>Hm"})
    assert plain_text({}, read_generation(dumps(aborted))) == "<think>Hm"
    aborted["usage"]["completion_tokens_details"] = {"reasoning_tokens": 0}
    assert plain_text({}, read_generation(dumps(aborted))) is None


async def test_each_update_has_the_whole_patience_if_the_reply_has_grown(monkeypatch):
    engine, pauses = Reciter("vllm", "Plain text, and some more of it."), itertools.cycle([503, 503, None])
    engine.aborts = [1, 2, 3, 4, 5, 6]

    async def paused_at_times(request):
        return web.Response(status=503) if next(pauses) else await engine.complete(request)

    engine.routes["/v1/completions"] = paused_at_times
    monkeypatch.setattr("rollbook.engines.upstream._BACK_OFF_S", 1)
    monkeypatch.setattr("rollbook.engines.upstream._LONGEST_BACK_OFF_S", 0.01)
    monkeypatch.setattr("rollbook.engines.upstream.now", lambda: 0)  # Generating takes no time.
    async with asking(engine.serve(), update_patience_s=0.05) as upstreams:
        assert (await ask(upstreams, "ids", {})).token_ids == engine.tokens


async def test_plain_text_shows_no_special_token_that_vllms_parser_would():
    engine = Reciter("vllm", "Go on, __and on.")
    engine.special[18] = b"<tag>"

    async def derender(request):
        [choice] = (await request.json())["generate_response"]["choices"]
        message = {"content": engine.decode(choice["token_ids"], special=True)}
        return web.json_response({"choices": [{"message": message}]})

    engine.routes["/v1/chat/completions/derender"] = derender
    assert await text_after(engine, [2]) == await text_after(engine, [])


async def test_reasoning_is_left_out_here_since_vllm_would_leave_out_the_tokens_too():
    engine = Reciter("vllm", WORK)
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", {"include_reasoning": False})
    assert engine.requests[0]["include_reasoning"] and made.token_ids == engine.tokens
    assert made.completion["choices"][0]["message"].keys() == {"role", "content", "tool_calls"}


async def test_a_stop_string_that_min_tokens_let_pass_stays_in_the_thought():
    engine = Reciter("vllm", "<think>One; two</think><call>sh{}</call>; x")
    fields = {"tools": TOOLS, "stop": [";"], "min_tokens": 9}
    engine.aborts = [2]
    async with asking(engine.serve()) as upstreams:
        made = await ask(upstreams, "chat", fields)
    assert made.completion["choices"][0]["message"]["reasoning_content"] == "One; two"
