# A sandbox that is paused for its snapshot loses its call

**Found by** a model testing checkpoints from outside, with agents whose packets were dropped.

**How it showed.** A checkpoint committed without the rows of clients that had stayed, and those clients were told nothing. It happened to 6 of 20 streams that were paused for 24 s just before a keep-alive event,
to 15 or more of 50 that were paused for 26.5 s, and to any call that a roll with the default hold limit paused for 35 s.

**Cause.** The kernel dropped the connections. An unacknowledged event stopped its probes, and was sent again ever more rarely. The worker's extra probes used up the 30. And only a roll that named `hold_limit_s` lengthened the timeout.

**Fix.** A call's connection has one long timeout and no count of probes, and is tried each second. [The worker decides](../paused-clients.md) when a client has left, and never while a checkpoint is open.
A request that a long hold stops half sent gets its 408 with no `x-should-retry: false`, so SDKs send it again.

**Cost.** See [the decision](../paused-clients.md#what-it-costs).

**Test.** `tests/front/test_paused_clients.py`, `tests/cluster/test_paused_sandboxes.py`, and `test_an_event_is_sent_again_each_second_however_long_its_client_is_frozen` in `tests/front/test_keep_alive.py`.
