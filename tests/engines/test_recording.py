"""Sampling masks and top logprobs, from a stub of either engine to the trainer."""

import json
import subprocess
from contextlib import nullcontext

import numpy
import pytest
from aiohttp import web

from rollbook import Rollbook, config, stub
from rollbook.client.export import read
from rollbook.client.samples import Sample
from rollbook.core.worker.kept import Candidates, Kept
from rollbook.doctor.engine import tokens
from rollbook.engines.upstream import Rejected, Upstreams
from rollbook.stub import LogNormal, Model, outline
from rollbook.stub.answers import Engine
from rollbook.stub.model import CONTEXT_TOKENS
from rollbook.stub.server import make_app
from rollbook.wire import engine_kept
from rollbook.wire.engine_answer import with_prompt
from rollbook.wire.parsing.jsontext import dumps, loads
from tests.engines.saves import Saves
from tests.engines.support import ENGINES, lists_of, running_engine, running_scene, send_and_abort
from tests.support.threaded import serving
from tests.wire.samples import request, user

TOP = 3
BOTH = "sampling_mask", f"top_logprobs:{TOP}"
TOOLS = [{"type": "function", "function": {"name": "run"}}]
either_engine = pytest.mark.parametrize("name", ENGINES)


@pytest.fixture(scope="module", params=ENGINES)
def scene(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("recording")
    options = "--record", ",".join(BOTH), "--routed-experts", "--archive", str(directory / "archive")
    with running_scene(directory, request.param, *options, sampling_masks=True, routed_experts=True) as scene:
        scene.archive = directory / "archive"
        yield scene


def check(sample):
    """Each trained token has what the stub gives for it, and no other has anything."""
    masks, tops = sample.sampling_mask, sample.top_logprobs
    assert len(masks.offsets) == len(tops.offsets) == len(sample.token_ids) + 1 and sample.loss_mask.any()
    for at, token in enumerate(sample.token_ids.tolist()):
        mask, top = (slice(*each.offsets[at : at + 2]) for each in (masks, tops))
        expected = stub.top_logprobs(token, sample.logprobs[at], TOP) if sample.loss_mask[at] else {}
        assert [*zip(tops.ids[top], tops.logprobs[top], strict=True)] == [*expected.items()]
        assert masks.ids[mask].tolist() == stub.sampling_mask(token) * int(sample.loss_mask[at])


def test_they_last_through_an_abort_a_restore_a_fork_and_an_archive(scene, tmp_path):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent(tools=TOOLS)
    agent.turn()
    exchange = send_and_abort(agent, scene.upstream)
    scene.upstream.resume()
    agent.wait_for_fate(saved := agent.take(exchange.answer()), "delivered")
    agent.ack_all()
    with book.checkpoint(agent.rollout, wait_saved=True):
        pass
    agent.snapshot().turn()
    book.restore(agent.rollout)
    book.fork(agent.rollout, at=saved, into=[child := f"{agent.rollout}.a"])
    parent = agent.rollout
    for agent.rollout in parent, child:
        book.finish(agent.rollout, last_call=agent.snapshot().turn())
        [sample] = book.samples(agent.rollout, routed_experts=True)
        assert [span.restarts for span in sample.spans] == [0] * (3 if agent.rollout == parent else 1)
        assert len(sample.routed_experts) == len(sample.token_ids) - 1
        check(sample)
        lines = scene.cluster.get(f"/v1/rollouts/{agent.rollout}/samples").body.splitlines()
        check(Sample.from_json(json.loads(lines[0])))

    [sample] = (
        each for each in book.all_samples(checkpoint=parent, routed_experts=True) if each.rollout == parent
    )
    check(sample)
    for file in tmp_path / "a.parquet", tmp_path / "a.jsonl":
        options = "--archive", scene.archive, "--checkpoint", parent, "--routed-experts"
        subprocess.run(["rollbook", "export", file, *options], check=True, capture_output=True)
        [row] = (row for row in read(file).to_pylist() if row["rollout"] == parent)
        for kind in "sampling_mask", "top_logprobs":
            for part, values in row[kind].items():
                assert values == (
                    [] if (own := getattr(getattr(sample, kind), part)) is None else own.tolist()
                )
        assert (numpy.reshape(*row["routed_experts"].values()) == sample.routed_experts).all()


def test_a_call_of_token_ids_has_them_and_its_client_gets_only_what_it_asked_for(scene):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent()
    body = {"model": "stub", "prompt": [5, 6, 7], "max_tokens": 9, "logprobs": 0}
    reply = scene.cluster.post(f"/r/{agent.rollout}/v1/completions", **body).ok()
    [choice] = reply["choices"]
    assert (reply["object"], reply["model"], reply["usage"]["prompt_tokens"]) == (
        "text_completion",
        "stub",
        3,
    )
    assert choice["text"] and len(choice["logprobs"]["tokens"]) == reply["usage"]["completion_tokens"]
    assert "mask" not in json.dumps(reply) + json.dumps(agent.delivered().json)
    for sample in book.samples(agent.rollout, unproven="train"):
        check(sample)


def test_a_tokens_logprob_within_its_mask_is_what_it_was_drawn_with(scene):
    book, agent = Rollbook.from_dir(scene.cluster.dir), scene.agent()
    book.finish(agent.rollout, last_call=agent.turn())
    [sample] = book.samples(agent.rollout)
    mask, expected = sample.sampling_mask, sample.logprobs.copy()
    if scene.upstream.name == "sglang":
        trained = sample.loss_mask == 1
        expected[trained] = mask.logprobs[mask.offsets[:-1][trained]]  # The stub lists the drawn token first.
        assert (expected >= sample.logprobs - 1e-6).all() and (expected > sample.logprobs).any()
    assert (sample.logprobs_within_mask == expected).all()


def test_a_reply_that_lacks_them_is_masked_and_counted(tmp_path):
    with running_scene(tmp_path, "sglang", "--record", "sampling_mask", sampling_masks=True) as scene:
        book, agent, lone = Rollbook.from_dir(scene.cluster.dir), scene.agent(), scene.agent()
        own = {"return_sampling_mask": True}  # Then the worker asks for none.
        calls = [agent.turn(), agent.turn(**own), agent.turn()]
        book.finish(agent.rollout, last_call=calls[-1])
        book.finish(lone.rollout, last_call=lone.turn(**own))
        [sample] = book.all_samples()
        assert [span.trained for span in sample.spans] == [True, False, True] and not sample.top_logprobs
        assert ((numpy.diff(sample.sampling_mask.offsets) > 0) == sample.loss_mask).all()
        assert [(each.call, each.reason) for each in sample.left_out] == [(calls[1], "unrecorded")]
        for turns in book.tree(agent.rollout).calls, book.transcript(agent.rollout).turns:
            assert [(each.trained, each.left_out) for each in turns[:2]] == [
                (True, None),
                (False, "unrecorded"),
            ]
        assert "lacks a sampling mask" in book.explain(calls[1]).training
        assert [each.masked for each in book.rollouts(masked=True)] == [1, 1]
        end = json.loads(scene.cluster.get("/v1/samples").body.splitlines()[-1])
        assert end["left_out_counts"] == {"unrecorded": 2}


async def ask(upstreams, **fields):
    return await upstreams.generate("r", request([user("Hi")], **fields).for_engine, "c")


def masks_of(made):
    return [[*mask] for mask in lists_of(made.kept.sampling_mask)]


@either_engine
@pytest.mark.parametrize("record", [None, ()], ids=["default", "none"])
@pytest.mark.parametrize("gives", [True, False])
@pytest.mark.parametrize("top_k", [4, -1])
async def test_by_default_a_mask_is_recorded_just_where_an_engine_gives_one(name, record, gives, top_k):
    with running_engine(name, sampling_masks=gives) as engine:
        async with Upstreams([engine.url], config.Engine(record=record)) as upstreams:
            made = await ask(upstreams, top_k=top_k)
    if gives and top_k > 0 and record is None:
        assert masks_of(made) == [stub.sampling_mask(token, top_k) for token in made.token_ids]
    else:
        assert made.token_ids and not made.kept


async def test_an_outlined_call_has_the_same_tokens_with_masks_as_without():
    fields = {"stub": {"outline": outline.part("a", 200_000), "tokens": 50}}
    with running_engine("vllm", sampling_masks=True) as engine:
        async with Upstreams([engine.url]) as upstreams:
            plain, made = await ask(upstreams, **fields), await ask(upstreams, top_k=50, **fields)
    assert (made.prompt, made.token_ids) == (plain.prompt, plain.token_ids) and len(made.prompt) > 400_000
    assert masks_of(made) == [stub.sampling_mask(token, 50) for token in made.token_ids]


@either_engine
@pytest.mark.parametrize("record", [BOTH[:1], BOTH], ids=["masks", "both"])
async def test_they_last_through_saves_and_lost_workers(name, record):
    app = make_app(Model(latency_s=LogNormal(0, 0)), engine=Engine(name == "sglang", sampling_masks=True))
    saves, settings = Saves(), config.Engine(record=record, save_every_s=0.3)
    with serving(app) as root:
        for lost_after in 2, 1, 99:
            async with Upstreams([f"{root}/v1"], settings) as upstreams:
                saves = Saves(saves.chunks, lost_after=lost_after)
                if made := await saves.during(ask(upstreams, stub={"latency_s": 3, "tokens": 200})):
                    break
    assert lost_after > 2 and (made.restarts, made.kept.lacking) == (0, False)
    assert masks_of(made) == [*map(stub.sampling_mask, made.token_ids)]
    if record == BOTH:
        pairs = zip(made.token_ids, made.logprobs, strict=True)
        assert lists_of(made.kept.top_logprobs) == [stub.top_logprobs(*pair, TOP) for pair in pairs]


@either_engine
@pytest.mark.parametrize("record, gives", [(None, True), (BOTH, True), (BOTH, False)])
async def test_the_doctor_fails_just_a_server_that_lacks_what_must_be_recorded(name, record, gives):
    with running_engine(name, sampling_masks=gives) as engine:
        finding = await tokens(engine.url, config.Engine(record=record), None)
    assert finding.level == ("ok" if gives else "fail"), finding


def sglang_behind(middleware):
    app = make_app(Model(latency_s=LogNormal(0, 0)), engine=Engine(True, sampling_masks=True))
    app.middlewares.append(web.middleware(middleware))
    return serving(app)


async def test_sglang_1_0_2_is_asked_in_its_own_words():
    refused = []

    async def as_1_0_2(request, handler):
        if request.path != "/v1/chat/completions":
            return await handler(request)
        if "sampling_logprobs_mode" in await request.json():
            refused.append(request)
            return web.json_response({"message": "sampling_logprobs_mode was removed."}, status=400)
        body = (await handler(request)).body
        for old, new in [("mask_row", "row"), ("mask_flat", "idx_flat"), ("logprobs_flat", "val_flat")]:
            body = body.replace(f"token_sampling_{old}".encode(), f"sampling_mask_logprobs_{new}".encode())
        return web.Response(body=body)

    with sglang_behind(as_1_0_2) as root:
        async with Upstreams([f"{root}/v1"]) as upstreams:
            for made in [await ask(upstreams, top_k=8) for _ in range(2)]:
                assert masks_of(made) == [*map(stub.sampling_mask, made.token_ids)] and not made.restarts
    assert len(refused) == 1


@pytest.mark.parametrize("status, message", [(400, "return_sampling_mask requires less"), (404, "No route")])
async def test_a_call_is_served_though_its_mask_is_refused(status, message):
    async def refusing(request, handler):
        if request.path == "/generate":
            return web.json_response({"error": {"message": message}}, status=status)
        return await handler(request)

    with sglang_behind(refusing) as root:
        async with Upstreams([f"{root}/v1"]) as upstreams:
            made = await upstreams.complete(
                "r", dumps({"prompt": [1], "top_k": 5000, "logprobs": 0, "return_token_ids": True})
            )
    assert made.token_ids and not made.kept


async def test_an_agents_own_meta_info_covers_its_whole_reply_after_an_abort():
    lengths = []

    async def aborting_once(request, handler):
        response = await handler(request)
        if request.path != "/v1/chat/completions":
            return response
        [choice] = (answer := loads(response.body))["choices"]
        choice["meta_info"] = {"prompt_tokens": answer["usage"]["prompt_tokens"]}
        choice["finish_reason"] = choice["finish_reason"] if lengths else "abort"
        lengths.append(answer["usage"]["prompt_tokens"])
        return web.json_response(answer)

    with sglang_behind(aborting_once) as root:
        async with Upstreams([f"{root}/v1"]) as upstreams:
            made = await ask(upstreams, return_meta_info=True, return_sampling_mask=True)
    assert made.completion["choices"][0]["meta_info"] == {"prompt_tokens": lengths[0]} and made.restarts == 1


@pytest.mark.parametrize("masks", [[[1, 2]], [[1], [2]], [[1], []], [[1], [3, -1]], [[1], "3"], 7])
def test_a_mask_that_does_not_fit_its_tokens_counts_as_absent(masks):
    assert engine_kept.from_vllm([[2, 1], [3], [4]], [1, 3]) == Kept(Candidates.of([[2, 1], [3]]))
    assert engine_kept.from_vllm(masks, [1, 3]) is None
    _, cut = engine_kept.cut_from_vllms(dumps({"sampling_mask": masks}))
    assert engine_kept.from_vllm(cut, [1, 3]) is None


def test_masks_are_cut_from_an_answer_only_if_they_are_spelled_as_usual():
    answer, spaced = b'{"sampling_mask":[[21,1],[3]],"a":[]}', b'{"sampling_mask":[[21, 1]]}'
    assert engine_kept.cut_from_vllms(answer) == (
        b'{"sampling_mask":[],"a":[]}',
        Candidates.of([[21, 1], [3]]),
    )
    assert engine_kept.cut_from_vllms(spaced) == (spaced, None)


@pytest.mark.parametrize(("limit", "rendered"), [(9, [0]), (CONTEXT_TOKENS - 2, [5, 6, 7])])
async def test_a_prompt_is_not_sent_back_nor_rendered_unless_it_leaves_too_little_room(limit, rendered):
    asked = {}

    async def noting(request, handler):
        asked[request.path] = await request.read()
        return await handler(request)

    app = make_app(Model(latency_s=LogNormal(0, 0)), engine=Engine(sampling_masks=True))
    app.middlewares.append(web.middleware(noting))
    settings = dumps({"top_k": 5, "logprobs": 0, "return_token_ids": True, "max_tokens": limit})
    with serving(app) as root:
        async with Upstreams([f"{root}/v1"], config.Engine(save_every_s=0)) as upstreams:
            with nullcontext() if limit == 9 else pytest.raises(Rejected):
                made = await upstreams.complete("r", with_prompt(settings, b"5,6,7,"))
                assert made.prompt == b"5,6,7," and len(masks_of(made)) == len(made.token_ids)
    sent = loads(asked["/inference/v1/generate"])
    assert (sent["token_ids"], sent["return_token_ids"]) == ([5, 6, 7], False)
    assert loads(asked["/v1/completions/render"])["prompt"] == rendered


def test_a_reply_has_a_kind_only_if_each_of_its_pieces_does():
    one, two = Candidates.of([[1, 2]], [[-1, -2]]), Candidates.of([[3], [4]])
    joined = Kept.joined([Kept(one, one), Kept(two)])
    assert joined.top_logprobs is None and Kept.joined([Kept(one), None]) is None
    assert str(lists_of(joined.sampling_mask)) == "[{1: -1.0, 2: -2.0}, {3: nan}, {4: nan}]"
    assert joined.first(1) == Kept(one)


def test_top_logprobs_are_in_order_and_have_no_impossible_token():
    rows = [[(-3.0, 7), (-1.0, 8), (-2.0, 9)], [(0.0, 5), (-9999.0, 6)]]
    assert [[*row.items()] for row in lists_of(engine_kept.likeliest(rows, [7, 5], 2))] == [
        [(8, -1.0), (9, -2.0)],
        [(5, 0.0)],
    ]


@pytest.mark.parametrize("entry", ["sampling_masks", "top_logprobs", "top_logprobs:0", "top_logprobs:x"])
def test_record_takes_only_what_it_knows(entry):
    with pytest.raises(ValueError, match="top_logprobs:K"):
        config.Engine(record=(entry,))
