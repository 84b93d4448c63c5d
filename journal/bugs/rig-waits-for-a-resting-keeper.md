# The network's tests waited for a keeper that was resting

**Found by** CI, in `tests/network/test_cuts.py`.

**How it showed.** A test gave up waiting for every host to lead a shard, before its own fault began.

**Cause.** Those tests share a cluster, and cut it in turn. Each cut counts as a lost packet, so a keeper's third cut in quick succession passes for a link that is too slow. It then leads nothing for two minutes.

**Fix.** The rig already released quarantined hosts between tests. It now restarts a resting keeper too. No assertion changed, and the product still rests such a keeper, though its log then blames lost packets.

**Test.** `test_the_host_with_etcds_leader_is_ridden_out_and_named`. A keeper rested in each of three runs, and all three passed.
