# In token-in mode `count_tokens` is not exact

**Found by** a model testing engines and dialects from outside.

**How it showed.** It said 78 for a request whose prompt had 2,199 tokens.

**Cause.** The call extends its parent's tokens, which have the earlier reasoning. The count named no parent, so its history was rendered afresh.

**Fix.** The count looks for the quoted reply among the rollout's, and extends that call's tokens.

**Cost.** A count in token-in mode reads the ledger. Past 4,096 calls in a rollout it is still of the history as rendered.

**Test.** `tests/engines/test_token_in.py`, `test_a_count_is_of_the_prompt_that_extends_the_parent`.
