"""How often a model writes the same reply twice, by how unlikely that reply is. See journal/marks.md.

It needs `torch` and `transformers`: python journal/experiments/echoes.py [MODEL]
"""

import math
import sys
from collections import Counter
from itertools import pairwise, product

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

DRAWS, TOKENS = 64, 40
BITS = 0, 8, 16, 24, 32, 48, math.inf
ROLES = (
    "You are a shell agent. Answer with one command and nothing else.",
    "You play a text game. Say your next action in a few words.",
    "You are a coding agent. Say in one sentence what you will do next.",
)
TURNS = (
    "The tests fail with ModuleNotFoundError: No module named 'yaml'.",
    "You are in a kitchen. There is a closed fridge and a door to the north.",
    "List the files here.",
    "All 12 tests pass. Are you done?",
    "The command printed nothing.",
    "Permission denied: /etc/hosts",
)


def draws(model, tokenizer, role, turn, temperature):
    """Each reply that ended by itself, with its bits. They are from before the temperature, as in vLLM."""
    messages = [{"role": "system", "content": role}, {"role": "user", "content": turn}]
    prompt = tokenizer.apply_chat_template(
        messages, add_generation_prompt=True, return_tensors="pt", return_dict=True
    )
    made = model.generate(
        **prompt,
        do_sample=True,
        temperature=temperature,
        top_k=0,
        max_new_tokens=TOKENS,
        num_return_sequences=DRAWS,
        return_dict_in_generate=True,
        output_logits=True,
    )
    scores = model.compute_transition_scores(made.sequences, made.logits, normalize_logits=True)
    for ids, logprobs in zip(made.sequences[:, -scores.shape[1] :].tolist(), scores.tolist(), strict=True):
        if tokenizer.eos_token_id in ids:
            size = ids.index(tokenizer.eos_token_id) + 1
            yield tokenizer.decode(ids[:size]), -sum(logprobs[:size]) / math.log(2)


def main(name="HuggingFaceTB/SmolLM2-135M-Instruct"):
    torch.manual_seed(0)
    model, tokenizer = AutoModelForCausalLM.from_pretrained(name).float(), AutoTokenizer.from_pretrained(name)
    print("temperature, bits, replies, also drawn for that prompt, also drawn for another")
    for temperature in 1.0, 0.6:
        replies = [
            (prompt, *reply)
            for prompt in product(ROLES, TURNS)
            for reply in draws(model, tokenizer, *prompt, temperature)
        ]
        here, anywhere = Counter(each[:2] for each in replies), Counter(each[1] for each in replies)
        for low, high in pairwise(BITS):
            band = [(prompt, text) for prompt, text, bits in replies if low <= bits < high]
            again = sum(here[each] > 1 for each in band)
            elsewhere = sum(anywhere[each[1]] > here[each] for each in band)
            print(temperature, f"{low} to {high}", len(band), again, elsewhere, sep=", ", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
