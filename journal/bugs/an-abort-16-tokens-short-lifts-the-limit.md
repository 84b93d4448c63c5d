# An abort 16 tokens short of the limit lifts the limit

**Found by** a model testing clients from outside, on vLLM 0.32.

**How it showed.** A reply with tools and `max_tokens` 32 was served and trained on with 152 tokens.

**Cause.** The rest of an aborted reply gets its settings from vLLM's `render` route, which leaves out any that has its default. That of `max_tokens` is 16. The route that generates takes a missing limit to mean the whole context.

**Fix.** The worker puts the 16 back. That is the only setting whose absence vLLM's source treats so.

**Cost.** None.

**Test.** `tests/engines/test_hard_continuations.py`, `test_a_reply_with_tools_keeps_its_limit_however_much_of_it_is_left`.
