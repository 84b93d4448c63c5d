"""slime is not on PyPI, so this has stand-ins for what the adapter uses."""

import asyncio
import enum
import importlib
import json
import pkgutil
import sys
from copy import copy
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from rollbook import RequestRejected
from rollbook.client.samples import Candidates
from rollbook.stub.kept import sampling_mask
from rollbook.trainers import AgentFailed, InSandbox, Outcome
from rollbook.trainers.sampling import UNCHANGED
from rollbook.trainers.sandboxes import Processes
from rollbook.trainers.sequences import Sequence
from tests.support.waiting import PATIENCE_S
from tests.trainers.agents import Chatter, ask, get_stuck, known, run


class Sample(SimpleNamespace):
    Status = enum.Enum("Status", "COMPLETED TRUNCATED ABORTED")

    def get_reward_value(self, args):
        return self.reward[args.reward_key] if args.reward_key else self.reward


async def agent(episode):
    if episode.task["prompt"] == "endless":
        await asyncio.Event().wait()
    messages = [{"role": "user", "content": episode.task["prompt"]}]
    if episode.task["prompt"] == "silent":
        return Outcome(0.0, None)
    _, reply = await ask(episode, messages)
    aside, _ = await ask(episode, [{"role": "user", "content": "A side call."}])
    call, _ = await ask(episode, [*messages, reply, {"role": "user", "content": "Go on."}])
    return Outcome(episode.task["label"] and float(episode.task["label"]), call, [aside])


@pytest.fixture
def slime(monkeypatch, small_cluster, book, tmp_path):
    async def get(url):
        assert url == "http://router:1/workers"
        return {"workers": [{"url": engine.removesuffix("/v1")}]}

    async def call_reward_function(args, given):
        return await (getattr(given, "custom_rm_path", None) or args.custom_rm_path)(args, given)

    hub = SimpleNamespace(async_rm=call_reward_function, batched_async_rm=call_reward_function)
    monkeypatch.setitem(sys.modules, "slime.rollout.rm_hub", hub)
    (engine,) = book().engines().upstreams
    monkeypatch.setitem(sys.modules, "slime.utils.http_utils", SimpleNamespace(get=get))
    state = SimpleNamespace(aborted=False, tokenizer=SimpleNamespace(decode=str))
    monkeypatch.setitem(
        sys.modules, "slime.rollout.sglang_rollout", SimpleNamespace(GenerateState=lambda _: state)
    )
    monkeypatch.setitem(sys.modules, "slime_agent", SimpleNamespace(agent=agent))
    monkeypatch.delitem(sys.modules, "rollbook.trainers.slime", raising=False)
    args = SimpleNamespace(
        rollbook={"cluster": small_cluster.dir, "agent": "slime_agent.agent", "keep_rollouts": True},
        save=tmp_path,
        num_rollout=10,
        sglang_router_ip="router",
        sglang_router_port=1,
        rollout_top_p=1.0,
        rollout_top_k=-1,
        use_rollout_routing_replay=False,
        partial_rollout=False,
        group_rm=False,
        use_opd=False,
        reward_key=None,
        eval_reward_key=None,
        custom_rm_path=None,
        rewards_normalization=True,
        advantage_estimator="grpo",
        grpo_std_normalization=True,
    )
    yield importlib.import_module("rollbook.trainers.slime"), args, state
    if hasattr(state, "rollbook"):
        state.rollbook._runner.close()


def prompt(text="Hello", label="2"):
    return Sample(index=5, prompt=text, label=label, metadata={"mine": 1})


def generate_as_slime(adapter, args, sample, *, evaluation=False):
    """With the settings of slime's `GenerateState`, and the arguments that its `generate_and_rm` gives."""
    parameters = {"temperature": 1.0, "top_p": args.rollout_top_p, "top_k": args.rollout_top_k}
    parameters |= {"stop": None, "skip_special_tokens": False, "no_stop_trim": True}
    if args.rollout_top_p != 1.0 and not evaluation:
        parameters["custom_params"] = {"return_top_p_token_ids": True}
    if evaluation and getattr(args, "use_score_centering", False):
        args = copy(args)
        args.use_score_centering = False
    return adapter.generate(args, sample, parameters, evaluation=evaluation)


