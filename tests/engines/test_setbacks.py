"""A generation that was cut short is never served, and none is thrown away in silence."""

import json
import math

import pytest
from aiohttp import web

from rollbook.core.errors import ApiError
from rollbook.wire import rows
from rollbook.wire.dialects.responses import Responses
from tests.engines.support import BODY, HELLO, asking, error, read, scripted
from tests.support.threaded import serving
from tests.wire.samples import answer, assistant, call, understood

END, CONTEXT, DEFAULT_LIMIT = 2, 12, 6


async def test_each_lost_generation_is_counted_and_logged(caplog):
    cut = [answer(finish_reason=reason, tokens=[4]) for reason in ("abort", "server_interrupted", "error")]
    server, _ = scripted(*cut, error(503, "Paused"), error(500, "sk-1 died\x1b"), answer(tokens=[9]))
    async with asking(server, api_key="sk-1") as upstreams:
        made = await upstreams.generate("r", BODY)
    assert (made.token_ids, made.restarts) == ([9], 4)
    assert upstreams.outcomes == {"aborted": 2, "failed": 2, "paused": 1, "reply": 1}
    assert "aborted the generation" in caplog.text and "Paused" in caplog.text


async def test_the_engines_reason_reaches_the_agent_and_the_log_as_plain_text(caplog):
    async with asking(scripted(error(500, "sk-1 died\x1b" + "!" * 9999))[0], api_key="sk-1") as upstreams:
        with pytest.raises(ApiError) as caught:
            await upstreams.generate("r", BODY)
    assert caught.value.status == 503 and len(caught.value.message) < 500
    assert r"[key] died\x1b" in caught.value.message and r"[key] died\x1b" in caplog.text


@pytest.mark.parametrize(
    "step, code",
    [
        (error(500, "Bad call", "malformed_tool_call", nested=False), "malformed_tool_call"),
        (error(500, "Half a call", "incomplete_tool_call"), "malformed_tool_call"),
        (lambda: web.Response(status=504, text="<h1>Gateway Time-out</h1>"), "generation_timed_out"),
        (error(503, "Request running timeout reached.", nested=False), "generation_timed_out"),
        (error(500, "Out of range float values are not JSON compliant: nan"), "numerical_failure"),
        (error(400, "Out of range float values are not JSON compliant: nan"), "numerical_failure"),
        (answer(logprobs=[-1, math.nan], finish_reason="abort"), "numerical_failure"),
        (answer(matched_stop="NaN happened"), "numerical_failure"),
        (answer(logprobs=[-1, math.nan]), "numerical_failure"),
        (answer(logprobs=[-1, -9999.0]), "numerical_failure"),
        (answer(logprobs=[-1, -9999.0], finish_reason="abort"), "numerical_failure"),
        (answer(logprobs=[-1, 24.25]), "bad_upstream_reply"),
        (answer(logprobs=[-math.inf, math.inf]), "bad_upstream_reply"),
        (answer(logprobs=[-1, None]), "bad_upstream_reply"),
        (answer(logprobs=[-1, False]), "bad_upstream_reply"),
        (answer(finish_reason="preempted"), "unknown_ending"),
        (answer(finish_reason=None), "unknown_ending"),
    ],
)
async def test_a_failure_that_depends_on_what_was_generated_ends_the_call(step, code):
    server, seen = scripted(step, answer())
    async with asking(server) as upstreams:
        with pytest.raises(ApiError) as caught:
            await upstreams.generate("r", BODY)
    assert (caught.value.status, caught.value.code, len(seen)) == (502, code, 1)
    assert upstreams.outcomes == {code: 1}


async def test_a_refusal_shows_no_key_and_keeps_its_other_words():
    async with asking(scripted(error(429, "Key to has no tokens"))[0], api_key="to") as upstreams:
        with pytest.raises(ApiError) as caught:
            await upstreams.generate("r", BODY)
    assert json.loads(caught.value.body)["error"]["message"] == "Key [key] has no tokens"


async def test_a_refusal_that_only_quotes_nan_is_the_agents():
    async with asking(scripted(error(400, "temperature must not be nan"))[0]) as upstreams:
        with pytest.raises(ApiError) as caught:
            await upstreams.generate("r", BODY)
    assert caught.value.status == 400


def test_logprobs_at_either_end_are_read_as_the_engine_meant_them():
    assert read(answer(logprobs=[-math.inf, 1e-7])).logprobs == [-math.inf, 1e-7]


def test_a_count_of_the_prompt_may_leave_out_the_opening_of_the_reply():
    def prompt_kept(counted):
        completion = answer(prompt=range(20))
        completion["usage"]["prompt_tokens"] = counted
        return rows.tokens_of(rows.pack(b"{}", b"{}", read(completion), None)[1], None).prompt_token_ids

    assert prompt_kept(17) == list(range(20))
    with pytest.raises(ApiError, match=r"usage\.prompt_tokens"):
        prompt_kept(10)


