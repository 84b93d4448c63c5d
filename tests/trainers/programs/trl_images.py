"""trl_images.py CLUSTER MODEL TOP_K: one step of TRL on rollouts with images. It notes each token's score."""

import sys
from base64 import b64encode
from io import BytesIO

from datasets import Dataset
from openai import AsyncOpenAI
from PIL import Image
from trl import GRPOConfig
from watched_agent import note

from rollbook.trainers import Outcome
from rollbook.trainers.trl import RollbookGRPOTrainer


def showing(colour):
    Image.new("RGBA", (64, 48), colour).save(file := BytesIO(), "PNG")
    image = {
        "type": "image_url",
        "image_url": {"url": f"data:image/png;base64,{b64encode(file.getvalue()).decode()}"},
    }
    return {"role": "user", "content": [image, {"type": "text", "text": "What colour is this?"}]}


async def agent(episode):
    async with AsyncOpenAI(base_url=episode.base_url, api_key=episode.key) as client:

        async def ask(*messages):
            return await client.chat.completions.create(
                model="m", messages=messages, extra_body=episode.sampling
            )

        first, aside = await ask(showing("red")), await ask(showing("#00ff0080"))
        said = {"role": "assistant", "content": first.choices[0].message.content}
        last = await ask(showing("red"), said, showing("blue"))
    return Outcome(len(said["content"]), last.id, [first.id, aside.id])


class Watched(RollbookGRPOTrainer):
    def _get_per_token_logps_and_entropies(self, *arguments, **options):
        scores = super()._get_per_token_logps_and_entropies(*arguments, **options)
        self.scores = scores[0].detach()
        return scores

    def _compute_loss(self, model, inputs):
        loss = super()._compute_loss(model, inputs)
        trained = (inputs["completion_mask"] * inputs["tool_mask"]).bool()
        for at, images in enumerate(inputs["images"]):
            ours, theirs = (
                each[at][trained[at]].tolist() for each in (self.scores, inputs["sampling_per_token_logps"])
            )
            note("scored", trainers=ours, engines=theirs, images=len(images), samples=len(images.by_sample))
        return loss


cluster, model, top_k = sys.argv[1:]
settings = {"use_cpu": True, "bf16": False, "max_steps": 1, "save_strategy": "no", "max_completion_length": 6}
settings |= {
    "num_generations": 2,
    "per_device_train_batch_size": 2,
    "model_init_kwargs": {"dtype": "float32"},
}
trainer = Watched(
    model,
    args=GRPOConfig("checkpoints", top_k=int(top_k), **settings),
    train_dataset=Dataset.from_list([{"prompt": [{"role": "user", "content": "Colours"}]}]),
    cluster=cluster,
    agent=agent,
    sync_weights=lambda _: None,
)
trainer.model.model.vision_model.requires_grad_(False)
trainer.train()
