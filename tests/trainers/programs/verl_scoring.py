"""Gives the adapter's worker some rollouts, with stand-ins for the queue and for models that need a GPU."""

import asyncio
import sys
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import torch
import transfer_queue
from verl.experimental.agent_loop.agent_loop import AgentLoopMetrics, AgentLoopOutput

from rollbook.trainers.verl_agent_loop import Worker


async def teach(sequence_ids, **_):
    return torch.tensor(sequence_ids)[:, None], torch.zeros(len(sequence_ids), 1)


def hand_over(samples, reward, *, teacher=False, colocated=False, estimator="grpo"):
    worker = object.__new__(Worker)
    worker.config = SimpleNamespace(algorithm=SimpleNamespace(adv_estimator=estimator))
    worker.reward_loop_worker_handles = None if colocated else []
    worker.distillation_enabled, worker.teacher_key, worker.processor = teacher, "data_source", None
    worker.teacher_server_manager = SimpleNamespace(compute_teacher_logprobs_single=teach)
    outputs = [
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


if sys.argv[1] == "teacher":
    taught = hand_over(2, 1.0, teacher=True)["teacher_ids"]
    assert [each.flatten().tolist() for each in taught] == [[1, 2], [1, 3]]
else:
    assert len(hand_over(2, None, colocated=True)) == 2
    assert len(hand_over(1, None, colocated=True, estimator="rloo")) == 1
    for refused in hand_over(1, 1.0, colocated=True), hand_over(2, None, colocated=True, estimator="rloo"):
        assert isinstance(refused, str) and "enable_resource_pool" in refused