async def test_each_sample_of_a_rollout_becomes_one_of_slimes(slime, book):
    adapter, args, _ = slime
    made = await adapter.generate(args, prompt(), {"max_new_tokens": 500, "stop": None, "no_stop_trim": True})

    recorded = book().samples(made[0].metadata["rollout"])
    assert len(made) == len(recorded) == 2
    for ours, theirs in zip(recorded, made, strict=True):
        before = len(theirs.tokens) - theirs.response_length
        assert theirs.tokens == ours.token_ids.tolist()
        assert [0] * before + theirs.loss_mask == ours.loss_mask.tolist()
        assert [0] * before + theirs.rollout_log_probs == ours.logprobs.tolist()
        assert (theirs.rollout_id, theirs.reward, theirs.status) == (5, 2, Sample.Status.COMPLETED)
        assert theirs.loss_mask[0] == theirs.metadata["mine"] == 1
        assert ours.spans[0].sampling == UNCHANGED | {"max_tokens": 500}
    (scored,) = await adapter.generate(args, prompt(), {"max_new_tokens": 1}, evaluation=True)
    assert scored.status == Sample.Status.TRUNCATED


@pytest.mark.parametrize("unlabelled, given", [(False, ["7"]), (True, ["7", "0"])])
async def test_tokens_with_no_version_count_as_the_oldest(slime, monkeypatch, unlabelled, given):
    adapter, args, _ = slime
    sequence = Sequence([1], [2, 3], [1, 1], [-1.0, -1.0], 2, False, ["7"], unlabelled)
    monkeypatch.setattr(adapter, "sequences", lambda result, masks: [sequence])
    (made,) = await adapter.generate(args, prompt(), {})
    assert made.weight_versions == given


async def test_an_evaluations_own_sampling_settings_reach_the_agent(slime, book):
    adapter, args, _ = slime
    given = {"repetition_penalty": 1.5, "min_new_tokens": 2, "skip_special_tokens": False}
    (made,) = await adapter.generate(args, prompt(), given, evaluation=True)
    span = book().samples(made.metadata["rollout"])[0].spans[0]
    assert span.sampling == {"repetition_penalty": 1.5, "min_tokens": 2}


async def test_the_agent_may_be_a_command_in_a_sandbox(slime, tmp_path):
    adapter, args, _ = slime
    program = (Path(__file__).parent / "programs" / "boxed_agent.py").read_text()
    files = {"agent.py": program, "task.json": json.dumps({"prompt": "Hello", "gate": "."})}
    boxes = Processes(tmp_path / "boxes")
    sys.modules["slime_agent"].agent = InSandbox(boxes, ["python3", "agent.py"], lambda _: 3.0, files)
    (made,) = await adapter.generate(args, prompt(), {})
    assert made.reward == 3 and any(made.loss_mask) and not boxes.sandboxes()


async def test_a_top_p_comes_with_the_tokens_that_it_left(slime):
    adapter, args, _ = slime
    vars(args).update(rollout_top_p=0.9, rollout_top_k=5)
    for made in await generate_as_slime(adapter, args, prompt()):
        ids, offsets = made.rollout_top_p_token_ids, made.rollout_top_p_token_offsets
        tokens = zip(made.tokens[-made.response_length :], made.loss_mask, strict=True)
        assert [ids[start:end] for start, end in pairwise(offsets)] == [
            sampling_mask(token, 5) if trained else [] for token, trained in tokens
        ]


async def test_a_top_p_is_pinned_whatever_the_agent_sends(slime, book):
    async def wilful(episode):
        return await agent(replace(episode, sampling={"temperature": 0.2, "frequency_penalty": 1.5}))

    adapter, args, _ = slime
    sys.modules["slime_agent"].agent = wilful
    vars(args).update(rollout_top_p=0.9, rollout_top_k=5)
    made, _ = await generate_as_slime(adapter, args, prompt())
    used = book().samples(made.metadata["rollout"])[0].spans[0].sampling
    assert used.items() >= (UNCHANGED | {"top_p": 0.9, "top_k": 5}).items()


