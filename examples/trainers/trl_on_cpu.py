"""TRL's GRPO trainer on a CPU, through rollbook. Kill it at any time, and run it again.

MODEL_SERVER=http://127.0.0.1:8000 python examples/trainers/trl_on_cpu.py run1 MODEL prompts.jsonl
"""

import os
import sys

from brief_agent import agent
from datasets import Dataset
from reload_weights import reload_weights
from trl import GRPOConfig

from rollbook.trainers.trl import RollbookGRPOTrainer

cluster, model, prompts = sys.argv[1:]
settings = GRPOConfig(
    output_dir="checkpoints/trl",
    use_cpu=True,
    bf16=False,
    num_train_epochs=1,
    num_generations=2,
    per_device_train_batch_size=4,
    max_completion_length=32,
    save_steps=1,
    save_total_limit=2,
)
trainer = RollbookGRPOTrainer(
    model,
    args=settings,
    train_dataset=Dataset.from_json(prompts),
    cluster=cluster,
    agent=agent,
    sync_weights=lambda trainer: reload_weights(
        os.environ["MODEL_SERVER"], trainer.model.state_dict().items()
    ),
)
trainer.train(resume_from_checkpoint=True)
