# A lone host's restart ends a stream that no SDK retries

**Found by** an outside tester, a model.

**How it showed.** Under a `public_url`, a stock SDK's stream of 45 s got `worker_stopping` as an event, and its agent died.

**Cause.** Such a stream gets its first keep-alive after 30 s, which is also `drain_s`. So every call that a lone host then cut had begun.

**Fix.** A restart waits for a moment when no stream has begun, for up to its ten minutes. Meanwhile an SDK's first try gets no early keep-alive, or a busy host would never come to such a moment. A balancer may then cut that try, which costs it one retry.

**What remains.** By reading, a lone host whose streams keep outlasting its balancer's limit can still have one open after ten minutes, and cuts it. That needs [two workers at once](../restarts.md#what-is-left).

**Tests.** `cluster/test_balancers.py`, `test_a_lone_hosts_restart_ends_no_stream_that_no_sdk_would_retry`; `cluster/test_agents_port.py`, `test_in_a_restart_a_stream_that_can_be_retried_does_not_begin_early`.
