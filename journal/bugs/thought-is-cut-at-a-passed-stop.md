# A thought is cut at a stop string that did not count

**Found by** a model comparing aborted replies with whole ones, on a real vLLM 0.32.

**How it showed.** With `min_tokens`, a continued reply that stopped in a tool call lost the end of its reasoning.

**Cause.** With no text, the stop was taken to be in the reasoning, where an earlier one had been let pass.

**Fix.** The reasoning is cut only if the reply's text ends with it.

**Cost.** None.

**Test.** `tests/engines/test_continuation.py`, `test_a_stop_string_that_min_tokens_let_pass_stays_in_the_thought`.
