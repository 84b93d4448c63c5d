# On SGLang, a NaN after a tool call is served as an end token

**Found by** a model listing known bugs.

**How it showed.** Such a reply was recorded and trained on.

**Cause.** SGLang puts an end token in place of one outside the vocabulary, and erases its word of that once a call has parsed.

**Fix.** By its source the logprobs keep the broken id, which spells nothing. A reply that ends so gets 502 `numerical_failure`. No real engine was made to do it.

**Test.** `tests/engines/test_setbacks.py`, `test_nan_that_ends_a_reply_after_a_tool_call_is_noticed`.
