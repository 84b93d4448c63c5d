# A late retry ends the live call of a loop that keeps its key

**Found by** a model checking clients' records under network cuts.

**How it showed.** A loop around the SDK kept one `Idempotency-Key`. Its tries timed out, it began again from the count 0, and an old try with the count 2 then arrived. The live request got 410, which no SDK retries.

**Cause.** A higher count with the same key was taken to prove that the lower one had been given up.

**Fix.** A replaced try always gets 503 `call_replaced`, which costs a client that has gone nothing.

**Test.** `tests/core/test_repeats.py`, `test_a_replaced_try_may_ask_again`.
