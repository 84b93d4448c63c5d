# After an abort, a logprob's bytes spell its token's id

**Found by** a model testing clients from outside, on vLLM 0.32.

**How it showed.** With `return_tokens_as_token_ids`, the entries after an abort had the bytes of `token_id:2988`. Samples were right.

**Cause.** The text endpoint gives no bytes, so the worker made them of the token's name.

**Fix.** A name of that form gets null bytes.

**Cost.** Those entries lack their bytes.

**What failed.** Nothing.

**Test.** `tests/engines/test_hard_continuations.py`, `test_a_token_that_the_text_endpoint_names_by_its_id_is_given_no_false_bytes`.
