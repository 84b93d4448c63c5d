"""Notes each sample as verl gives it to the actor's update."""

import os
import time
from pathlib import Path

import transfer_queue
from verl.trainer.ppo.checkpoint_callback import CheckpointCallback
from verl.trainer.ppo.v1.agent_loop_tq import AgentLoopManagerTQ
from verl.trainer.ppo.v1.trainer_base import PPOTrainer
from watched_agent import GRADED, note

FIELDS = ["input_ids", "response_mask", "rollout_log_probs", "old_log_probs", "rm_scores", "advantages"]
FIELDS += ["extra_fields"]
update_actor, warm_up = PPOTrainer._update_actor, PPOTrainer._add_async_warmup_batches
dispatch, save_queue = AgentLoopManagerTQ.generate_sequences, transfer_queue.save_checkpoint


def noted_update(trainer, batch, metrics):
    keys = [key for key, tag in zip(batch.keys, batch.tags, strict=True) if not tag.get("is_padding")]
    data = transfer_queue.kv_batch_get(keys=keys, partition_id="train", select_fields=FIELDS)
    for ids, mask, logprobs, scores, rewards, advantages, extra in zip(
        *(list(data[name]) for name in FIELDS), strict=True
    ):
        prompt = [0] * (len(ids) - len(mask))
        note(
            "trained-verl",
            step=trainer.global_steps,
            rollout=extra["rollout"],
            reward=rewards.sum().item(),
            advantage=advantages[0].item(),
            ids=ids.tolist(),
            mask=prompt + mask.tolist(),
            logprobs=prompt + logprobs.tolist(),
            scores=prompt + scores.tolist(),
            versions=[extra["min_global_steps"], extra["max_global_steps"]],
        )
    return update_actor(trainer, batch, metrics)


def prompts():
    tags = (transfer_queue.kv_list("train") or {}).get("train", {})
    return {key: tag for key, tag in tags.items() if tag.get("is_prompt")}


def noted_dispatch(manager, batch):
    """A worker writes each tag back whole, so by now it must be right."""
    note("dispatched", **{key: tag["global_steps"] for key, tag in prompts().items()})
    return dispatch(manager, batch)


def noted_warm_up(trainer, batches):
    """It comes just after a resumed job has issued its unfinished prompts again."""
    note("ages", **{key: tag["global_steps"] for key, tag in prompts().items()})
    return warm_up(trainer, batches)


def end_first_prompt():
    Path(os.environ["NOTES"], "graded").touch()
    deadline = time.monotonic() + 600
    while prompts()["step1-0"]["status"] != "finished":
        assert time.monotonic() < deadline
        time.sleep(0.1)


def save_queue_late(*arguments, metadata):
    if metadata["global_steps"] == 1:
        end_first_prompt()
    return save_queue(*arguments, metadata=metadata)


class Watcher(CheckpointCallback):
    def __init__(self, config):
        PPOTrainer._update_actor, PPOTrainer._add_async_warmup_batches = noted_update, noted_warm_up
        AgentLoopManagerTQ.generate_sequences = noted_dispatch
        if "SLOW_WEIGHTS" in os.environ:  # The first prompt ends while they are written.
            transfer_queue.save_checkpoint = save_queue_late

    def on_save(self, global_step, **_):
        if GRADED and global_step == 1:  # The first prompt ends between the save and the end of the step.
            end_first_prompt()
