"""Notes each sample as verl gives it to the actor's update."""

import transfer_queue
from verl.trainer.ppo.checkpoint_callback import CheckpointCallback
from verl.trainer.ppo.v1.trainer_base import PPOTrainer
from watched_agent import note

FIELDS = ["input_ids", "response_mask", "rollout_log_probs", "old_log_probs", "rm_scores", "extra_fields"]
update_actor = PPOTrainer._update_actor


def noted_update(trainer, batch, metrics):
    keys = [key for key, tag in zip(batch.keys, batch.tags, strict=True) if not tag.get("is_padding")]
    data = transfer_queue.kv_batch_get(keys=keys, partition_id="train", select_fields=FIELDS)
    for ids, mask, logprobs, scores, rewards, extra in zip(
        *(list(data[name]) for name in FIELDS), strict=True
    ):
        prompt = [0] * (len(ids) - len(mask))
        note(
            "trained-verl",
            step=trainer.global_steps,
            rollout=extra["rollout"],
            reward=rewards.sum().item(),
            ids=ids.tolist(),
            mask=prompt + mask.tolist(),
            logprobs=prompt + logprobs.tolist(),
            scores=prompt + scores.tolist(),
            versions=[extra["min_global_steps"], extra["max_global_steps"]],
        )
    return update_actor(trainer, batch, metrics)


class Watcher(CheckpointCallback):
    """It is only a way into the trainer's process."""

    def __init__(self, config):
        PPOTrainer._update_actor = noted_update
