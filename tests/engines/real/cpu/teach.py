"""teach.py MODEL FOLDER: saves a model that has learned some replies by heart, beside the folder's tokenizer.

Standard input has a JSON list of prompts and replies.
"""

import json
import sys

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

MOST_STEPS = 100
SURE = 0.5
"""A token that is likelier than this is the one that a greedy engine draws."""

name, folder = sys.argv[1:]
torch.manual_seed(0)
torch.set_num_threads(1)  # More only wait for each other on a busy machine.
tokenizer, model = AutoTokenizer.from_pretrained(folder), AutoModelForCausalLM.from_pretrained(name)
rows = model.resize_token_embeddings(len(tokenizer), mean_resizing=False).weight.data
for new, old in map(tokenizer.convert_tokens_to_ids, (["<|im_start|>", "###"], ["<|im_end|>", "|"])):
    rows[new], rows[old] = rows[old].clone(), rows.mean(0)  # A token from scratch takes minutes to learn.
model.config.eos_token_id = model.generation_config.eos_token_id = tokenizer.eos_token_id
lessons = [[tokenizer.encode(text) for text in lesson] for lesson in json.load(sys.stdin)]
optimizer = torch.optim.Adam(model.parameters(), lr=3e-4)


def logprobs_of(prompt, reply):
    logits = model(torch.tensor([prompt + reply[:-1]]), logits_to_keep=len(reply)).logits[0]
    return logits.log_softmax(-1)[range(len(reply)), reply]


for _ in range(MOST_STEPS):
    logprobs = torch.cat([logprobs_of(*lesson) for lesson in lessons])
    if logprobs.min().exp() > SURE:
        break
    optimizer.zero_grad()
    (-logprobs.mean()).backward()
    optimizer.step()
else:
    sys.exit(f"{name} did not learn its replies in {MOST_STEPS} steps.")
model.save_pretrained(folder)
