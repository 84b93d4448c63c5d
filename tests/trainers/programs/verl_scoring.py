"""Gives the adapter's worker some rollouts, with stand-ins for the queue and for models that need a GPU."""

import asyncio
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import numpy as np
import torch
import transfer_queue
from omegaconf import OmegaConf
from transformers import PretrainedConfig
from verl import DataProto
from verl.experimental.agent_loop.agent_loop import AgentLoopMetrics, AgentLoopOutput
from verl.trainer.ppo.trainer_utils import compute_advantage

from rollbook.client.samples import Candidates, Span
from rollbook.trainers import verl_advantages, verl_agent_loop
from rollbook.trainers.verl_agent_loop import Worker


async def teach(sequence_ids, **_):
    return torch.tensor(sequence_ids)[:, None], torch.zeros(len(sequence_ids), 1)


def hand_over(samples, reward, *, teacher=False, colocated=False, estimator="grpo", made=None, **algorithm):
    worker = object.__new__(Worker)
    worker.rollout_config = SimpleNamespace(enable_rollout_routing_replay=bool(made))
    worker.model_config = SimpleNamespace(
        hf_config=PretrainedConfig(num_hidden_layers=3, num_experts_per_tok=2)
    )
    worker.config = OmegaConf.create({"algorithm": {"adv_estimator": estimator, **algorithm}})
    worker.reward_loop_worker_handles = None if colocated else []
    worker.distillation_enabled, worker.teacher_key, worker.processor = teacher, "data_source", None
    worker.teacher_server_manager = SimpleNamespace(compute_teacher_logprobs_single=teach)
    outputs = made or [
        AgentLoopOutput(
            prompt_ids=[1],
            response_ids=[2 + number],
            response_mask=[1],
            reward_score=reward,
            metrics=AgentLoopMetrics(),
            extra_fields={"reward_extra_info": {}},
        )
        for number in range(samples)
    ]
    with patch.object(transfer_queue, "async_kv_batch_put", AsyncMock()) as put:
        try:
            asyncio.run(worker._agent_loop_postprocess(outputs, False, uid="u", session_id=0, global_steps=1))
        except ValueError as error:
            return str(error)
    return put.call_args.kwargs["fields"]


def advantages(estimator, rows, *, adapted=True):
    """Each row is a key, a score, a mask of three tokens and a KL penalty for each trained token."""
    keys, scores, masks, penalties = zip(*rows, strict=True)
    mask, scores = torch.tensor(masks), torch.tensor([[0, 0, float(each)] for each in scores])
    rewards = scores - mask * torch.tensor(penalties)[:, None]
    tensors = {"token_level_scores": scores, "token_level_rewards": rewards, "response_mask": mask}
    data = DataProto.from_dict(tensors, {"uid": np.array([key.split("_")[0] for key in keys], dtype=object)})
    if not adapted:
        data = compute_advantage(data, adv_estimator=estimator, config={})
    else:
        data = verl_advantages.by_rollout(data, batch_keys=list(keys), adv_estimator=estimator, config={})
    assert data.batch["advantages"].isfinite().all() and not (data.batch["advantages"] * (1 - mask)).any()
    return data.batch["advantages"][:, 0]


def check_as_if_whole(estimator):
    """Split and padded, rollouts get what verl's own estimator gives them when each is one row."""
    others = ("u_1_0", 0.5, [1, 0, 0], 0.0), ("u_2_0", 0.0, [1, 0, 0], 0.0)
    for penalty in 0.0, 0.1:
        first, *rest = advantages(
            estimator, [("u_0_0", 1, [1, 1, 1], penalty), *others], adapted=False
        ).tolist()
        assert first > 0
        split = ("u_0_1", 1, [1, 0, 0], penalty), ("u_0_0", 1, [1, 0, 1], penalty)
        rejected = ("u_0_2", 1, [0, 0, 0], penalty)  # As rejection sampling leaves a sample.
        padding = [(f"pad7_{number}_0", 0, [0, 0, 0], 0.0) for number in range(2)]
        for more in [], [rejected], padding[:1], padding:
            expected = torch.tensor([first, first, *rest, *[0] * len(more)])
            got = advantages(estimator, [*split, *others, *more])
            assert torch.allclose(got, expected, atol=1e-6), (estimator, penalty, more, got, expected)
    silent = [(f"v_{number}_0", number, [0, 0, 0], 0.0) for number in range(2)]
    assert advantages(estimator, [*others, *silent])[0] > 0


