"""Sampling masks and top logprobs, against what the same engine says when it reads the reply as a prompt."""

import math

import numpy
import pytest

from rollbook.config import Engine, Sampling
from rollbook.core.errors import ApiError
from rollbook.doctor.engine import tokens
from rollbook.wire import rows
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.real.support import MARKS, STORY, ask, called, real
from tests.engines.real_aborts import CALL, TOOLS, repeating
from tests.engines.saves import Saves
from tests.engines.support import ENGINES, lists_of
from tests.support.http import fetch

pytestmark = MARKS
_OPTIONS = {
    "vllm": [
        *("--enable-scale-out", "--enable-prompt-token-ids"),
        *("--return-sampling-mask", "--logprobs-mode=processed_logprobs"),
    ],
    "sglang": [],
}
TOP_K, TOP = 6, 3
SAMPLED = STORY | {"temperature": 1, "top_k": TOP_K, "top_p": 1, "min_p": 0, "ignore_eos": True}
BOTH = "sampling_mask", f"top_logprobs:{TOP}"
CLOSE = 0.01
either_mode = pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
either_record = pytest.mark.parametrize("record", [None, BOTH], ids=["by default", "both"])


@pytest.fixture(scope="module")
def vllm(tmp_path_factory):
    with real(tmp_path_factory.mktemp("vllm"), "vllm", *_OPTIONS["vllm"]) as server:
        yield server


@pytest.fixture(scope="module")
def sglang(tmp_path_factory):
    with real(tmp_path_factory.mktemp("sglang"), "sglang", *_OPTIONS["sglang"]) as server:
        yield server


@pytest.fixture(params=[pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in ENGINES])
def server(request):
    return request.getfixturevalue(request.param)


def likeliest(server, made):
    """For each of the reply's tokens, the likeliest there, with their logprobs over the whole vocabulary."""
    ids, most = rows.prompt_ids(made.prompt) + made.token_ids, 2 * TOP_K
    if server.name == "vllm":
        body = {"prompt": ids, "max_tokens": 1, "top_k": 1, "prompt_logprobs": most}
        listed = fetch("POST", f"{server.url}/completions", body).ok()["choices"][0]["prompt_logprobs"]
        return [
            {int(id): each["logprob"] for id, each in row.items()} for row in listed[-len(made.token_ids) :]
        ]
    body = {"input_ids": ids, "sampling_params": {"max_new_tokens": 1}, "return_logprob": True}
    meta = fetch("POST", f"{server.root}/generate", body | {"logprob_start_len": 0, "top_logprobs_num": most})
    listed = meta.ok()["meta_info"]["input_top_logprobs"]
    return [{id: value for value, id, _ in row} for row in listed[-len(made.token_ids) :]]


def check(server, made, record):
    masks, tops = lists_of(made.kept.sampling_mask), record and lists_of(made.kept.top_logprobs)
    assert len(masks) == len(made.token_ids) > 0 and not made.kept.lacking
    assert bool(made.kept.top_logprobs) == bool(record)
    for at, (mask, theirs) in enumerate(zip(masks, likeliest(server, made), strict=True)):
        ranked = sorted(theirs.values(), reverse=True)
        assert sorted((theirs[id] for id in mask), reverse=True) == pytest.approx(ranked[:TOP_K], abs=CLOSE)
        mass = math.log(numpy.exp(ranked[:TOP_K]).sum())
        shift = mass if server.name == "vllm" else 0
        assert made.logprobs[at] == pytest.approx(theirs[made.token_ids[at]] - shift, abs=CLOSE)
        if server.name == "sglang":
            assert mask == pytest.approx({id: theirs[id] - mass for id in mask}, abs=CLOSE)
        if tops:
            assert tops[at] == pytest.approx({id: theirs[id] - shift for id in tops[at]}, abs=CLOSE)
            assert [*tops[at].values()] == pytest.approx([each - shift for each in ranked[:TOP]], abs=CLOSE)


@either_mode
@either_record
async def test_a_reply_has_the_engines_own_through_an_abort(server, record, token_in):
    async with server.worker(token_in=token_in, record=record) as upstreams:
        whole, aborted = await ask(upstreams, SAMPLED), await server.aborted(upstreams, SAMPLED)
    for made in whole, aborted:
        assert (len(made.token_ids), made.restarts) == (STORY["max_tokens"], 0)
        check(server, made, record)