@pytest.mark.parametrize("evaluates_first", [False, True])
@pytest.mark.parametrize(
    ("setting", "advice"),
    [
        ({"use_score_centering": True, "score_centering_top_k": 4}, "top_logprobs:4"),
        ({"use_rollout_routing_replay": True}, "--routed-experts"),
    ],
)
async def test_a_loss_that_needs_what_the_cluster_does_not_record_stops_the_job(
    slime, setting, advice, evaluates_first
):
    adapter, args, _ = slime
    vars(args).update(setting)
    if evaluates_first:
        await generate_as_slime(adapter, args, prompt(), evaluation=True)
    with pytest.raises(AgentFailed, match=advice):
        await generate_as_slime(adapter, args, prompt())


async def test_a_rollout_with_no_call_has_a_route_that_slime_accepts(slime):
    adapter, args, _ = slime
    vars(args).update(use_rollout_routing_replay=True, num_layers=3, moe_router_topk=2, num_experts=61)
    (made,) = await generate_as_slime(adapter, args, prompt("silent"))
    assert made.rollout_routed_experts.shape == (len(made.tokens) - 1, 3, 2)
    assert made.rollout_routed_experts.any(axis=-1).all() and not any(made.loss_mask)


def test_top_logprobs_and_experts_take_slimes_shapes(slime):
    adapter, args, _ = slime
    vars(args).update(use_score_centering=True, score_centering_top_k=2, use_rollout_routing_replay=True)
    vars(args).update(num_layers=3, moe_router_topk=2, num_experts=61)
    top = Candidates(np.array([7, 3, 9]), np.array([-1, -2, -3], "f"), np.array([0, 3, 3]))
    sequence = Sequence(
        [1], [7, 4], [1, 0], [-1, 0], 1, False, [], False, None, top, np.arange(12).reshape(2, 6)
    )
    adapter._add_replay(args, sample := prompt(), sequence)
    assert sample.rollout_topk_token_ids.tolist() == [[7, 3], [0, 1]]
    assert sample.rollout_topk_log_probs == pytest.approx(np.array([[-1, -2], [-np.log(2)] * 2]))
    assert sample.rollout_routed_experts.dtype == "uint8"
    assert sample.rollout_routed_experts[1].tolist() == [[6, 7], [8, 9], [10, 11]]


async def reward_one(_, sample):
    return sample.response_length


async def reward_several(_, samples):
    return [sample.response_length for sample in samples]


@pytest.mark.parametrize("function", [reward_one, reward_several])
@pytest.mark.parametrize("label", [None, "2"], ids=["no reward", "the agent's reward"])
async def test_the_jobs_reward_function_rewards_a_rollout_as_a_whole(slime, function, label):
    adapter, args, _ = slime
    args.custom_rm_path = function
    made = await adapter.generate(args, prompt(label=label), {})
    # As slime goes on, once a generate function has returned a list.
    path, unrewarded = args.custom_rm_path, [sample for sample in made if sample.reward is None]
    rewards = await (path if callable(path) else pkgutil.resolve_name(path))(args, unrewarded)
    assert rewards == ([] if label else [made[-1].response_length] * 2)


async def test_an_evaluations_own_reward_function_comes_before_the_jobs(slime):
    async def own(_, sample):
        assert isinstance(sample, Sample)
        return -sample.response_length

    adapter, args, _ = slime
    args.custom_rm_path, asked = reward_several, prompt(label=None)
    asked.custom_rm_path = own
    made = await adapter.generate(args, asked, {}, evaluation=True)
    assert await adapter.reward(args, made) == [-made[0].response_length]


