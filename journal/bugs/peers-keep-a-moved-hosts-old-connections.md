# A frozen host's replacement is evicted again and again

**Found by** a model testing host moves from outside.

**How it showed.** The old machine's processes were stopped while its kernel answered. The replacement was not healthy after 80 s.

**Cause.** A connection to a peer was kept until it was lost, wherever the run's record now put that peer.

**Fix.** A change of address closes the connections to the old one.

**Test.** `tests/host/test_moved_peers.py`.
