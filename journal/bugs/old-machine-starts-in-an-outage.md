# A moved host's old machine took its place if it started in an outage

**Found by** a model reading the code.

**How it showed.** The machine started while the control store had no quorum. Once that was back, it registered its address, and could remove the moved host's etcd member.

**Cause.** A node looked at the run's record only as it started, and went on if there was no answer. It has to, since the store may be waiting for that very host.

**Fix.** Such a node goes on looking, and stops if the record has the host elsewhere. Its keeper overwrites no address, and it removes no member. A model testing the fix froze the old machine instead, and the two then evicted each other's workers without end. So a running node also stops once the record has its host elsewhere. That let an emptied old machine, or its restarted keeper, stop the replacement. So only a node's first registration changes an address, and without `--moved` only if nothing listens at the other.

**Cost.** Its workers may still join for a moment, which restarts the moved host's.

**Test.** `tests/host/test_etcd_member.py`, `test_an_old_machine_that_starts_in_an_outage_stops_once_that_is_over` and `test_a_node_stops_once_its_host_has_started_elsewhere`.