@pytest.mark.parametrize("label", [None, "2"], ids=["no reward", "the agent's reward"])
async def test_a_teacher_scores_each_sample_on_its_own_tokens(slime, label):
    async def teacher(_, sample):
        return sample.tokens

    adapter, args, _ = slime
    vars(args).update(use_opd=True, opd_type="sglang", custom_rm_path=teacher)
    made = await adapter.generate(args, prompt(label=label), {})
    unrewarded = [sample for sample in made if sample.reward is None]
    assert await adapter.reward(args, unrewarded) == [made[0].tokens, made[1].tokens]
    assert (await adapter.generate(args, prompt(), {}, evaluation=True))[0].reward == 2


async def test_an_agents_reward_goes_under_the_jobs_key(slime):
    adapter, args, _ = slime
    vars(args).update(reward_key="score", eval_reward_key="acc")
    assert [each.get_reward_value(args) for each in await adapter.generate(args, prompt(), {})] == [2, 2]
    assert (await adapter.generate(args, prompt(), {}, evaluation=True))[0].reward == {"acc": 2}


async def test_an_abort_stops_the_agent(slime):
    adapter, args, state = slime
    state.aborted = True
    (sample,) = await asyncio.wait_for(adapter.generate(args, prompt("endless"), {}), PATIENCE_S)
    assert sample.status == Sample.Status.ABORTED


async def test_a_new_job_ends_and_deletes_what_a_killed_one_left(slime, book, launch):
    adapter, args, _ = slime
    args.rollbook["keep_rollouts"] = False

    def killed_job():
        with launch(old := Chatter(stuck=["live"])) as runner:
            get_stuck(runner, old, "live")
            ended = run(runner, "ended").rollout
        book().open(f"{ended}.open")
        return ended, *(call.rollout for call in book().calls() if call.id in old.calls["live"])

    left, before = await asyncio.to_thread(killed_job), {each.name for each in book().checkpoints()}
    assert [known(book, rollout) for rollout in left] == [True, True]
    await adapter.generate(args, prompt(), {})
    assert not any(known(book, rollout) for rollout in left)
    assert {each.name for each in book().checkpoints()} == before - {f"{left[0]}.open"}


async def test_a_job_that_only_evaluates_is_refused_beside_training_in_its_directory(slime, launch):
    adapter, args, _ = slime
    args.num_rollout = 0
    await asyncio.to_thread(lambda: launch(Chatter()).sweep())
    with pytest.raises(RequestRejected, match="at work on this cluster"):
        await generate_as_slime(adapter, args, prompt(), evaluation=True)


def test_a_rollout_counts_once_in_its_own_group(slime):
    adapter, args, _ = slime
    rows = [(0, 0, 1.0), (0, 0, 1.0), (0, 0, 1.0), (0, 1, 0.0), (1, 2, 9.0), (1, 3, 9.0)]
    samples = [Sample(group_index=group, index=index, reward=reward) for group, index, reward in rows]
    raw, normalised = adapter.normalise_rewards(args, samples)
    assert raw == [1, 1, 1, 0, 9, 9]
    assert normalised == pytest.approx([0.7071] * 3 + [-0.7071, 0, 0], abs=1e-4)


@pytest.mark.parametrize("kind", [np.int64, np.bool_, np.float32, bool])
def test_a_reward_may_be_any_finite_number(slime, kind):
    adapter, args, _ = slime
    samples = [Sample(group_index=0, index=n, reward=reward) for n, reward in enumerate([kind(1), 0.0])]
    assert adapter.normalise_rewards(args, samples)[1] == pytest.approx([0.7071, -0.7071], abs=1e-4)
    samples[1].reward = np.nan
    with pytest.raises(ValueError, match="Sample 1 has the reward nan"):
        adapter.normalise_rewards(args, samples)


@pytest.mark.parametrize(
    "setting",
    [
        {"rollout_top_p": 0.9},
        {"rollout_top_k": 5},
        {"partial_rollout": True},
        {"group_rm": True},
        {"rollbook": {}},
    ],
)
async def test_a_setting_that_cannot_work_is_refused(slime, setting):
    adapter, args, _ = slime
    vars(args).update(setting)
    with pytest.raises(ValueError, match=r"cannot|needs|biased"):
        await adapter.generate(args, prompt(), {})
