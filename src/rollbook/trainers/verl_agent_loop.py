"""verl's agent loop. It asks the runner's actor for a rollout, and gives its samples in verl's form."""

import asyncio
import re
import time
import traceback
from contextlib import suppress
from functools import cache
from typing import Any

import numpy as np
import ray
from verl.experimental.agent_loop.agent_loop import AgentLoopBase, AgentLoopMetrics, AgentLoopOutput
from verl.trainer.ppo.v1.agent_loop_tq import AgentLoopWorkerTQ

from rollbook.trainers import images, replay
from rollbook.trainers.episode import Result
from rollbook.trainers.sampling import of_verl
from rollbook.trainers.sequences import Sequence, nothing, sequences
from rollbook.trainers.verl_actor import ACTOR
from rollbook.trainers.verl_advantages import BY_GROUP, BY_SAMPLE

NAME = "rollbook"
VERLS_OWN = ("uid", "session_id", "global_steps", "dummy_tensor")
"""Fields that are no part of a task. A resumed job gives a task another `global_steps`."""
_VerlsWorker: Any = AgentLoopWorkerTQ.__ray_actor_class__


def prompt_name(step: int, position: int) -> str:
    return f"step{step}-{position}"


class Worker(_VerlsWorker):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        """Ray would ship the inherited one with a copy of its class, in which `super()` fails."""
        super().__init__(*arguments, **options)

    async def _run_agent_loop(self, *arguments: Any, **row: Any) -> Any:
        """A dataset may name one of verl's own loops, which would run in the agent's place."""
        try:
            return await super()._run_agent_loop(*arguments, **row | {"agent_name": NAME})
        except Exception:  # The agent's, or the reward function's.
            # verl would just drop the prompt. It stays running, in checkpoints too, until the job stops.
            with suppress(Exception):  # The actor is dead, which the trainer finds as it checks for a report.
                await _runner().report.remote(traceback.format_exc())
            await asyncio.Event().wait()
            raise

    async def _agent_loop_postprocess(
        self, outputs: list[AgentLoopOutput], validate: bool, **row: Any
    ) -> None:
        estimator = self.config.algorithm.adv_estimator
        apart = len(outputs) > 1 and not validate and estimator not in BY_GROUP
        if apart and estimator not in BY_SAMPLE:
            raise ValueError(f"{estimator} would count this rollout's reward once for each of its samples.")
        # A reward model on the trainer's GPUs scores each sample alone.
        if self.reward_loop_worker_handles is None and (apart or outputs[-1].reward_score is not None):
            harm = "score a rollout's samples apart" if apart else "replace the agent's reward"
            raise ValueError(
                f"A colocated reward model would {harm}. Set `reward.reward_model.enable_resource_pool`."
            )
        for each in outputs[:-1]:  # verl asks its teacher only about the last.
            await self._compute_teacher_logprobs(each, each.prompt_ids, each.response_ids, validate, row)
        for each in outputs:
            each.routed_experts = self._experts(each)
        await super()._agent_loop_postprocess(outputs, validate, **row)

    def _experts(self, output: AgentLoopOutput) -> Any:
        """By token, layer and place. SGLang's come flat, and a rollout with no sample has none."""
        if not self.rollout_config.enable_rollout_routing_replay:
            return None
        if (recorded := output.routed_experts) is not None and recorded.ndim == 3:
            return recorded
        model = self.model_config.hf_config.get_text_config()
        shape = model.num_hidden_layers, model.num_experts_per_tok
        return np.zeros((1, *shape), np.int16) if recorded is None else recorded.reshape(-1, *shape)

    async def _compute_score(self, outputs: list[AgentLoopOutput], kwargs: dict[str, Any]) -> None:
        """verl scores the last for all. Beside a longer one it is padded, and then cut in the wrong place."""
        last, groups = outputs[-1], self.config.algorithm.get("filter_groups")
        if last.reward_score is not None:
            # No reward function runs. verl takes one's plain number for `acc` too, and a validation counts a
            # rollout without that as 0. The agent's reward is also what its group is filtered by.
            filtered_by = groups.get("metric") if groups and groups.get("enable") else None
            for metric in "acc", filtered_by or "acc":
                last.extra_fields["reward_extra_info"][metric] = last.reward_score
        await super()._compute_score(outputs[-1:], kwargs)


class AgentLoop(AgentLoopBase):
    async def run(self, sampling_params: dict[str, Any], **row: Any) -> list[AgentLoopOutput]:
        began = time.monotonic()
        key = f"{row['uid']}_{row['session_id']}"
        task = {name: value for name, value in row.items() if name not in VERLS_OWN}
        sampling = of_verl(sampling_params, self.rollout_config, self.apply_chat_template_kwargs)
        named = re.match(r"step(\d+)-", row["uid"])  # A validation's prompts are not.
        result = await _runner().run.remote(key, task, sampling, on_policy=bool(named))
        step = int(named[1]) if named else row["global_steps"]
        for each in sequences(result):  # verl would process them without this check.
            await asyncio.to_thread(images.model_inputs, self.processor, each, **self.mm_processor_kwargs)
        end, width = self.tokenizer.eos_token_id, sampling_params.get("topk_log_probs", 0)
        return outputs(result, step - 1, time.monotonic() - began, end, width)


class Output(AgentLoopOutput):
    def as_dict(self) -> dict[str, Any]:
        """verl takes top logprobs of one turn only, since its own loops have none for a tool's tokens."""
        one_turn = self.model_copy(update={"num_turns": 2})
        return AgentLoopOutput.as_dict(one_turn) | {"num_turns": self.num_turns}  # type: ignore[no-any-return]


@cache
def _runner() -> Any:
    return ray.get_actor(ACTOR)


def _heads(sequence: Sequence, width: int) -> dict[str, Any]:
    ids, logprobs = replay.heads(sequence, width)
    whole = np.isneginf(logprobs[:, -1]) | np.equal(sequence.mask, 0)
    return {"response_topk_ids": ids, "response_topk_log_probs": logprobs, "response_support_complete": whole}


def outputs(result: Result, step: int, seconds: float, end: int, width: int = 0) -> list[AgentLoopOutput]:
    """One for each sample. verl counts the rollout's reward once in its group, and trains on them all.

    `width` is the number of top logprobs for each token.
    """
    found = []
    for sequence in sequences(result) or [nothing(end)]:
        steps = sequence.steps or [step]
        extra = {"min_global_steps": min(steps), "max_global_steps": max(steps), "rollout": result.rollout}
        found.append(
            Output(
                prompt_ids=sequence.prompt_ids,
                response_ids=sequence.response_ids,
                response_mask=sequence.mask,
                response_logprobs=sequence.logprobs,
                reward_score=result.reward,
                num_turns=2 * sequence.calls,
                metrics=AgentLoopMetrics(generate_sequences=seconds),
                extra_fields=extra | {"reward_extra_info": {}} | (_heads(sequence, width) if width else {}),
                routed_experts=sequence.routed_experts,
                multi_modal_data={"images": images.opened(sequence)} if sequence.images else None,
            )
        )
    return found