async def stays_running_beside_a_dead_actor():
    dead = SimpleNamespace(report=SimpleNamespace(remote=AsyncMock(side_effect=ConnectionError)))
    with (
        patch.object(Worker.__base__, "_run_agent_loop", AsyncMock(side_effect=ConnectionError)),
        patch.object(verl_agent_loop, "_runner", lambda: dead),
    ):
        prompt = asyncio.create_task(object.__new__(Worker)._run_agent_loop())
        await asyncio.wait([prompt], timeout=0.5)
    return dead.report.remote.called and not prompt.done()


def check_replay():
    """A prompt of two tokens, a reply, a tool's token and another reply, drawn from only itself."""
    top = Candidates(
        np.array([7, 3, 9, 0]), np.log([0.5, 0.3, 0.1, 1], dtype="f"), np.array([0, 0, 0, 3, 3, 4])
    )
    sample = SimpleNamespace(
        token_ids=np.array([1, 2, 3, 4, 0]),
        loss_mask=np.array([0, 0, 1, 0, 1]),
        logprobs=np.zeros(5),
        spans=[Span("a", 2, 3, True), Span("b", 4, 5, True)],
        weight_versions=[],
        media=[],
        images=[],
        top_logprobs=top,
        routed_experts=np.arange(24).reshape(4, 6),
    )
    results = [SimpleNamespace(rollout="r", reward=1.0, samples=each) for each in ([sample], [])]
    fields, empty = (hand_over(0, 0, made=verl_agent_loop.outputs(each, 0, 0, 0, 2)) for each in results)
    assert fields["rollout_topk_ids"][0][1:4].tolist() == [[7, 3], [0, 1], [0, 1]]
    chances = fields["rollout_topk_log_probs"][0][1:4].exp()
    assert torch.allclose(chances, torch.tensor([[0.5, 0.3], [0.5, 0.5], [1, 0]]))
    assert fields["rollout_support_complete"][0][1:4].tolist() == [False, True, True]
    assert fields["routed_experts"][0][:4].flatten().tolist() == list(range(24))
    assert fields["routed_experts"][0].shape == (5, 3, 2) and empty["routed_experts"][0].shape == (2, 3, 2)
    assert list(fields["num_turns"]) == [4]


if sys.argv[1] == "replay":
    check_replay()
elif sys.argv[1] == "dead actor":
    assert asyncio.run(stays_running_beside_a_dead_actor())
elif sys.argv[1] == "groups":
    filtered = hand_over(2, 0.5, filter_groups={"enable": True, "metric": "acc"})["extra_fields"]
    assert [getattr(each, "data", each)["reward_extra_info"] for each in filtered] == [{"acc": 0.5}] * 2
    (unfiltered,) = hand_over(1, 0.5)["extra_fields"]  # A validation counts one with no `acc` as 0.
    assert getattr(unfiltered, "data", unfiltered)["reward_extra_info"] == {"acc": 0.5}
    for name in {"opo", *verl_advantages.BY_GROUP}:
        check_as_if_whole(name)
    assert "once for each" in hand_over(2, 1.0, estimator="gdpo")
    assert len(hand_over(2, 1.0, estimator="opo")) == 2
elif sys.argv[1] == "teacher":
    taught = hand_over(2, 1.0, teacher=True)["teacher_ids"]
    assert [each.flatten().tolist() for each in taught] == [[1, 2], [1, 3]]
else:
    assert len(hand_over(2, None, colocated=True)) == 2
    assert len(hand_over(1, None, colocated=True, estimator="gae")) == 1
    for refused in hand_over(1, 1.0, colocated=True), hand_over(2, None, colocated=True, estimator="gae"):
        assert isinstance(refused, str) and "enable_resource_pool" in refused
