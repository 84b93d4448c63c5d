# What an engine's chat endpoint cannot do or does not say

**Found by** a model listing known bugs.

**How it showed.** An aborted reply with a grammar, a penalty or an image is drawn again, which favours short ones. So is one that ends in an unknown 500. SGLang's NaN
after a tool call is served. In chat mode, text that spells a control token becomes that token.

**Cause.** No engine takes earlier tokens as output, or token ids with images. SGLang erases `matched_stop` once a call has parsed, so that answer equals a sound
one. A chat endpoint tokenises its template and the messages as one text.

**Fix.** None. Pauses that abort nothing avoid the first, and token-in mode the last two.

**Cost.** None.

**What failed.** On paper only. `logit_bias` could stand in for the earlier tokens' frequency penalty, but not for a presence penalty, which would count twice.
Refusing in place of drawing again selects in the same way, since the agent then asks again.

**Test.** Expected to fail, in `tests/engines/`: `test_no_aborted_reply_is_drawn_again`, `test_nan_that_ends_a_reply_after_a_tool_call_is_noticed` and
`test_a_control_token_that_a_file_spells_stays_text_in_chat_mode_too`.
