"""Saves an untrained model of 0.8 million weights, with another model's tokenizer."""

import sys

from transformers import AutoTokenizer, LlamaConfig, LlamaForCausalLM

name, folder = sys.argv[1:]
tokenizer = AutoTokenizer.from_pretrained(name)
sizes = {"hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 1, "num_attention_heads": 2}
# Padded, as in real models, since the stub's masks name a token's neighbours.
rows = -(-len(tokenizer) // 32) * 32
# Large weights, so that a token's score depends on what comes before it.
config = LlamaConfig(vocab_size=rows, **sizes, tie_word_embeddings=True, initializer_range=0.5)
LlamaForCausalLM(config).save_pretrained(folder)
tokenizer.save_pretrained(folder)
