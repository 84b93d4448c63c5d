# One resting keeper froze every lead

**Found by** a model that starved one keeper for 8 s, and then added a host. That host led nothing 40 s later.

**Cause.** Leads move one at a time, so balancing waited for every shard's home to take its lead. A starved keeper declines for 120 s or more, and only it knew that.

**Fix.** A leader whose home has had 7 s to take over writes `declined` in the placement. That host then gets no leads, the shard counts for its real leader, and nothing waits for it. The home stays, so the lead goes back after the rest.

**Rejected.** Leaving out every host with a hand-over under way needs no stored field, and gave the new host a lead in 9 s. But it cannot tell a refusal from a hand-over, so `host add` would still wait for the rest to end.
Making the leader the shard's home would have balancing offer the resting keeper another shard, every 7 s.

**Test.** `tests/sim/test_bad_hosts.py`, `test_a_new_host_gets_leads_while_a_keeper_rests`.