@either_mode
@either_record
async def test_a_reply_has_the_engines_own_through_lost_workers(server, record, token_in):
    saves = Saves()
    for _ in range(STORY["max_tokens"]):
        async with server.worker(token_in=token_in, record=record, save_every_s=1) as upstreams:
            saves = Saves(saves.chunks, lost_after=1)
            if made := await saves.during(ask(upstreams, SAMPLED | {"max_tokens": 80})):
                break
    assert saves.chunks and not saves.drawing.inherits and (len(made.token_ids), made.restarts) == (80, 0)
    check(server, made, record)


def seen(made):
    completion = loads(dumps(made.completion))
    [choice] = completion["choices"]
    said = {key: value for key, value in choice["message"].items() if value and key != "tool_calls"}
    listed = [
        (entry["token"], entry["bytes"], [top["token"] for top in entry["top_logprobs"]])
        for entry in choice["logprobs"]["content"]
    ]
    ending = [choice.get(key) for key in ("finish_reason", "stop_reason", "matched_stop", "meta_info")]
    counts = [completion["usage"][key] for key in ("prompt_tokens", "completion_tokens")]
    return made.prompt, made.token_ids, said, called(made), listed, ending, counts, completion["object"]


@either_mode
@either_record
@pytest.mark.parametrize(
    "fields",
    [repeating(CALL) | {"tools": TOOLS}, STORY | {"stop": ["x"], "top_logprobs": 1, "max_tokens": 20}],
    ids=["call", "stop"],
)
async def test_the_agent_gets_the_reply_that_it_would_have_got(server, fields, record, token_in):
    fields = fields | {"temperature": 1, "top_k": 1}
    async with server.worker(token_in=token_in, record=()) as upstreams:
        plain = await ask(upstreams, fields)
    async with server.worker(token_in=token_in, record=record) as upstreams:
        made = await ask(upstreams, fields)
    assert seen(made) == seen(plain) and not plain.kept
    assert [[*mask] for mask in lists_of(made.kept.sampling_mask)] == [[token] for token in made.token_ids]


@either_mode
async def test_sampling_with_no_top_k_is_never_trained_on(server, token_in):
    async with server.worker(token_in=token_in, record=BOTH) as upstreams:
        fields = SAMPLED | {"top_k": -1, "top_p": 0.9, "max_tokens": 3}
        if server.name == "vllm":
            with pytest.raises(ApiError, match="needs a `top_k`") as refusal:
                await ask(upstreams, fields)
            assert refusal.value.status == 400
        else:
            kept = (await ask(upstreams, fields)).kept
            assert kept.lacking and not kept.sampling_mask and len(lists_of(kept.top_logprobs)) == 3


@pytest.mark.parametrize(
    "sampling", [{}, {"temperature": 1, "top_p": 0.95, "top_k": 50}], ids=["free", "pinned"]
)
async def test_the_doctor_passes_it(server, sampling):
    settings = Engine(sampling=Sampling(max_tokens=8, **sampling), admin_api_key="trainer", record=BOTH)
    finding = await tokens(server.url, settings, None)
    assert finding.level != "fail", finding


@pytest.mark.xdist_group("vllm")
async def test_by_default_a_vllm_that_gives_masks_serves_a_greedy_call_and_says_why_not_another(vllm):
    async with vllm.worker() as upstreams:
        assert len((await ask(upstreams, STORY | {"max_tokens": 2})).token_ids) == 2
        with pytest.raises(ApiError, match="needs a `top_k`"):
            await ask(upstreams, STORY | {"temperature": 1})


@pytest.mark.xdist_group("vllm")
@pytest.mark.parametrize("fields", [{"tools": TOOLS}, {"seed": 3}], ids=["tools", "seed"])
async def test_a_workers_own_questions_suit_a_vllm_that_gives_masks(vllm, fields):
    async with vllm.worker(save_every_s=1) as upstreams:
        saves = Saves()
        made = await saves.during(ask(upstreams, SAMPLED | fields | {"max_tokens": 150}))
    assert saves.chunks and len(lists_of(made.kept.sampling_mask)) == 150
