# On SGLang in chat mode, `parallel_tool_calls: false` is not kept

**Found by** a model listing known bugs.

**How it showed.** The agent got every call.

**Cause.** Only vLLM's replies were cut, since only vLLM hides calls.

**Fix.** SGLang's are cut in the same way.

**Test.** `tests/engines/test_continuation.py`, `test_a_reply_that_may_make_one_call_is_cut_after_it`.
