"""TRL's GRPO trainer, with its completions made by agents that call the model through rollbook."""

import json
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import torch
from accelerate.utils import broadcast_object_list, gather_object
from transformers.trainer import TRAINER_STATE_NAME
from transformers.trainer_utils import PREFIX_CHECKPOINT_DIR
from trl import GRPOTrainer

from rollbook import paths
from rollbook.client import AsyncRollbook
from rollbook.trainers import trl_rows
from rollbook.trainers.episode import Agent, Result
from rollbook.trainers.runner import Location, Runner
from rollbook.trainers.sequences import sequences

RUNNER_OPTIONS = ("tries", "save_every_s", "snapshots_at_once", "keep_rollouts")


def agent_reward(agent_reward: list[float | None], **_: Any) -> list[float | None]:
    """The reward function that gives what each agent returned. It is the default."""
    return agent_reward


class RollbookGRPOTrainer(GRPOTrainer):
    """Takes `GRPOTrainer`'s arguments and `Runner`'s. Each row of the dataset is an agent's task.

    With `use_vllm`, TRL sends the weights to its vLLM server. Otherwise every process calls
    `sync_weights(trainer)` when the cluster's model servers need the present weights.
    """

    def __init__(
        self,
        model: Any,
        reward_funcs: Any = agent_reward,
        args: Any = None,
        *,
        cluster: Location | AsyncRollbook,
        agent: Agent,
        sync_weights: Callable[["RollbookGRPOTrainer"], object] | None = None,
        **options: Any,
    ) -> None:
        use_vllm = args is not None and args.use_vllm
        if use_vllm and args.vllm_mode != "server":
            raise ValueError('Agents need a model server, so set `vllm_mode="server"`.')
        if use_vllm == (sync_weights is not None):
            raise ValueError("The model servers need each step's weights. Give `use_vllm` or `sync_weights`.")
        if options.get("tools") or options.get("environment_factory"):
            raise ValueError(
                "The agent runs its own tools, so give neither `tools` nor `environment_factory`."
            )
        ours = {name: options.pop(name) for name in RUNNER_OPTIONS if name in options}
        super().__init__(model, reward_funcs, args, rollout_func=lambda *_: self._roll_out(), **options)
        self._sync_weights = sync_weights
        self._engines_step: int | None = None
        self._rows: list[dict[str, Any]] = []
        self._runner: Runner | None = None
        """Only the main process has one."""
        if self.accelerator.is_main_process:
            self._runner = Runner(cluster, agent, self.args.output_dir, **ours)
            if use_vllm:
                self._runner.set_engines([f"{self.vllm_generation.vllm_client.base_url.rstrip('/')}/v1"])

    def train(self, resume_from_checkpoint: Location | bool | None = None, **options: Any) -> Any:
        """`True` resumes from the last checkpoint that was written whole, or starts afresh if none was."""
        given = resume_from_checkpoint
        folder = _last_whole(Path(self.args.output_dir)) if given is True else Path(given) if given else None
        self._engines_step = None
        if folder and self._runner:
            self._runner.restore(folder, _step_of(folder))
        try:
            return super().train(folder and str(folder), **options)
        finally:
            if self._runner:
                self._runner.release(lambda _: True)
            self._engines_step = None  # `load_best_model_at_end` changes the weights, and not the step.

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        if self._runner:  # First, so that every whole checkpoint has it.
            step = self.state.global_step
            self._release()
            self._runner.save(Path(self.args.output_dir, f"{PREFIX_CHECKPOINT_DIR}-{step}"), step)
        self.accelerator.wait_for_everyone()
        super()._save_checkpoint(model, trial)

    def _prepare_inputs(self, generation_batch: Any) -> Any:
        # TRL shuffles a batch before it spreads it over steps. A job that resumes between two of those steps
        # must shuffle it the same way, or it would train on some rollouts twice and on others never.
        every = self.args.steps_per_generation * self.num_iterations
        resumed = self._buffered_inputs is None and not self.args.ignore_data_skip
        step = self.state.global_step * self.args.gradient_accumulation_steps if resumed else self._step
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(self.args.seed + step // every)
            return super()._prepare_inputs(generation_batch)

    def _generate_and_score_completions(self, inputs: list[dict[str, Any]]) -> Any:
        self._rows = inputs  # TRL gives its hook only their prompts.
        return super()._generate_and_score_completions(inputs)

    def _roll_out(self) -> dict[str, list[Any]]:
        step = self.state.global_step
        if self._engines_step != step:
            if self._sync_weights:
                self._sync_weights(self)
            if self._runner:
                self._runner.set_weights(step)
                if self._buffered_inputs is not None:  # Or those are the restored tasks.
                    self._release()
            self._engines_step = step
        rows = gather_object(self._rows)
        (results,) = broadcast_object_list([self._runner and self._run(self._runner, rows)])
        count = len(self._rows)
        mine: list[Result] = results[self.accelerator.process_index * count :][:count]
        end = self._tokenizer.eos_token_id
        joined = [trl_rows.joined(sequences(result), end) for result in mine]
        return {name: [row[name] for row in joined] for name in joined[0]} | {
            "agent_reward": [result.reward for result in mine],
            "rollout": [result.rollout for result in mine],
        }

    def _run(self, runner: Runner, rows: list[dict[str, Any]]) -> list[Result]:
        batch = f"{self._batch()}" if self.model.training else "evaluation"
        keys = [f"{batch}.{index}" for index in range(len(rows))]
        started = [runner.start(key, row, self._sampling()) for key, row in zip(keys, rows, strict=True)]
        results = [each.result() for each in started]
        if not self.model.training:
            runner.release(keys)
        return results

    def _batch(self) -> int:
        """The number of the batch of rollouts that the next pass trains on."""
        return int(self._step // (self.args.steps_per_generation * self.num_iterations))

    def _release(self) -> None:
        if self._runner:
            needed = f"{self._batch()}."
            self._runner.release(lambda key: not key.startswith(needed))

    def _sampling(self) -> dict[str, Any]:
        args = self.args
        return {
            "temperature": args.temperature,
            "top_p": args.top_p,
            "top_k": args.top_k or -1,
            "min_p": args.min_p or 0.0,
            "repetition_penalty": args.repetition_penalty,
            **({"max_tokens": args.max_completion_length} if args.max_completion_length else {}),
            **({"chat_template_kwargs": args.chat_template_kwargs} if args.chat_template_kwargs else {}),
            # For LoRA, TRL serves each step's adapter under a new name.
            **({"model": self.vllm_generation.vllm_client.model} if args.use_vllm else {}),
            **(args.generation_kwargs or {}),
        }

    def _get_per_token_logps_and_entropies(
        self,
        model: Any,
        input_ids: Any,
        attention_mask: Any,
        logits_to_keep: int,
        batch_size: int | None = None,
        **options: Any,
    ) -> trl_rows.Scores:
        score = partial(super()._get_per_token_logps_and_entropies, model, **options)
        size = batch_size or len(input_ids)
        chunks = zip(input_ids.split(size), attention_mask.split(size), strict=True)
        scores = [trl_rows.scored_apart(score, ids, mask, logits_to_keep) for ids, mask in chunks]
        logprobs, entropies, auxiliary = zip(*scores, strict=True)
        return (
            torch.cat(logprobs),
            None if entropies[0] is None else torch.cat(entropies),
            None if auxiliary[0] is None else torch.stack(auxiliary).mean(),
        )


def _step_of(folder: Path) -> int:
    return int(json.loads((folder / TRAINER_STATE_NAME).read_text())["global_step"])


def _last_whole(directory: Path) -> Path | None:
    """The trainer's state is the last file that it writes."""
    steps = {}
    for folder in paths.inside(directory, f"{PREFIX_CHECKPOINT_DIR}-*"):
        with suppress(FileNotFoundError, ValueError):
            steps[_step_of(folder)] = folder
    return steps[max(steps)] if steps else None
