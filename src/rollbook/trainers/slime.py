"""Functions for slime, which make its rollouts with agents that call the model through rollbook.

--custom-generate-function-path rollbook.trainers.slime.generate
--custom-reward-post-process-path rollbook.trainers.slime.normalise_rewards
--custom-config-path rollbook.yaml      # It holds `rollbook: {cluster: ..., agent: module.function}`.
"""

import asyncio
import math
import pkgutil
import statistics
from collections import defaultdict
from collections.abc import Callable
from contextlib import ExitStack
from copy import copy
from typing import Any
from uuid import uuid4

import numpy as np
from slime.rollout.rm_hub import async_rm, batched_async_rm
from slime.rollout.sglang_rollout import GenerateState
from slime.utils.http_utils import get

from rollbook.system.threads import in_new_thread
from rollbook.trainers import images, replay
from rollbook.trainers.adapter_runner import AdapterRunner
from rollbook.trainers.episode import Result
from rollbook.trainers.sampling import ACCEPT_BIAS, of_slime
from rollbook.trainers.sequences import Sequence, check_media, nothing, sequences

ABORT_POLL_S = 0.2
"""slime gives up the rollouts that it no longer needs by setting a flag."""
BASELINE = "reinforce_plus_plus_baseline"
REWARD = f"{__name__}.reward"


async def generate(args: Any, sample: Any, sampling_params: dict[str, Any], evaluation: bool = False) -> Any:
    """One of slime's samples for each of the rollout's. For an evaluation, only the last."""
    state = GenerateState(args)
    if not hasattr(state, "rollbook"):
        state.rollbook = _Agents(args)
    if args.custom_rm_path != REWARD:
        args.rollbook_rm_path, args.custom_rm_path = args.custom_rm_path, REWARD
    if not evaluation:
        state.rollbook.training = args
    task = {"prompt": sample.prompt, "label": sample.label, "metadata": sample.metadata}
    result = await state.rollbook.run(task, _sampling(sampling_params), lambda: state.aborted, evaluation)
    if result is None:
        sample.status = sample.Status.ABORTED
        return [sample]
    made = _samples(args, sample, result, evaluation, state)
    return made[-1:] if evaluation else made


async def reward(args: Any, samples: Any, **options: Any) -> Any:
    """Stands before the job's reward function, so that a rollout's samples all get the reward of its last.

    slime gives it those of one rollout that have no reward yet, or what another generate function made.
    """
    own = copy(args)
    own.custom_rm_path = args.rollbook_rm_path
    if not isinstance(samples, list):
        return await async_rm(own, samples, **options)
    if not samples:
        return []
    if "rollout" not in (samples[-1].metadata or {}):
        return await batched_async_rm(own, samples, **options)
    if _asks_teacher(args):
        return await asyncio.gather(*(_score(own, sample, options) for sample in samples))
    return [await _score(own, samples[-1], options)] * len(samples)


async def _score(args: Any, sample: Any, options: dict[str, Any]) -> Any:
    if getattr(sample, "custom_rm_path", None) not in (None, "", args.custom_rm_path):
        # An evaluation's own function, to which slime never gives a list.
        return await async_rm(args, sample, **options)
    # slime's manual has the function take one sample, but slime passes it a list if `generate` returns one.
    try:
        (score,) = await batched_async_rm(args, [sample], **options)
    except (AttributeError, TypeError):
        score = await async_rm(args, sample, **options)
    return score


def normalise_rewards(args: Any, samples: list[Any]) -> tuple[list[float], list[float]]:
    """As slime's own, which takes the whole batch for one group once a rollout has several samples."""
    raw = [sample.get_reward_value(args) for sample in samples]
    scaled = args.advantage_estimator in ("grpo", "gspo", "cispo")
    if not args.rewards_normalization or not (scaled or args.advantage_estimator == BASELINE):
        return raw, raw
    groups: dict[int, dict[int, float]] = defaultdict(dict)
    for sample, reward in zip(samples, raw, strict=True):
        if not math.isfinite(reward):
            raise ValueError(f"Sample {sample.index} has the reward {reward}, which would spoil its group.")
        groups[sample.group_index][sample.index] = float(reward)  # `statistics` takes none of NumPy's.
    means = {group: statistics.fmean(rewards.values()) for group, rewards in groups.items()}
    spreads = {
        group: statistics.stdev(rewards.values()) + 1e-6
        for group, rewards in groups.items()
        if scaled and args.grpo_std_normalization and len(rewards) > 1
    }
    return raw, [
        (groups[each.group_index][each.index] - means[each.group_index]) / spreads.get(each.group_index, 1)
        for each in samples
    ]


