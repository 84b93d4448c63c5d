# A saved or aborted reply outgrows `SGLANG_MAX_NEW_TOKENS_LIMIT`

**Found by** a model listing known bugs.

**How it showed.** Each piece got the cap anew.

**Cause.** The worker did not know the cap.

**Fix.** In part. With `SGLANG_EXPOSE_OWN_ENV_VARS=1`, `/server_info` shows it, and it then counts the whole reply.

**What failed.** Otherwise nothing shows it. SGLang lowers `min_tokens` to the cap in silence, where vLLM names its own. A piece that ends early may instead have met the limit of the KV memory, and a reply that ends by itself shows nothing.

**Test.** `tests/engines/test_continuation.py`, `test_sglangs_cap_counts_the_whole_reply`. Its case without that variable is expected to fail.
