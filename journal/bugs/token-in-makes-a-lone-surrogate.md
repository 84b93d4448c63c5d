# Token-in mode turns an escape in a tool call into a lone surrogate

**Found by** a model testing engines and dialects from outside.

**How it showed.** The model wrote `\ud83d` in its arguments. OpenAI's SDK could not send the history back, and Anthropic's raised on the stream.

**Cause.** The arguments were decoded, and written again without escapes.

**Fix.** A lone surrogate is written as its escape. When such arguments are rendered again, it becomes U+FFFD, as in any other text.

**Cost.** None.

**Test.** `tests/engines/test_formats.py`, `test_the_escape_of_a_lone_surrogate_in_a_call_stays_an_escape`.
