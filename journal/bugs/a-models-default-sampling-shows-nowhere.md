# A model's default sampling showed nowhere

A request with no temperature is sampled as the model's `generation_config.json` says: 0.6 for Qwen3, with top-p 0.95 and top-k 20. Its span had none of those, and the manual said to read the temperature there.
So a trainer assumed 1, and its importance ratios were wrong.

vLLM's `/render` shows its defaults, so a span now has them. SGLang shows them on no route. Its temperature can be measured, as the ratio of a gap between two logprobs with and without one,
but that is only as exact as two forward passes are alike, and gives no top-p. So the doctor reports it, and the span says `"defaults": "unknown"`. Writing `"unknown"` in place of each number would have broken
every reader of `temperature`, even for models with no defaults.

Tests: `tests/engines/test_like_the_engine.py`.
