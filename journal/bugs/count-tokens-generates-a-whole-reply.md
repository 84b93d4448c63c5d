# `count_tokens` generates a whole reply

**Found by** a model testing limits and bad input from outside.

**How it showed.** With `max_completion_tokens: 30000`, a cancelled rollout's key had the engine generate that many tokens, in a pause, with no row.

**Cause.** The route set `max_tokens` to 1 and passed every other field on.

**Fix.** It passes on only the fields that shape the prompt.

**Cost.** None.

**Test.** `tests/front/test_model_api.py`, `test_a_count_asks_for_one_token_whatever_else_the_request_says`.
