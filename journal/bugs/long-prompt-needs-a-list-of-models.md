# In token-in mode a long prompt fails if `/v1/models` does

**Found by** a model reviewing the fixes to engines.

**How it showed.** Behind a gateway that answers that path with a 500, a prompt of over half a MiB got a 503.

**Cause.** The check of its size did without the model's context only after a 4xx.

**Fix.** It does without after any failure.

**Cost.** Such a prompt first waits for four tries.

**Test.** `tests/engines/test_chat_defaults.py`, `test_a_long_text_is_served_behind_a_gateway_that_lists_no_models`.
