"""Asynchronous GRPO that goes on after a kill: grpo.py CLUSTER MODEL PROMPTS.jsonl CHECKPOINTS"""

import json
import sys
from itertools import count, islice
from pathlib import Path

import torch
from brief_agent import agent
from reload_weights import reload_weights
from transformers import AutoModelForCausalLM

from rollbook import Runner

cluster, name, prompts, out = *sys.argv[1:3], Path(sys.argv[3]), Path(sys.argv[4])
model = AutoModelForCausalLM.from_pretrained(name, dtype=torch.float32)
optimizer = torch.optim.SGD(model.parameters(), lr=1e-3)
first = max((int(each.parent.name) for each in out.glob("*/weights.pt")), default=0)
with Runner(cluster, agent, out) as runner:
    if first:
        model.load_state_dict(torch.load(out / f"{first}/weights.pt"))
    runner.restore(out / str(first), first)
    tasks = enumerate(map(json.loads, prompts.read_text().splitlines()))
    groups = runner.groups(tasks, size=4, max_lag=2, per_step=2, sampling={"max_tokens": 24})
    for step in count(first):
        runner.publish(step, lambda: reload_weights(runner.servers()[0], model.state_dict().items()))
        if not (batch := list(islice(groups, 2))):
            break
        for group in batch:
            rewards = torch.tensor([each.reward for each in group.results])
            for result, advantage in zip(group.results, rewards - rewards.mean(), strict=True):
                for sample in result.samples:
                    ids, old = torch.tensor(sample.token_ids), torch.tensor(sample.logprobs[1:])
                    new = model(ids[None]).logits[0, :-1].log_softmax(-1).gather(1, ids[1:, None])[:, 0]
                    ratio = (new - old).exp()[torch.tensor(sample.loss_mask[1:]).bool()]
                    (-torch.min(ratio * advantage, ratio.clamp(0.8, 1.2) * advantage).mean()).backward()
        optimizer.step(), optimizer.zero_grad()
        runner.save(folder := out / str(step + 1), step + 1)  # Before the weights, which make it whole.
        torch.save(model.state_dict(), folder / "part"), (folder / "part").rename(folder / "weights.pt")