class _Agents:
    """There is one in a process, kept in slime's own state."""

    def __init__(self, args: Any) -> None:
        options = dict(getattr(args, "rollbook", {}))
        if not {"cluster", "agent"} <= options.keys():
            raise ValueError("The file of --custom-config-path needs `rollbook: {cluster: ..., agent: ...}`.")
        if args.rollout_top_p != 1.0:
            if options.get("without_masks") or args.rollout_top_k <= 0:
                raise ValueError(
                    "With a top-p, slime needs each token's sampling mask, and SGLang gives one only with a "
                    "top-k. Add --rollout-top-k, such as 512, and leave out `without_masks`."
                )
        elif args.rollout_top_k > 0 and not options.get("without_masks"):
            raise ValueError(
                "With --rollout-top-k, importance ratios are biased, since slime uses sampling masks only "
                f"with a --rollout-top-p below 1. Add one, such as 0.999. {ACCEPT_BIAS}"
            )
        if args.partial_rollout:
            raise ValueError("slime's --partial-rollout cannot keep a rollout that has several samples.")
        if args.group_rm:
            raise ValueError("slime's --group-rm cannot reward a rollout that has several samples.")
        agent = pkgutil.resolve_name(options.pop("agent"))
        self.training: Any = None
        """The arguments of the last rollout for training. An evaluation's lack some settings of the loss."""
        self._runner = AdapterRunner(agent=agent, directory=args.save or ".", check=self._check, **options)
        with ExitStack() as if_refused:
            if_refused.enter_context(self._runner)
            if args.num_rollout == 0:  # It only evaluates, and a training job may be using the directory.
                self._runner.visit()
            self._runner.sweep()
            if_refused.pop_all()
        self._router = f"http://{args.sglang_router_ip}:{args.sglang_router_port}"
        self._under_way = 0

    async def run(
        self, task: Any, sampling: dict[str, Any], aborted: Callable[[], bool], evaluation: bool
    ) -> Result | None:
        if not self._under_way:  # slime may have replaced an engine since the last batch.
            self._engines_set = asyncio.create_task(self._set_engines())
        self._under_way += 1
        key = uuid4().hex
        try:
            await asyncio.shield(self._engines_set)
            result = asyncio.wrap_future(self._runner.start(key, task, sampling, on_policy=not evaluation))
            while not (result.done() or aborted()):
                await asyncio.wait([result], timeout=ABORT_POLL_S)
            return result.result() if result.done() else None
        finally:
            self._under_way -= 1
            # A pool would stop only so many agents at a time.
            await in_new_thread(lambda: self._runner.release([key]), "rollbook-release")

    def _check(self, result: Result) -> None:
        check_media(result)
        if args := self.training:
            replay.check_heads(result, _head_width(args))
            if args.use_rollout_routing_replay:
                replay.check_experts(result)

    async def _set_engines(self) -> None:
        """Those behind the router, which would drop the request for token ids."""
        workers = (await get(f"{self._router}/workers"))["workers"]
        await asyncio.to_thread(self._runner.set_engines, [f"{worker['url']}/v1" for worker in workers])


def _sampling(parameters: dict[str, Any]) -> dict[str, Any]:
    """Without slime's own request for masks, which changes no token. Beside it, nothing could be pinned."""
    custom = dict(parameters.get("custom_params") or {})
    custom.pop("return_top_p_token_ids", None)
    return of_slime(parameters | {"custom_params": custom or None})


def _asks_teacher(args: Any) -> bool:
    """slime then carries the teacher's logprobs of a sample's own tokens in its `reward`."""
    return bool(args.use_opd and args.opd_type == "sglang")


def _agents_reward(args: Any, result: Result, evaluation: bool) -> Any:
    if result.reward is None or (_asks_teacher(args) and not evaluation):
        return None
    key = (evaluation and args.eval_reward_key) or args.reward_key
    return {key: result.reward} if key else result.reward


def _head_width(args: Any) -> int:
    return args.score_centering_top_k if getattr(args, "use_score_centering", False) else 0


def _add_replay(args: Any, sample: Any, sequence: Sequence) -> None:
    if args.rollout_top_p != 1.0:
        sample.rollout_top_p_token_ids, sample.rollout_top_p_token_offsets = replay.flat_mask(sequence)
    if width := _head_width(args):
        sample.rollout_topk_token_ids, sample.rollout_topk_log_probs = replay.heads(sequence, width)
    if args.use_rollout_routing_replay:
        experts = sequence.routed_experts
        if not sequence.calls:  # Nothing is trained on, but slime needs a route for every token.
            experts = np.tile(np.arange(args.moe_router_topk), args.num_layers)
        experts = experts.reshape(-1, args.num_layers, args.moe_router_topk)
        sample.rollout_routed_experts = experts.astype("uint8" if args.num_experts <= 256 else "int32")


def _samples(args: Any, asked: Any, result: Result, evaluation: bool, state: Any) -> list[Any]:
    made = []
    for sequence in sequences(result, masks=args.rollout_top_p != 1.0) or [nothing(0)]:
        sample = copy(asked)
        sample.rollout_id = asked.index  # So that slime averages the loss over the whole rollout.
        sample.tokens = sequence.prompt_ids + sequence.response_ids
        sample.response = state.tokenizer.decode(sequence.response_ids)
        sample.response_length = len(sequence.response_ids)
        sample.loss_mask, sample.rollout_log_probs = sequence.mask, sequence.logprobs
        sample.weight_versions = sequence.versions + ["0"] * sequence.unlabelled  # No weights are older.
        sample.reward = _agents_reward(args, result, evaluation)
        sample.status = asked.Status.TRUNCATED if sequence.truncated else asked.Status.COMPLETED
        sample.metadata = (asked.metadata or {}) | {"rollout": result.rollout, "agent_reward": result.reward}
        if not evaluation:
            _add_replay(args, sample, sequence)
        if sequence.images:
            sample.multimodal_inputs = {"images": images.opened(sequence)}
            sample.multimodal_train_inputs = images.model_inputs(state.processor, sequence)
        made.append(sample)
    return made
