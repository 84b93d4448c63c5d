# Tokens that were to be named by id are named by text after an abort

**Found by** a model testing the fix for vLLM's own tool grammar from outside, on a real vLLM 0.32.

**How it showed.** With tools and `return_tokens_as_token_ids`, 52 of a reply's 72 logprobs named their token by its text. The ledger was right.

**Cause.** The rest of such a reply went to `/inference/v1/generate`, which lacks that field.

**Fix.** Such a request goes on at the text endpoint.

**Cost.** If it also has a grammar or an image, it starts again.

**What failed.** On paper. The worker could rename the sampled tokens, but it has no ids for `top_logprobs`.

**Test.** `tests/engines/test_hard_continuations.py`, `test_tokens_that_are_to_be_named_by_id_avoid_the_route_that_names_them_by_text`.
