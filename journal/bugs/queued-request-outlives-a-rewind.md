# A request from before a rewind was listed after it

**Found by** an outside record, once in about 220 rewinds of one run with faults.

**How it showed.** A memory image's request reached a worker that was starting, and its client left. The rollout was rewound 2 s later, with `old_keys="serve"`. Its listing then had that call as `abandoned`, with an `arrived_at` from before the rewind.

On real processes, with a client that stays, it was worse. The cluster's token did the same as an old key, whatever `old_keys` was.

| Where the request waited | After a rewind | After a restore |
| --- | --- | --- |
| In a frozen worker, or in the port of one that was starting | A delivered row | 503 |
| Half read, for the rest of its body | A delivered row | A delivered row |
| In a frozen, quarantined worker that then passed it on | Served | Served |
| In a pause's queue | 410, since its shard had heard of it | 410 |

A fork ends no life, so it has no such requests.

**Cause.** Workers never heard of a rewind, and a shard could not tell when a request had come. For a restore, a worker dated a call by its last byte, and by the last worker that it reached.

**Fix.** A request carries the serial of the run's record that its first worker had seen when its head came. A rewind [raises that serial](../rewind.md#requests-that-wait-through-it), as a restore does. A request with a lower one gets 503, unless its key is the new life's.

It is a 503 because a new agent's request looks the same at a worker that has yet to hear. So an old agent that still runs is served when it retries, as `old_keys="serve"` says. So is a request that a proxy outside the cluster has kept.

**Tests.** `cluster/test_waiting_requests.py`, and `sim/test_rewinds.py`, `test_a_request_from_before_a_rewind_is_no_call_of_the_next_life`. The simulator's oracle now checks it in every run.
