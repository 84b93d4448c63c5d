"""Getting sampling masks and top logprobs from an engine, which gives them only on some of its routes."""
