# A retry with no key is taken for another client's (partly open)

**Found by** a model's independent check, and shown again with the stock SDK by another.

**How it showed.** In best-of-2, one client's first connection was refused. Its retry was replayed the other's reply, so the two had one sample. A retry can also
replace another client's open call, and leave its own given-up try to become a row.

**Cause.** A try with the count 0 is answered, and one with the count 1 arrives. That is also what one client sends when it gives up just as its reply comes.
The first run needs a new call and the second a replay, and the server sees the same bytes in both.

**Fix.** Only for what can be told apart. A reply with a receipt or an ack is no longer replayed to a retry with no key, and no delivered reply is replayed to the
retry of a try that was turned away. Keys avoid the rest.

**Cost.** None.

**What failed.** Never replaying a delivered reply ends the shared samples, but [adds unseen rows](../keyless-retries.md#a-try-that-comes-after-its-retrys-answer)
to every harness, where shared samples need equal requests. Replacing every open call with a lower count would redraw the long replies and keep the short ones, so it was not built.

**Test.** `tests/core/test_repeats.py`, `test_a_retry_is_not_replayed_a_reply_that_its_client_is_known_to_have`. The last two tests there are expected to fail.
