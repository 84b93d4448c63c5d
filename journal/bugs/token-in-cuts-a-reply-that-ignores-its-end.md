# Token-in mode cuts a reply that has `ignore_eos`

**Found by** a model listing known bugs.

**How it showed.** A tool call after an end token was not served, and the next prompt lost what followed that token. An end token at the limit was hidden although special tokens were to show.

**Cause.** The `renderers` library takes an end token for the end of the reply.

**Fix.** The library gets the reply without its inner end tokens, and the prompt gets the reply's own.

**Cost.** None.

**What failed.** One difference stays: a vLLM with a tool parser hides special tokens that the request asked to see, and token-in mode shows them.

**Test.** `tests/engines/test_formats.py`, `test_with_ignore_eos_a_reply_counts_past_the_end_of_its_turn`.
