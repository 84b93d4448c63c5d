"""Gives verl's estimators whole rollouts, however many samples each has, and none of verl's padding."""

from typing import Any

import numpy as np
from verl import DataProto
from verl.trainer.ppo.trainer_utils import compute_advantage

BY_GROUP = (
    *("grpo", "grpo_vectorized", "grpo_passk", "gpg", "opo"),
    *("rloo", "rloo_vectorized", "reinforce_plus_plus_baseline"),
)
"""The estimators that need only each rollout's reward and length, and give all its tokens one advantage."""
BY_SAMPLE = "gae", "reinforce_plus_plus", "remax"
"""Those whose baseline does not depend on how a rollout is split."""
_PADDING = "pad"
"""Opens the key of each row that verl adds to fill its mini-batches."""


def by_rollout(data: Any, *, batch_keys: list[str], adv_estimator: str, **options: Any) -> Any:
    """Takes the place of verl's `compute_advantage_for_multi_trajectories`."""
    if adv_estimator not in BY_GROUP:
        return compute_advantage(data, adv_estimator=adv_estimator, **options)
    rollouts, mask = _rows_of_rollouts(batch_keys), data.batch["response_mask"]
    whole = compute_advantage(_joined(data, rollouts), adv_estimator=adv_estimator, **options)
    by_row = whole.batch["advantages"].new_zeros(len(mask))
    for rows, advantage in zip(rollouts, whole.batch["advantages"][:, 0], strict=True):
        by_row[rows] = advantage
    # Not a product, since OPO gives NaN to a group that has no trained token.
    data.batch["advantages"] = data.batch["returns"] = by_row[:, None].where(mask.bool(), 0)
    return data


def _rows_of_rollouts(keys: list[str]) -> list[list[int]]:
    """Each rollout's rows, in the order of its samples. A key is `{prompt}_{rollout}_{sample}`."""
    rollouts: dict[str, dict[int, int]] = {}
    for row, key in enumerate(keys):
        rollout, _, sample = key.rpartition("_")
        if not key.startswith(_PADDING):
            rollouts.setdefault(rollout, {})[int(sample)] = row
    return [[rows[sample] for sample in sorted(rows)] for rows in rollouts.values()]


def _joined(data: Any, rollouts: list[list[int]]) -> Any:
    """A row for each rollout, with its last sample's score, and all its samples' tokens and KL penalties."""
    scores = data.batch["token_level_scores"]
    penalties = (scores - data.batch["token_level_rewards"]).sum(-1)
    trained = data.batch["response_mask"].sum(-1)
    lengths = trained.new_tensor([trained[rows].sum() for rows in rollouts])
    mask = lengths.new_ones(max(int(lengths.max()), 1)).cumsum(0) <= lengths[:, None]
    rewards = penalties.new_zeros(mask.shape)
    rewards[:, 0] = rewards.new_tensor([scores[rows[-1]].sum() - penalties[rows].sum() for rows in rollouts])
    prompts = np.asarray(data.non_tensor_batch["uid"])[[rows[0] for rows in rollouts]]
    return DataProto.from_dict(
        {"token_level_rewards": rewards, "response_mask": mask.long()}, {"uid": prompts}
    )
