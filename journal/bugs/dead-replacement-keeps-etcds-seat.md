# A new host that dies in a `replace` keeps etcd's seat for good

**Found by** a model testing the operator's tools.

**How it showed.** The operator added the old host again and drained the new one. The drain never ended. The old host's next restart gave up its member, so one more loss stopped etcd.

**Cause.** A host that had lost its seat could take none until the move had ended, and that move waited for the dead host.

**Fix.** Such a host may take a seat, also while its member runs. A move that has not ended no longer holds up the drain of the host that it waits for.

**Cost.** None.

**Test.** `tests/cluster/test_hosts.py`, `test_a_replacement_that_dies_gives_its_etcd_seat_back`.
