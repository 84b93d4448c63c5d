# A hung rank of a model server is never noticed

**Found by** a model listing known bugs.

**How it showed.** Its calls wait for their clients' timeouts, while the server's other ranks reply. The same holds for one server behind a router.

**Cause.** Replies are not streamed, so a worker sees the same with a hung rank as with long generations: some calls silent, and others answered.

**Fix.** For vLLM, whose metrics are by rank. A rank whose token counts stand still for 30 s while another's rise, is asked for one token through
`X-data-parallel-rank`. If it gives none in 25 s, the server is `hung` until it does. vLLM's `/is_paused` asks every rank and so hangs too, which at first acquitted the rank. And a pause that has no such route holds the token of a sound rank. So another rank must count or give a token afterwards, and the first then has 4 s more.
On vLLM 0.32 with one of two ranks frozen, its calls were answered elsewhere within 100 s. So were those of a rank that was frozen while idle, which a model testing from outside found to be missed when only ranks that showed requests were asked.
SGLang's `/v1/loads` dates each rank's last steps, which serves as those counts. On SGLang 1.0.1 with one of two ranks frozen, the check named it in 33 s, and cleared it once thawed. Routers are open.

**Cost.** One read of `/metrics` every 30 s for each server that has calls, and a token from each of its idle ranks. No worker knows which rank has a call, so the sound ranks' calls move too. With no other server they keep their ranks, or each would soon land on the hung one.

**What failed.** On paper. A time limit would train on short replies. So would a deadline for progress behind a router, since a reply that cannot be saved shows none, and a queued one looks the same. The counts alone would not do, since an idle rank's gauge of requests is as old as its last step.

**Test.** `tests/engines/test_waits.py`, `test_a_rank_is_hung_if_it_alone_counts_no_tokens_and_makes_none_on_request` and `test_calls_leave_a_server_with_a_hung_rank_until_that_recovers`.
`test_a_rank_is_hung_though_it_keeps_the_server_from_saying_whether_it_is_paused` covers that route, and `test_a_rank_is_hung_whatever_its_gauge_says_and_only_if_another_is_not` idle ranks and pauses, and `test_so_is_one_of_sglangs` SGLang. `test_calls_leave_a_server_whose_other_ranks_go_on_replying` is expected to fail.
