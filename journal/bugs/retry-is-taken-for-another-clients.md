# A retry with no key is taken for another client's (partly open)

**Found by** a model's independent check, and shown again with the stock SDK by another.

**How it showed.** In best-of-2, one client's first connection was refused. Its retry was replayed the other's reply, so the two had one sample. A retry can also
replace another client's open call, and leave its own given-up try to become a row.

**Cause.** A try with the count 0 is answered, and one with the count 1 arrives. That is also what one client sends when it gives up just as its reply comes.
The first run needs a new call and the second a replay, and the server sees the same bytes in both.

**Fix.** A retry that could be that of several open tries ends them all. The live clients get a 503, and the retries adopt the generations, so nothing is drawn again.
Among delivered replies it gets the one that was delivered last. A reply with a receipt or an ack is not replayed to a retry with no key, and no delivered reply is replayed to the
retry of a try that was turned away.

**Cost.** Each other open sample spends a retry, so [more run out of them](lost-tries-spend-other-clients-retries.md). [The rules compared](../keyless-retries.md#a-retry-among-several-open-tries).

**Still open.** In both cases the other run sends the same bytes.

- A retry whose first try was lost is replayed another's reply. Never replaying a delivered reply ends that, but [adds unseen rows](../keyless-retries.md#a-try-that-comes-after-its-retrys-answer)
  to every harness, where shared samples need equal requests.
- A retry is taken for that of a client which has just left for good, or is replayed the wrong one of several delivered replies. Its own try is then a row. Ending the open tries
  even after a client has left was built and measured: it spared 2 rows in 40,000, and left 10 more clients with no reply.

**Test.** `tests/cluster/test_overtaking.py`, `test_a_retry_among_equal_requests_leaves_no_unseen_row_and_draws_nothing_again`. In `tests/core/test_repeats.py`,
`test_a_retry_ends_every_try_that_may_be_its_own_and_loses_no_generation`, and two that are expected to fail:
`test_a_retry_ends_its_own_try_though_another_client_has_left_for_good` and `test_a_retry_whose_first_try_was_lost_is_not_replayed_another_clients_reply`.
