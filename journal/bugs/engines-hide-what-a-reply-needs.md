# What an engine's chat endpoint cannot do or does not say

**Found by** a model listing known bugs.

**How it showed.** A reply that ends in an unknown 500 is drawn again. SGLang's NaN after a tool call is served. In chat mode, text that spells a control token becomes that token.

**Cause.** SGLang writes an end token over the NaN's, and erases `matched_stop` once a call has parsed, so that answer equals a sound one. A chat endpoint tokenises its template and the messages as one text.

**Fix.** None. Token-in mode avoids the last two.

**Cost.** None.

**What failed.** On paper only. `return_meta_info` does not keep the NaN's mark: in SGLang 0.5.23 it returns the very object from which that was erased.
Recent releases of both engines take a prompt of ids at the chat endpoint, so the worker could send such text as plain tokens. It would have to learn the control tokens and tokenise
through the server, which is token-in mode over again. So a server could fix it, but that was not tried. vLLM 0.32's `/tokenize` has no switch that keeps such text plain,
and it ignores a prompt of ids beside an image.

**Test.** Expected to fail, in `tests/engines/`: `test_nan_that_ends_a_reply_after_a_tool_call_is_noticed` and
`test_a_control_token_that_a_file_spells_stays_text_in_chat_mode_too`.
