#!/usr/bin/env bash
# verl's trainer on a CPU, through rollbook. Further arguments go to verl.
#     MODEL_SERVER=http://127.0.0.1:8000 examples/trainers/verl_on_cpu.sh run1 MODEL prompts.jsonl
set -euo pipefail
export PYTHONPATH=$(cd "$(dirname "$0")" && pwd)${PYTHONPATH:+:$PYTHONPATH}
export VERL_USE_EXTERNAL_MODULES=${VERL_USE_EXTERNAL_MODULES:-verl_on_cpu} VERL_ENGINE_DEVICE=cuda
actor=actor_rollout_ref.actor rollout=actor_rollout_ref.rollout model=actor_rollout_ref.model

exec python -m rollbook.trainers.verl \
    +rollbook.cluster="$1" +rollbook.agent=brief_agent.agent \
    $model.path="$2" data.train_files="$3" data.val_files="$3" \
    algorithm.adv_estimator=grpo data.train_batch_size=2 $rollout.n=2 $actor.ppo_mini_batch_size=2 \
    data.max_response_length=32 trainer.total_epochs=1 trainer.save_freq=1 trainer.val_before_train=false \
    trainer.logger=[console] trainer.device=cpu trainer.n_gpus_per_node=1 data.dataloader_num_workers=0 \
    $actor.strategy=fsdp2 $actor.ppo_micro_batch_size_per_gpu=2 $actor.use_torch_compile=false \
    $actor.fsdp_config.use_torch_compile=false $model.use_remove_padding=false $model.use_fused_kernels=false \
    +$model.override_config.attn_implementation=sdpa +$actor.fsdp_config.mixed_precision.param_dtype=fp32 \
    $rollout.name=outside $rollout.tensor_model_parallel_size=1 $rollout.log_prob_micro_batch_size_per_gpu=2 \
    $rollout.calculate_log_probs=true $rollout.agent.num_workers=1 reward.num_workers=1 \
    transfer_queue.backend.SimpleStorage.num_data_storage_units=1 trainer.v1.sampler.poll_interval=0.1 \
    ray_kwargs.ray_init.num_cpus=8 +ray_kwargs.ray_init.num_gpus=1 +ray_kwargs.ray_init.address=local \
    +ray_kwargs.ray_init.include_dashboard=false +ray_kwargs.ray_init.object_store_memory=200000000 \
    "${@:4}"
