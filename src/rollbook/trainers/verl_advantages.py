"""Counts a rollout's reward once in its group, however many samples it has. verl does so only for GRPO."""

from typing import Any

from verl.trainer.ppo.v1 import utils

BY_GROUP = (
    *("grpo", "grpo_vectorized", "grpo_passk", "gpg"),
    *("rloo", "rloo_vectorized", "reinforce_plus_plus_baseline"),
)
"""The estimators that compare only a group's rewards, and give all of a sample's tokens one advantage."""
BY_SAMPLE = "gae", "reinforce_plus_plus", "remax", "opo"
"""Those whose baseline does not depend on how a rollout is split."""


def by_rollout(data: Any, *, adv_estimator: str, **options: Any) -> Any:
    estimate = utils.compute_advantage
    utils.compute_advantage = lambda data, **given: estimate(data, **given | {"adv_estimator": adv_estimator})
    try:
        as_if = "grpo" if adv_estimator in BY_GROUP else adv_estimator
        return utils.compute_advantage_for_multi_trajectories(data, adv_estimator=as_if, **options)
    finally:
        utils.compute_advantage = estimate
