# What an engine's chat endpoint cannot do or does not say

**Found by** a model listing known bugs.

**How it showed.** A reply that ends in an unknown 500 is drawn again. SGLang's NaN after a tool call is served.

**Cause.** SGLang writes an end token over the NaN's, and erases `matched_stop` once a call has parsed, so that answer equals a sound one.

**Fix.** None. Token-in mode avoids the second.

**Cost.** None.

**What failed.** On paper only. `return_meta_info` does not keep the NaN's mark: in SGLang 0.5.23 it returns the very object from which that was erased.

**Test.** Expected to fail, in `tests/engines/`: `test_nan_that_ends_a_reply_after_a_tool_call_is_noticed`.
