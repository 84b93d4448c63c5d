# A client under `exec` goes past the relay to spares of its own

**Found by** reading the fix to [a forked image that called as its parent](a-forked-image-goes-past-its-relay.md).

**How it showed.** An agent under `exec` gave workers' URLs to its HTTP client, or to a second `exec`. Once the relay failed a try, the next went to a spare, with the key that the agent was started with. In a fork, that is its parent's.

**Cause.** Nothing told a client that its URL was a relay's.

**Fix.** `exec` sets `ROLLBOOK_RELAY`, and either client drops its spares if its URL is there.

**What remains.** An agent that puts a worker's URL in its SDK never meets the relay. Its fork is a clone that shares a key, which is a known issue. A key that only the relay honours would end that. It was not built, since released agents may pass their key on.

**Tests.** `agent/test_lost_sight.py`, `test_under_exec_it_goes_past_the_relay_to_no_spare`.
