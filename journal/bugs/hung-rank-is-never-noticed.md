# A hung rank of a model server is never noticed

**Found by** a model listing known bugs.

**How it showed.** Its calls wait for their clients' timeouts, while the server's other ranks reply. The same holds for one server behind a router.

**Cause.** Replies are not streamed, so a worker sees the same with a hung rank as with long generations: some calls silent, and others answered.

**Fix.** For vLLM, whose metrics are by rank. A rank that has requests, and whose token counts stand still for 30 s while another's rise, is asked for one token through
`X-data-parallel-rank`. If it gives none in 25 s, the server is `hung` until it does. vLLM's `/is_paused` asks every rank and so hangs too, which at first acquitted the rank. Another rank's rising counts now stand in for that answer.
On vLLM 0.32 with one of two ranks frozen, its calls were answered elsewhere within 90 s. SGLang's ranks and routers are open.

**Cost.** One read of `/metrics` every 30 s for each server that has calls. No worker knows which rank has a call, so the sound ranks' calls move too.

**What failed.** On paper. A time limit would train on short replies. The counts alone would not do, since an idle rank's gauge of requests is as old as its last step.

**Test.** `tests/engines/test_waits.py`, `test_a_rank_is_hung_if_it_alone_counts_no_tokens_and_makes_none_on_request` and `test_calls_leave_a_server_with_a_hung_rank_until_that_recovers`.
`test_a_rank_is_hung_though_it_keeps_the_server_from_saying_whether_it_is_paused` covers that route. `test_calls_leave_a_server_whose_other_ranks_go_on_replying` is expected to fail.
