# On SGLang an aborted reply goes on past its end

**Found by** a model testing engines and dialects from outside.

**How it showed.** With 15 pauses, 20 to 35 of about 600 short replies went on past their end token or stop string. The agent got an invented user turn, and it
was trained on.

**Cause.** SGLang runs one more step for an aborted request and reports `abort` whatever that step made: `update_finish_state` returns on `to_finish` before it
looks at the tokens. The worker took every aborted reply for unfinished.

**Fix.** After each of SGLang's aborts the worker looks for the limit, a stop string and an end token among the last 32 tokens, since a speculative step has
several, and cuts the reply there. SGLang lists its end tokens nowhere. So the worker remembers those that whole replies ended on, and has the server generate
any other special token to see whether it stops. If it cannot tell, the reply starts again.

**Cost.** Two more `/detokenize` questions for each abort on SGLang. This follows SGLang's source, and no real SGLang was run.

**Failed attempts.** Dropping the last token and drawing it again was considered. It needs no question, but misses an ending inside a speculative step.

**Test.** `tests/engines/test_continuation.py`, `test_an_ending_in_the_step_that_sglang_adds_to_an_abort_counts` and
`test_sglang_is_asked_which_special_token_ends_a_reply`.