def test_a_request_that_only_warms_the_cache_is_refused():
    with pytest.raises(ApiError, match="prewarm"):
        understood(Responses, {"input": "Hi", "prompt_cache_options": {"prewarm": True}})


class Vllm:
    """Like releases up to 0.32, it ends every reply of its script with `tool_calls`."""

    def __init__(self, *script, version="0.32.0", named_in="fingerprint", forces=True):
        self.script, self.version, self.named_in, self.forces = list(script), version, named_in, forces
        self.questions = 0

    def serve(self):
        async def version(_):
            return web.json_response({"version": self.version}, status=200 if self.named_in else 404)

        async def models(_):
            return web.json_response({"data": [{"id": "m", "max_model_len": CONTEXT}]})

        app = web.Application()
        app.router.add_get("/version", version)
        app.router.add_get("/v1/models", models)
        app.router.add_post("/v1/chat/completions", self.complete)
        return serving(app)

    async def complete(self, request):
        body = await request.json()
        self.questions += body["messages"] != HELLO["messages"]
        if "min_tokens" in body:
            limit = body["max_tokens"] or DEFAULT_LIMIT
            return error(400, f"min_tokens must be less than or equal to max_tokens={limit}, got 9.")()
        if forced := body.get("allowed_token_ids"):
            if not self.forces:
                return error(400, "Not with speculative decoding.")()
            reply = answer(tokens=forced, finish_reason="stop" if forced == [END] else "length")
        else:
            reply = answer(assistant(None, call("a")), **{"stop_reason": None} | self.script.pop(0))
        name = f"vllm-{self.version}-tp2-0a1b2c3d" if self.named_in == "fingerprint" else None
        own = {} if self.named_in else {"kv_transfer_params": None}
        return web.json_response(reply | {"system_fingerprint": name} | own)


WHOLE = {"tokens": [7, 8, END]}


async def generated(engine, **fields):
    async with asking(engine.serve()) as upstreams:
        made = await upstreams.generate("r", json.dumps(json.loads(BODY) | fields).encode())
    return made.token_ids, made.completion["choices"][0]["finish_reason"], made.restarts


@pytest.mark.parametrize("named_in", ["fingerprint", "/version", None])
async def test_an_abort_behind_a_tool_call_is_started_again(named_in):
    engine = Vllm({"tokens": [7, 8]}, WHOLE, named_in=named_in)
    assert await generated(engine) == ([7, 8, END], "tool_calls", 1)


async def test_an_end_token_that_the_request_ignores_shows_nothing():
    engine = Vllm(WHOLE, {"tokens": [7] * DEFAULT_LIMIT})
    assert await generated(engine, ignore_eos=True) == ([7] * DEFAULT_LIMIT, "length", 1)


@pytest.mark.parametrize(
    "reply, fields, reason",
    [
        ({"tokens": [7, 8]}, {"max_tokens": 2}, "length"),
        ({"tokens": [7, END]}, {"max_tokens": 2}, "tool_calls"),
        ({"tokens": [7] * DEFAULT_LIMIT}, {}, "length"),
        ({"tokens": [7, 8], "prompt": range(CONTEXT - 2)}, {}, "length"),
        ({"tokens": [7, 8], "stop_reason": 8}, {}, "tool_calls"),
        ({"tokens": [7, 8], "stop_reason": "</tool_call>"}, {}, "tool_calls"),
        ({"tokens": [7, 7], "stop_reason": "repetition_detected"}, {}, "repetition"),
    ],
)
async def test_any_other_ending_behind_a_tool_call_is_kept_under_its_own_name(reply, fields, reason):
    assert await generated(Vllm(reply, WHOLE), **fields) == (reply["tokens"], reason, 0)


@pytest.mark.parametrize("version, questions", [("0.32.0", 1), ("0.33.0rc1", 0), ("1.0.0", 0)])
async def test_only_an_old_release_is_asked_for_its_end_token_and_only_once(version, questions):
    engine = Vllm(WHOLE, WHOLE, WHOLE, version=version)
    async with asking(engine.serve()) as upstreams:
        for _ in range(3):
            await upstreams.generate("r", BODY)
    assert engine.questions == questions


async def test_an_old_release_that_will_not_say_is_refused_by_name():
    with pytest.raises(ApiError, match=r"vLLM 0\.33") as caught:
        await generated(Vllm(WHOLE, forces=False))
    assert (caught.value.status, caught.value.code) == (502, "unknown_ending")


async def test_nan_that_ends_a_reply_after_a_tool_call_is_noticed():
    broken = answer(assistant(None, call("a")), finish_reason="tool_calls", matched_stop=None)
    async with asking(scripted(broken)[0]) as upstreams:
        await upstreams.generate("r", BODY)
    broken["choices"][0]["logprobs"]["content"][-1] |= {"token": "", "bytes": []}
    async with asking(scripted(broken)[0]) as upstreams:
        with pytest.raises(ApiError, match="NaN"):
            await upstreams.generate("r", BODY)
