# A sound reply gets 502 `wrong_tokenizer`

**Found by** a model testing engines and dialects from outside.

**How it showed.** The reply opened with 100 Amharic characters and went on in English.

**Cause.** The words in 200 characters of the engine's text were looked for in only 256 tokens.

**Fix.** If those disagree, the whole reply is decoded before the call fails.

**Cost.** None.

**Test.** `tests/engines/test_chat_defaults.py`, `test_a_reply_that_opens_with_many_tokens_to_a_character_is_no_wrong_tokenizer`.
