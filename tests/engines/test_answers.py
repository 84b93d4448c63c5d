"""What is checked in an engine's answer, and what the worker does about the model servers."""

import base64
import io
import random

import numpy
import pytest
from aiohttp import web

from rollbook.config import Engine
from rollbook.core.errors import ApiError
from rollbook.engines.upstream import Rejected, Upstreams
from rollbook.stub import generate
from rollbook.wire import rows
from rollbook.wire.engine_answer import read_generation
from rollbook.wire.engine_extras import Span
from tests.engines.support import BODY, ENGINES, HELLO, read, running_engine, scripted
from tests.support.http import fetch
from tests.wire.samples import answer


def npy(array):
    numpy.save(buffer := io.BytesIO(), array)
    return base64.b64encode(buffer.getvalue()).decode()


@pytest.mark.parametrize("name", ENGINES)
async def test_both_engines_give_the_same_record_with_no_setting(name):
    with running_engine(name) as engine:
        async with Upstreams([engine.url]) as upstreams:
            made, wanted = await upstreams.generate("r", BODY), generate(HELLO)
    assert rows.prompt_ids(made.prompt) == wanted.prompt_token_ids
    assert (made.token_ids, made.logprobs, made.spans) == (wanted.token_ids, wanted.logprobs, ())


@pytest.mark.parametrize("name", ENGINES)
def test_the_stubs_text_completion_stops_at_16_tokens_like_an_engines(name):
    with running_engine(name) as engine:
        body = {"prompt": [5, 6], "logprobs": 0, "return_token_ids": True, "stub": {"tokens": 40}}
        made = read_generation(fetch("POST", f"{engine.url}/completions", body).body, chat=False)
    assert (made.prompt, len(made.token_ids), len(made.logprobs)) == (b"5,6,", 16, 16)


@pytest.mark.parametrize("key", ["prompt_tokens", "completion_tokens"])
def test_usage_must_agree_with_the_ids(key):
    completion = answer()
    completion["usage"][key] += 1
    with pytest.raises(ApiError, match=f"usage.{key}") as caught:
        rows.pack(b"{}", b"{}", read(completion), None)
    assert caught.value.status == 502


def test_the_trainers_version_fills_in_only_where_the_engine_has_none():
    spans = [{"version": "default", "start": 0, "end": 1}, {"version": "7", "start": 1, "end": 2}]
    assert read(answer(weight_versions=spans)).labelled("6").spans == (Span("6", 0, 1), Span("7", 1, 2))
    older_sglang = answer() | {"metadata": {"weight_version": "7"}}
    assert read(older_sglang).labelled("6").spans == (Span("7", 0, 2),)
    assert read(answer()).labelled(None).spans == ()


@pytest.mark.parametrize("dtype", ["uint8", "uint16", "int32"])
def test_vllms_experts_are_read_as_numpy_wrote_them(dtype):
    array = numpy.arange(4 * 3 * 2, dtype=dtype).reshape(4, 3, 2)
    assert read(answer(routed_experts=npy(array))).experts == (dtype, (4, 3, 2), array.tobytes())


@pytest.mark.parametrize(
    "completion, complaint",
    [
        (answer(), "--enable-return-routed-experts"),
        (answer(routed_experts=npy(numpy.zeros((3, 2, 2), "uint8"))), "for 3 tokens, not 4"),
        (answer(routed_experts=npy(numpy.zeros((4, 2, 2)))), "array of integers"),
        (answer(routed_experts="!"), "base64"),
        (answer() | {"sglext": {"routed_experts": base64.b64encode(bytes(20)).decode()}}, "4 equal rows"),
        (answer(weight_versions=[{"version": 1}]), "weight versions"),
    ],
)
def test_extras_that_do_not_fit_are_refused_by_name(completion, complaint):
    with pytest.raises(ApiError, match=complaint):
        read(completion, experts_from=0)


def test_a_child_stores_only_its_own_experts_and_keeps_those_that_sampled_its_parent():
    rng = numpy.random.default_rng(1)
    old, new = (rng.integers(0, 256, (2010, 8, 4), "uint8") for _ in range(2))
    tokens = random.Random(1).choices(range(50_000), k=2011)
    root = read(answer(None, tokens[:1990], tokens[1990:2000], routed_experts=npy(old[:1999])))
    basis, first = rows.pack(b"{}", b"{}", root, None)
    child = read(answer(None, tokens[:2005], tokens[2005:], routed_experts=npy(new)))
    _, second = rows.pack(b"{}", b"{}", child, basis)
    assert len(first) > 60_000 and len(second) < 600
    whole = rows.routed_experts_of(second, rows.routed_experts_of(first, None))
    assert whole == ("uint8", (2010, 8, 4), old[:1999].tobytes() + new[1999:].tobytes())
    assert rows.last_tokens([first, second]) == (rows.ids_text(tokens[:2005]), 2005, tokens[2005:])


@pytest.mark.parametrize("at_the_end, label", [("2", "2"), ("3", None)])
async def test_a_retried_generation_has_the_version_that_lasted_through_its_last_try(at_the_end, label):
    version = ["1"]

    def updating(then, response):
        def step():
            version[0] = then
            return response

        return step

    aborted = updating("2", web.json_response(answer(finish_reason="abort")))
    server, _ = scripted(aborted, updating(at_the_end, web.json_response(answer())))
    with server as url:
        async with Upstreams([f"{url}/v1"], Engine(), lambda: version[0]) as upstreams:
            assert (await upstreams.generate("r", BODY)).weight_version == label


@pytest.mark.parametrize("step", [answer(finish_reason="abort"), lambda: web.Response(status=503)])
async def test_an_update_that_never_ends_is_a_503(step):
    server, seen = scripted(step)
    with server as url:
        async with Upstreams([f"{url}/v1"], Engine(update_patience_s=0.5)) as upstreams:
            with pytest.raises(ApiError, match=r"aborted|answered 503") as caught:
                await upstreams.generate("r", BODY)
    assert caught.value.status == 503 and len(seen) == 3


async def test_the_api_key_goes_to_the_model_server_and_its_refusal_comes_back():
    server, seen = scripted(lambda: web.Response(status=401))
    with server as url:
        async with Upstreams([f"{url}/v1"], Engine(api_key="sk-1")) as upstreams:
            with pytest.raises(Rejected):
                await upstreams.generate("r", BODY)
    assert [headers["Authorization"] for headers in seen] == ["Bearer sk-1"]
