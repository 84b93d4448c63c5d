# Draining every host in a pause locks the trainer out

**Found by** a model testing drains from outside, with `dns_name`.

**How it showed.** The commit never connected, 3 times of 3. Apart from that, `count_tokens` spent all of an SDK's tries on one cut-off worker.

**Cause.** A worker sends an SDK to its name's next address by refusing connections for 3 s, and agents that retried kept renewing that. A count of tokens never did it.

**Fix.** A draining worker keeps such a refusal until the pause ends, as the call would have waited anywhere. Counts are sent elsewhere like calls.

**Test.** `tests/network/test_shared_name.py`.
