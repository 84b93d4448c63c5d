# `/healthz` flickered after a restart

**How it showed.** A restarted host answered 200, and some seconds later it and the other hosts answered 503 for a moment, with "it is catching up" or "it has no leader".

**Cause.** The host takes back the lead of each of its shards. In every such change, all three copies have no leader for a few milliseconds, and the followers then lack the new leader's first entries.

**Fix.** A copy that was ready in the last 2 s, and has heard a leader since, counts as ready. The status still shows its state at that moment.

**Cost.** A copy that really falls behind fails `/healthz` up to 2 s later.

**Test.** `tests/sim/test_space_scripts.py`, `every_host_stays_healthy_while_a_restarted_one_takes_its_leads_back`.
