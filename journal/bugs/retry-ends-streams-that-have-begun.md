# Another client's retry ends streams that no SDK retries (partly open)

**Found by** a model trying to break [the fix for retries among open tries](retry-is-taken-for-another-clients.md).

**How it showed.** Eight equal streams had had a keep-alive event when a ninth client's retry came. All eight raised, where one had before that fix.

**Cause.** A stream that has begun can only fail with an event, which no SDK retries. The shard ended every open try.

**Fix.** [The shard knows which streams have begun](lost-word-leaves-a-given-up-try.md). It ends the latest try, and of the others only those that have not.

**Still open.** Two runs send the same bytes: streams get their keep-alives, which are acknowledged, and a request with the count 1 arrives.

- In one, it is another client's, whose first try was lost. Every stream must go on, so ending the latest makes an agent raise.
- In the other, a proxy took the keep-alive and hides that its client timed out. That stream must end, so sparing all but the latest can leave an unseen row.

**What failed.** Sparing the latest too, if there are several, was built. When four clients time out together behind such a proxy and retry, it leaves all four first tries
to become rows. The present rule leaves none, since each retry ends one.

**Test.** `tests/cluster/test_long_calls.py`, `test_another_clients_retry_spares_the_streams_that_no_sdk_would_retry`, whose second case is expected to fail. In `tests/core/test_repeats.py`,
`test_streams_whose_keep_alives_a_proxy_kept_are_ended_by_their_retries`, and `test_a_retry_ends_its_own_stream_that_has_begun_beside_a_later_one`, which is expected to fail.
