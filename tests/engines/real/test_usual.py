"""One server of each kind, and a vLLM that gives masks. CI runs these."""

import asyncio
import math
import signal

import pytest

from rollbook.config import Engine, Sampling
from rollbook.core.engine_queues import EngineQueue
from rollbook.core.errors import ApiError
from rollbook.core.models import Overrides
from rollbook.core.worker.drawing import Drawing
from rollbook.core.worker.engines import Health
from rollbook.doctor.engine import tokens
from rollbook.engines.drawing import drawing_for
from rollbook.engines.servers.pool import reaching_by
from rollbook.engines.vetting import objection
from rollbook.wire import rows
from tests.engines.real import kept
from tests.engines.real.servers import HOME, MODEL
from tests.engines.real.support import (
    MARKS,
    STORY,
    TEMPTED,
    ask,
    called,
    real,
    shares_prefixes_only_within_a_salt,
    tool_grammar,
    unchanged_by_an_abort,
    unchanged_by_lost_workers,
)
from tests.engines.real_aborts import CALL, TOOLS, repeating
from tests.engines.support import ENGINES
from tests.support.cluster import running_cluster
from tests.support.http import fetch
from tests.trainers.jobs import EXAMPLES, PROGRAMS, Job
from tests.wire.samples import request, user

pytestmark = MARKS
_OPTIONS = {
    "vllm": ["--enable-scale-out", "--enable-prompt-tokens-details"],
    "sglang": ["--enable-cache-report"],
}
PROBE = [1, 4093, 198, 1780, 314, 216, 34, 8055, 216, 34, 47, 2]
"""Tokens whose logprobs tell one set of weights from another."""
ONE_CALL = TEMPTED | {"parallel_tool_calls": False}


@pytest.fixture(scope="module")
def vllm(tmp_path_factory):
    with real(
        tmp_path_factory.mktemp("vllm"), "vllm", *_OPTIONS["vllm"], VLLM_RELOAD_MODE="layerwise"
    ) as server:
        yield server


@pytest.fixture(scope="module")
def sglang(tmp_path_factory):
    with real(tmp_path_factory.mktemp("sglang"), "sglang", *_OPTIONS["sglang"]) as server:
        yield server


@pytest.fixture(params=[pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in ENGINES])
def server(request):
    return request.getfixturevalue(request.param)


async def test_the_doctor_passes_it_but_for_a_flag_that_vllm_lacks(server):
    assert await objection([server.url], Engine()) is None
    finding = await tokens(server.url, Engine(sampling=Sampling(max_tokens=8), admin_api_key="trainer"), None)
    if server.name == "vllm":
        assert finding.level == "fail" and "--enable-prompt-token-ids" in finding.advice
    else:
        assert finding.level == "ok", finding


@pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
async def test_an_aborted_tool_call_goes_on_as_if_it_were_left_alone(server, token_in):
    made = await unchanged_by_an_abort(server, repeating(CALL) | {"tools": TOOLS}, token_in=token_in)
    assert (called(made), made.restarts, tool_grammar(made)) == (["run"], 0, None)


@pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
@pytest.mark.parametrize("fields", [STORY, repeating(CALL) | {"tools": TOOLS}], ids=["story", "call"])
async def test_a_reply_that_workers_go_on_with_from_its_saves_is_the_same(server, fields, token_in):
    await unchanged_by_lost_workers(server, fields, token_in=token_in)


@pytest.mark.xdist_group("vllm")
async def test_a_seeded_reply_that_goes_on_from_its_saves_is_the_same(vllm):
    """SGLang has no kernel for seeds here."""
    await unchanged_by_lost_workers(vllm, STORY | {"seed": 7, "temperature": 1}, token_in=False)


async def test_a_later_turn_has_the_servers_own_tokens(server):
    text = "The file:\n     1\tdef f(x):\n     2\t    return 10"
    async with server.worker(token_in=True) as upstreams:
        first = request([user("Say yes.")], max_tokens=2)
        made = await upstreams.generate("r", first.for_engine, "a")
        second = request(
            [user("Say yes."), made.completion["choices"][0]["message"], user(text)], max_tokens=1
        )
        later = await upstreams.generate("r", second.for_engine, "b", first.row(b"{}", made, None)[0])
    theirs = fetch("POST", f"{server.root}/tokenize", {"prompt": text, "add_special_tokens": False}).ok()
    assert later.prompt.startswith(made.prompt + rows.ids_text(made.token_ids))
    assert rows.ids_text(theirs["tokens"]) in later.prompt


@pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
async def test_only_calls_with_one_salt_share_a_cached_prefix(server, token_in):
    assert await shares_prefixes_only_within_a_salt(server, token_in=token_in)


@pytest.mark.xdist_group("vllm")
async def test_vllms_grammar_lasts_through_an_abort_and_is_noted(vllm):
    with drawing_for(Drawing(salt="any")):
        made = await unchanged_by_an_abort(vllm, ONE_CALL)
    assert (called(made), made.restarts, tool_grammar(made)) == (["run"], 0, True)


