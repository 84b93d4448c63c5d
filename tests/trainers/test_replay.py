"""Masks, top logprobs and routed experts, on their way to a trainer."""

from copy import deepcopy
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from rollbook.client import RollbookError
from rollbook.drill.masks import has_stubs_masks
from rollbook.stub import kept, routed_experts
from rollbook.stub.model import Model
from rollbook.stub.server import make_app
from rollbook.trainers import AgentFailed, Outcome, Runner, replay
from rollbook.trainers.sequences import nothing, sequences
from tests.support.cluster import running_cluster
from tests.support.threaded import serving
from tests.trainers.agents import Chatter, ask, run, start

TRUNCATED = {"top_p": 0.9, "top_k": 5}


@pytest.fixture(scope="module")
def recorded(tmp_path_factory):
    folder = tmp_path_factory.mktemp("replay")
    options = ["--stub-args=--engine sglang --tokens 8", "--routed-experts", "--record", "top_logprobs:4"]
    with (
        running_cluster(folder / "run", hosts=1, workers=1, options=options) as cluster,
        Runner(cluster.dir, Chatter(), folder) as runner,
    ):
        return run(runner, "a", sampling=TRUNCATED, on_policy=True)


def test_a_result_has_all_that_the_cluster_records(recorded):
    [sample] = recorded.samples
    tokens, mask = sample.token_ids.tolist(), sample.sampling_mask
    assert sample.routed_experts.tolist() == routed_experts(tokens)
    assert [mask.ids[start:end].tolist() for start, end in pairwise(mask.offsets)] == [
        kept.sampling_mask(token, 5) if trained else []
        for token, trained in zip(tokens, sample.loss_mask, strict=True)
    ]
    replay.check_experts(recorded)


def test_the_drill_tells_the_stubs_masks_from_others(recorded):
    [sample] = deepcopy(recorded.samples)
    assert has_stubs_masks(sample, 5) and not has_stubs_masks(sample, 4)
    sample.sampling_mask.ids[-1] += 1
    assert not has_stubs_masks(sample, 5) and not has_stubs_masks(replace(sample, sampling_mask=None), 5)


def test_a_loss_that_uses_masks_gets_the_logprobs_within_them(recorded):
    [plain], [masked] = sequences(recorded), sequences(recorded, masks=True)
    assert plain.sampling_mask is None and 0 in masked.mask
    rows = zip(masked.response_ids, masked.mask, replay.mask_rows(masked), strict=True)
    for at, (token, trained, drawn_from) in enumerate(rows):
        assert drawn_from == (kept.sampling_mask(token, 5) if trained else [token])
        assert (masked.logprobs[at] > plain.logprobs[at]) == bool(trained)
        assert (masked.logprobs[at] == pytest.approx(0, abs=1e-6)) == (len(drawn_from) == 1)
    assert replay.mask_rows(nothing(7)) == [[7]]


def test_heads_are_the_likeliest_tokens_and_too_few_are_refused(recorded):
    [sequence] = sequences(recorded)
    ids, logprobs = replay.heads(sequence, 3)
    for at, token in enumerate(sequence.response_ids):
        likeliest = kept.top_logprobs(token, sequence.logprobs[at], 3)
        expected = likeliest if sequence.mask[at] else dict.fromkeys(range(3), -np.log(3))
        assert dict(zip(ids[at].tolist(), logprobs[at], strict=True)) == pytest.approx(expected)
    replay.check_heads(recorded, 4)
    with pytest.raises(RollbookError, match="top_logprobs:5"):
        replay.check_heads(recorded, 5)


@pytest.mark.parametrize("sampling", [{"top_p": 0.9}, {"min_p": 0.1}, {"structured_outputs": {"regex": "a"}}])
def test_truncation_that_no_engine_gives_a_mask_for_is_refused_at_once(launch, sampling):
    runner = launch(Chatter())
    with pytest.raises(ValueError, match="only with a `top_k`"):
        start(runner, "a", sampling=sampling, on_policy=True)
    with pytest.raises(ValueError, match="only with a `top_k`"):
        runner.groups([], sampling=sampling)


def test_a_runners_max_length_bounds_a_sample(launch):
    async def agent(episode):
        return Outcome(1, (await ask(episode, [{"role": "user", "content": "Hi"}]))[0])

    [whole] = run(launch(agent), "a").samples
    [cut] = run(launch(agent, max_length=whole.spans[0].start + 1), "b", priority=3).samples
    assert len(cut.token_ids) == whole.spans[0].start + 1 < len(whole.token_ids)


def test_an_evaluation_or_a_trainer_that_accepts_the_bias_needs_no_mask(launch):
    assert run(launch(Chatter()), "a", sampling={"top_p": 0.9}).samples
    assert run(launch(Chatter(), without_masks=True), "b", sampling={"top_p": 0.9}, on_policy=True).samples


def test_a_reply_whose_engine_gave_no_mask_is_not_trained_on(launch, book):
    (engine,) = book().engines().upstreams
    runner = launch(Chatter(), tries=1)
    with serving(make_app(Model())) as plain:
        runner.set_engines([f"{plain}/v1"])
        try:
            with pytest.raises(AgentFailed, match="top_p and top_k and has no sampling mask"):
                run(runner, "a", sampling=TRUNCATED, on_policy=True)
        finally:
            runner.set_engines([engine])
