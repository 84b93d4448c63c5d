# After an abort on vLLM the text is not that of the tokens

**Found by** a model testing engines and dialects from outside.

**How it showed.** The stop string `\n` stayed in the text if the last token was `\n\n`. A special token showed after a character that the abort had torn. If
`/detokenize` failed once, that character became two U+FFFD.

**Cause.** The parsed text was cut at the last stop string. vLLM's `/detokenize` keeps special tokens, and its text replaced the engine's. A failure of it was
taken for a whole character.

**Fix.** The text is cut at the first stop string that `min_tokens` did not let pass. Tokens that the engine hid are left out of the question. The question is
asked three times, and with no answer a reply that may be torn starts again.

**Cost.** None.

**Test.** `tests/engines/test_continuation.py`, `test_a_last_token_that_has_the_stop_string_twice_is_cut_at_the_first` and the two tests of a torn character.
