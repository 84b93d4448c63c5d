"""Sampling masks and top logprobs, against what the same engine says when it reads the reply as a prompt."""

import base64
import math
from unittest import mock

import numpy
import pytest

from rollbook.wire import engine_kept, rows
from tests.engines.real.support import STORY, ask
from tests.engines.support import lists_of
from tests.support.http import fetch

VLLMS_MASKS = [
    *("--enable-scale-out", "--enable-prompt-token-ids"),
    *("--return-sampling-mask", "--logprobs-mode=processed_logprobs"),
]
TOP_K, TOP = 6, 3
SAMPLED = STORY | {"temperature": 1, "top_k": TOP_K, "top_p": 1, "min_p": 0, "ignore_eos": True}
BOTH = "sampling_mask", f"top_logprobs:{TOP}"
CLOSE = 0.01
ROUNDING = 1e-6
"""SGLang applies even a `top_p` of 1, and so drops the tokens after its float32 sum has passed that."""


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


async def sampled(server, upstreams):
    """A reply. Since SGLang's rounding can shorten a mask, each must be exactly the one that it sent."""
    with mock.patch.object(engine_kept, "sglangs_mask", wraps=engine_kept.sglangs_mask) as reading:
        made = await ask(upstreams, SAMPLED | {"max_tokens": 8})
    if server.name == "sglang":
        sent, masks = reading.call_args.args[0], lists_of(made.kept.sampling_mask)
        lengths, ids = (
            numpy.frombuffer(base64.b64decode(sent[f"output_token_sampling_mask_{part}_b64"]), "<i4").tolist()
            for part in ("row_lengths", "flat")
        )
        assert ([*map(len, masks)], [id for mask in masks for id in mask]) == (lengths, ids)
    return made


def check(server, made, record):
    masks, tops = lists_of(made.kept.sampling_mask), record and lists_of(made.kept.top_logprobs)
    assert len(masks) == len(made.token_ids) > 0 and not made.kept.lacking
    assert bool(made.kept.top_logprobs) == bool(record)
    for at, (mask, theirs) in enumerate(zip(masks, likeliest(server, made), strict=True)):
        ranked = sorted(theirs.values(), reverse=True)
        found, cut = sorted((theirs[id] for id in mask), reverse=True), ranked[len(mask) : TOP_K]
        assert found == pytest.approx(ranked[: min(len(mask), TOP_K)], abs=CLOSE), (found, ranked)
        assert not cut or (server.name == "sglang" and numpy.exp(cut).sum() < ROUNDING), (found, ranked)
        mass = math.log(numpy.exp(ranked[:TOP_K]).sum())
        shift = mass if server.name == "vllm" else 0
        assert made.logprobs[at] == pytest.approx(theirs[made.token_ids[at]] - shift, abs=CLOSE)
        if server.name == "sglang":
            assert mask == pytest.approx({id: theirs[id] - mass for id in mask}, abs=CLOSE)
        if tops:
            assert tops[at] == pytest.approx({id: theirs[id] - shift for id in tops[at]}, abs=CLOSE)
            assert [*tops[at].values()] == pytest.approx([each - shift for each in ranked[:TOP]], abs=CLOSE)
