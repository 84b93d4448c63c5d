# A span lacked the model's default penalties

**Found by** an outside tester, a model.

**How it showed.** vLLM applied a default `presence_penalty` of 1.5, and the span showed none.

**Cause.** The list of settings that a server takes from its model lacked the two penalties.

**Fix.** vLLM's list has them. Where it does not show its defaults, a request that leaves one out has `"defaults": "unknown"`.

**Test.** `tests/engines/test_like_the_engine.py`, `test_a_span_shows_what_the_server_took_from_its_model_or_that_it_is_unknown`.
