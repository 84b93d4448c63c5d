# Some replies that were drawn again do not say so

**Found by** a model reading the code for an outside test.

**How it showed.** `restarts` stayed 0 after a 503 in mid-generation. It did so too after the abort of a retracted request on SGLang with routed experts, which by its source drops the tokens.

**Cause.** Both look like a request that never began.

**Fix.** Either counts if it comes over five seconds after the request. So a long wait in a queue may count too.

**Test.** `tests/engines/test_side_requests.py`, `test_a_late_try_that_may_hide_its_tokens_is_among_the_restarts`.
