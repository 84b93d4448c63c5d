# vLLM's NaN is blamed on the agent, or drawn again

**Found by** a model testing engines and dialects from outside.

**How it showed.** A reply with a NaN logprob got the agent a 400. After an abort it was started again and trained on.

**Cause.** vLLM answers any `ValueError` with a 400, and its JSON encoder raises one on NaN. The worker read no 4xx. It also restarted an aborted piece whose
logprobs showed NaN.

**Fix.** Both end the call with 502 `numerical_failure`. Only the encoder's own words count in a 4xx, since a refusal may quote the request.

**Cost.** None.

**Test.** `tests/engines/test_setbacks.py`, `test_a_failure_that_depends_on_what_was_generated_ends_the_call`.