@pytest.mark.xdist_group("vllm")
async def test_weights_that_have_diverged_give_no_sample(vllm):
    def multiply_weights(by):
        fetch("POST", f"{vllm.root}/collective_rpc", {"method": "diverge", "args": [by]}).ok()

    try:
        async with vllm.worker() as upstreams:
            with pytest.raises(ApiError) as caught:
                await vllm.aborted(upstreams, ONE_CALL, lambda: multiply_weights("nan"))
    finally:
        multiply_weights("1")
    assert caught.value.code == "numerical_failure"


@pytest.mark.xdist_group("sglang")
async def test_sglang_generates_nothing_for_a_client_that_left_in_a_pause(sglang):
    async with sglang.worker() as upstreams:
        [member] = upstreams.pool.members.values()
        before = sglang.generated()
        sglang.pause()
        call = asyncio.create_task(ask(upstreams, STORY | {"max_tokens": 500, "ignore_eos": True}))
        await asyncio.sleep(1)
        call.cancel()
        await asyncio.wait([call])
        await member.stopper._telling
        sglang.resume()
        await ask(upstreams, STORY | {"max_tokens": 10})
    assert sglang.generated() - before < 13


@pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
async def test_a_server_that_has_fewer_ranks_than_were_counted_answers_for_each(server, token_in):
    async with server.worker(token_in=token_in) as upstreams:
        assert await upstreams.pool.probes()[server.url].count_ranks() == 1
        upstreams.pool.obey([Health(server.url, "ok", ranks=4)])
        for rank in 3, 0:
            (visit := upstreams.pool.visit()).told(EngineQueue(server.url, rank))
            with reaching_by(math.inf, 0, visit):
                assert len((await ask(upstreams, STORY | {"max_tokens": 2})).token_ids) == 2


@pytest.mark.parametrize("token_in", [False, True], ids=["chat", "token-in"])
async def test_a_call_with_a_priority_ends_at_its_rollouts_length(server, token_in):
    async with server.worker(token_in=token_in) as upstreams:
        used = (await ask(upstreams, STORY | {"max_tokens": 1})).prompt.count(b",")
        with drawing_for(Drawing(overrides=Overrides(priority=2, max_length=used + 3))):
            made = await ask(upstreams, STORY)
        with drawing_for(Drawing(overrides=Overrides(max_length=used))), pytest.raises(ApiError) as refusal:
            await ask(upstreams, STORY)
    assert (len(made.token_ids), made.completion["choices"][0]["finish_reason"]) == (3, "length")
    assert f"maximum context length is {used} tokens" in refusal.value.reason


async def check_masks(server):
    for token_in, record in (False, kept.BOTH), (True, None):
        async with server.worker(token_in=token_in, record=record) as upstreams:
            kept.check(server, await kept.sampled(server, upstreams), record)


@pytest.mark.xdist_group("sglang")
async def test_sglangs_masks_are_what_each_token_was_drawn_from(sglang):
    await check_masks(sglang)


@pytest.mark.xdist_group("sglang")  # That runner has less to do.
async def test_vllms_masks_are_what_each_token_was_drawn_from(tmp_path):
    with real(tmp_path, "vllm", *kept.VLLMS_MASKS) as server:
        await check_masks(server)


@pytest.mark.xdist_group("vllm")
def test_the_grpo_example_trains_the_served_model_on_each_prompt_once_through_kills(vllm, tmp_path):
    """It changes the server's weights, so it comes last."""

    def served():
        body = {"prompt": PROBE, "max_tokens": 1, "prompt_logprobs": 0}
        listed = fetch("POST", f"{vllm.url}/completions", body).ok()["choices"][0]["prompt_logprobs"]
        return [row[str(token)]["logprob"] for row, token in zip(listed[1:], PROBE[1:], strict=True)]

    before = served()
    with running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=[vllm.url]) as cluster:
        job = Job(tmp_path, cluster, vllm.root, "trl", 4)
        example = EXAMPLES / "grpo.py", cluster.dir, MODEL, job.prompts, job.checkpoints
        try:
            for point in "with half a batch in step 1", "with the engines paused in step 1", "never":
                job.start(
                    HOME / "python/bin/python",
                    PROGRAMS / "watched_grpo.py",
                    *example,
                    DIE=point,
                    PROBE=str(PROBE),
                )
                job.wait(0 if point == "never" else -signal.SIGKILL)
        finally:
            job.kill()
    learned = [each for each in job.notes(0, "trained") if each["step"] == 1] + job.notes(2, "trained")
    assert sorted(each["key"] for each in learned) == [0, 1, 2, 3]
    assert [each["step"] for each in learned] == [1, 1, 2, 2]
    [trainers] = job.notes(2, "probed")
    assert served() == pytest.approx(trainers["logprobs"], abs=1e-3)
    assert before != pytest.approx(trainers["logprobs"], abs=1e-2)
