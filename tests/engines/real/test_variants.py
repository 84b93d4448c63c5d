"""Servers with other options, and aborts of many kinds of reply. Each test starts a server."""

import asyncio
import json

import pytest

from rollbook.config import Engine
from rollbook.doctor.engine import tokens
from rollbook.engines.vetting import objection
from tests.engines.real.servers import running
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
from tests.engines.real_aborts import CALL, STRICT, cases, repeating
from tests.engines.saves import Saves
from tests.support.http import fetch

pytestmark = MARKS
AS_ADVISED = "--enable-scale-out", "--enable-prompt-token-ids"
LONG_THOUGHT = (
    "<think>Let me look at all of the files in the folder first, and then I will know what to do.</think>"
)
KINDS = "limit", "stop", "split characters", "two calls", "thought and call", "prefill", "frequency"


@pytest.mark.parametrize("name, options", [("vllm", AS_ADVISED), ("sglang", ())], ids=["vllm", "sglang"])
async def test_each_kind_of_reply_goes_on_at_a_server_that_the_doctor_passes(tmp_path, name, options):
    with real(tmp_path, name, *options) as server:
        assert (await tokens(server.url, Engine(admin_api_key="trainer"), None)).level == "ok"
        for kind in KINDS:
            assert not (await unchanged_by_an_abort(server, cases(server.root)[kind][1])).restarts, kind


@pytest.mark.parametrize(
    "name, options",
    [
        ("vllm", (*AS_ADVISED, "--max-num-seqs=2")),
        ("sglang", ("--max-running-requests=2",)),
        ("sglang", ("--max-running-requests=2", "--incremental-streaming-output")),
    ],
    ids=["vllm", "sglang", "incremental"],
)
async def test_replies_of_each_kind_are_saved_and_so_are_those_of_a_full_server(tmp_path, name, options):
    with real(tmp_path, name, *options) as server:
        fetch("POST", f"{server.root}/update_weight_version", {"new_version": "7"}, server.admin).ok()
        for kind in *KINDS, "split stop":
            await unchanged_by_lost_workers(server, cases(server.root)[kind][1], token_in=False)
        long, all_saves = STORY | {"max_tokens": 120}, [Saves() for _ in range(5)]
        async with server.worker(save_every_s=1) as upstreams:
            whole = await ask(upstreams, long)
            replies = await asyncio.gather(*(each.during(ask(upstreams, long)) for each in all_saves))
    assert {(*made.token_ids, made.restarts, made.spans) for made in replies} == {
        (*whole.token_ids, 0, whole.spans)
    }
    assert min(len(each.chunks) for each in all_saves) > 1


async def test_vllm_saves_the_thought_before_a_grammar(tmp_path):
    with real(tmp_path, "vllm", *AS_ADVISED, "--reasoning-parser=olmo3") as server:
        call = repeating(LONG_THOUGHT + CALL) | {"tools": [STRICT]}
        for fields in call, cases(server.root)["waiting grammar"][1]:
            await unchanged_by_lost_workers(server, fields, token_in=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its text endpoint lists them by their text")
async def test_parts_of_characters_keep_all_their_top_logprobs_on_vllm(tmp_path):
    with real(tmp_path, "vllm", *AS_ADVISED) as server:
        fields = cases(server.root)["split characters"][1] | {"logprobs": True, "top_logprobs": 3}
        made = await unchanged_by_an_abort(server, fields)
    assert {len(each["top_logprobs"]) for each in made.completion["choices"][0]["logprobs"]["content"]} == {3}


async def test_vllms_default_penalty_lasts_through_an_abort(tmp_path):
    with real(tmp_path, "vllm", '--override-generation-config={"frequency_penalty": 1.5}') as server:
        for token_in in False, True:
            assert not (await unchanged_by_an_abort(server, STORY, token_in=token_in)).restarts


async def test_a_span_shows_the_sampling_that_vllm_takes_from_its_model(tmp_path):
    defaults = {"temperature": 0.6, "top_p": 0.95, "top_k": 20}
    with real(
        tmp_path, "vllm", *AS_ADVISED, f"--override-generation-config={json.dumps(defaults)}"
    ) as server:
        for token_in in False, True:
            async with server.worker(token_in=token_in) as upstreams:
                made = await ask(upstreams, STORY | {"temperature": None, "max_tokens": 2})
            assert defaults.items() <= json.loads(made.added).items()


async def test_vllms_cap_lasts_through_an_abort(tmp_path):
    with real(tmp_path, "vllm", '--override-generation-config={"max_new_tokens": 25}') as server:
        for token_in in False, True:
            assert len((await unchanged_by_an_abort(server, STORY, token_in=token_in)).token_ids) == 25


async def test_a_grammar_that_sglangs_environment_asks_for_lasts_and_is_noted(tmp_path):
    with real(tmp_path, "sglang", "--reasoning-parser=qwen3", SGLANG_TOOL_STRICT_LEVEL="1") as server:
        made = await unchanged_by_an_abort(server, TEMPTED)
    assert (called(made), tool_grammar(made)) == (["run"], True)


async def test_an_aborted_call_is_served_although_sglang_cannot_parse_it_on_request(tmp_path):
    with real(tmp_path, "sglang", "--tool-call-parser=glm47") as server:
        made = await unchanged_by_an_abort(server, TEMPTED)
    assert (made.restarts, tool_grammar(made)) == (1, True)


async def test_vllms_rust_front_end_is_fit_only_for_token_in_mode(tmp_path):
    with real(tmp_path, "vllm", "--enable-prompt-tokens-details", VLLM_USE_RUST_FRONTEND="1") as server:
        finding = await tokens(server.url, Engine(), None)
        assert await shares_prefixes_only_within_a_salt(server, token_in=True)
        await unchanged_by_an_abort(server, STORY, token_in=True)
        await unchanged_by_lost_workers(server, STORY, token_in=True)
    assert finding.level == "fail" and "VLLM_USE_RUST_FRONTEND" in finding.advice


async def test_sglangs_rust_server_is_refused(tmp_path):
    with running(tmp_path, "sglang", SGLANG_RUST_SERVER="1") as root:
        assert "SGLANG_RUST_SERVER" in await objection([f"{root}/v1"], Engine(), patience_s=60)
