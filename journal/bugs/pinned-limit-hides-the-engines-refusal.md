# With a pinned `max_tokens`, a gateway's 404 hides the engine's refusal

**Found by** a model testing the clients from outside.

**How it showed.** Behind a gateway with no `/models`, a prompt near the end of the context got a 404 in place of the 400 on which agents shorten their histories.

**Cause.** To [lower the limit](pinned-limit-refuses-prompts-that-fit.md) the worker asks for the context's length, and it passed that question's refusal on.

**Fix.** With no listing, the agent gets the engine's own 400.

**Cost.** None. Behind such a gateway the limit still cannot be lowered.

**Test.** `tests/engines/test_continuation.py`, `test_a_pinned_limit_behind_a_gateway_with_no_models_gets_the_engines_own_refusal`.
