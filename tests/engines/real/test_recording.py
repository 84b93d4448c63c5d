"""Sampling masks and top logprobs from real engines, in every way that a reply may be made."""

import pytest

from rollbook.config import Engine, Sampling
from rollbook.core.errors import ApiError
from rollbook.doctor.engine import tokens
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.real.kept import BOTH, SAMPLED, VLLMS_MASKS, check
from tests.engines.real.support import MARKS, STORY, ask, called, real
from tests.engines.real_aborts import CALL, TOOLS, repeating
from tests.engines.saves import Saves
from tests.engines.support import ENGINES, lists_of

pytestmark = MARKS
either_mode = pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
either_record = pytest.mark.parametrize("record", [None, BOTH], ids=["by default", "both"])


@pytest.fixture(scope="module")
def vllm(tmp_path_factory):
    with real(tmp_path_factory.mktemp("vllm"), "vllm", *VLLMS_MASKS) as server:
        yield server


@pytest.fixture(scope="module")
def sglang(tmp_path_factory):
    with real(tmp_path_factory.mktemp("sglang"), "sglang") as server:
        yield server


@pytest.fixture(params=[pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in ENGINES])
def server(request):
    return request.getfixturevalue(request.param)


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
