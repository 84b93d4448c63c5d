# In token-in mode on SGLang, logprobs have wrong bytes

**Found by** a model testing the engines and dialects from outside.

**How it showed.** Each byte of `狐狸` was encoded twice. Samples were right.

**Cause.** SGLang names a part of a character in Latin-1, and the worker encoded the name as UTF-8.

**Fix.** The token's id says which it is. An alternative has no id, so if its name could be either, its `bytes` are null.

**Test.** `tests/engines/test_chat_defaults.py`, `test_logprobs_have_the_bytes_of_the_tokens_that_sglang_names_in_latin_1`.
