# A null `top_logprobs` gets a 502 on vLLM

**Found by** a model testing engines and dialects from outside.

**How it showed.** OpenAI's SDK sends the null for `top_logprobs=None`, and the call got `bad_upstream_reply`.

**Cause.** Some releases of vLLM compute no logprobs if that field is null, and the worker passed it on beside its own request for them.

**Fix.** The null is dropped.

**Cost.** None.

**Test.** `tests/front/test_model_api.py`, `test_a_null_top_logprobs_does_not_reach_the_engine`.
