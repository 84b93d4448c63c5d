"""verl's PPO trainer, with its rollouts made by agents that call the model through rollbook.

    python -m rollbook.trainers.verl +rollbook.cluster=run1 +rollbook.agent=module.function ...

The other arguments are those of `verl.trainer.main_ppo`.
"""

from pathlib import Path
from typing import Any

import hydra
import ray
from omegaconf import OmegaConf, open_dict
from verl.trainer import main_ppo

from rollbook.trainers import verl_agent_loop, verl_signals
from rollbook.trainers.sampling import ACCEPT_BIAS, truncation
from rollbook.trainers.verl_trainers import TRAINERS, TaskRunner


def train(config: Any) -> None:
    """What `verl.trainer.main_ppo` does with a configuration, which here has a `rollbook` section."""
    for name in "cluster", "agent":
        if not OmegaConf.select(config, f"rollbook.{name}"):
            raise ValueError(f"Give +rollbook.{name}=...")
    if (mode := config.trainer.v1.trainer_mode) not in TRAINERS:
        raise ValueError(f"The trainer's mode must be one of {', '.join(TRAINERS)}, not {mode}.")
    rollout = config.actor_rollout_ref.rollout
    filters = truncation({"top_p": rollout.top_p, "top_k": rollout.top_k})
    centred = OmegaConf.select(config, "algorithm.rollout_correction.score_centering")
    if filters and not (
        config.rollbook.get("without_masks") or (centred and 0 < rollout.top_k < rollout.topk_log_probs)
    ):
        raise ValueError(
            f"With {' and '.join(filters)}, importance ratios are biased. verl normalises over the tokens "
            "that could be drawn only with score centering, and a `rollout.top_k` from 1 to below "
            f"`rollout.topk_log_probs`. Set those, or sample from all tokens. {ACCEPT_BIAS}"
        )
    model = config.actor_rollout_ref.model
    if (model.lora_rank or model.lora.rank) and not model.lora.merge:
        raise ValueError("verl's servers apply a LoRA adapter to no HTTP request, so set `model.lora.merge`.")
    if rollout.agent.agent_loop_config_path:
        raise ValueError("The adapter brings its own agent loop, so give no `agent_loop_config_path`.")
    with open_dict(config):
        config.rollbook.cluster = str(Path(config.rollbook.cluster).expanduser().absolute())
        if filters:
            config.rollbook.without_masks = True  # Its top logprobs stand for them.
        config.rollbook.head_width = rollout.topk_log_probs
        config.rollbook.needs_experts = rollout.enable_rollout_routing_replay
        config.trainer.default_local_dir = str(Path(config.trainer.default_local_dir).absolute())
        rollout.agent.default_agent_loop = verl_agent_loop.NAME
        rollout.agent.agent_loop_config_path = str(Path(verl_agent_loop.__file__).with_suffix(".yaml"))
    main_ppo.auto_set_device(config)
    reference, critic = main_ppo.need_reference_policy(config), main_ppo.need_critic(config)
    main_ppo.validate_config(config=config, use_reference_policy=reference, use_critic=critic)
    with verl_signals.last_save_at_sigterm():
        main_ppo.run_ppo(config, task_runner_class=ray.remote(TaskRunner))


if __name__ == "__main__":
    hydra.main("pkg://verl.trainer.config", "ppo_trainer", version_base=None)(train)()
