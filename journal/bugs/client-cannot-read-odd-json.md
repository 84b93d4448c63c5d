# An answer with `1e999` or a lone surrogate is unreadable to the client

**Found by** models testing the Python clients and bad input from outside.

**How it showed.** `get_checkpoint` and `explain(messages=True)` asked whether the URL was a worker's.

**Cause.** Only listings had the lenient second decoder.

**Fix.** Single answers are decoded as a listing's lines are.

**Cost.** None.

**Test.** `tests/client/test_client.py`, `test_an_answer_may_hold_an_infinity_or_a_lone_surrogate`.
