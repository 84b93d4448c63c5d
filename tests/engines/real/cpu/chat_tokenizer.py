"""chat_tokenizer.py FOLDER: GPT-2's tokenizer, with a chat template and the two tokens that it needs."""

import sys
from pathlib import Path

from transformers import AutoTokenizer

GPT2 = "distilbert/distilgpt2"
TEMPLATE = (Path(__file__).parent / "tools.jinja").read_text()


def save(folder):
    tokenizer = AutoTokenizer.from_pretrained(GPT2)
    tokenizer.add_tokens(["<|im_start|>"], special_tokens=True)
    tokenizer.add_special_tokens({"eos_token": "<|im_end|>", "pad_token": "<|im_end|>"})
    tokenizer.chat_template = TEMPLATE
    tokenizer.save_pretrained(folder)
    return tokenizer


if __name__ == "__main__":
    save(sys.argv[1])
