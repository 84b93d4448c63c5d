# Token-in mode shows a system message that has expired

**Found by** a model listing known bugs.

**How it showed.** A message with `clear_at` stayed in every later prompt, where chat mode removed it.

**Cause.** It was among the parent's tokens.

**Fix.** The request at which it expires is rendered in full.

**Cost.** The sample splits there, as in chat mode.

**Test.** `tests/engines/test_token_in.py`, `test_a_system_message_that_has_expired_leaves_the_prompt`.
