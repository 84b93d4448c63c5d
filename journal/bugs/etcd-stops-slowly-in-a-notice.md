# A notice beside a power cut saved nothing

**Found by** an outside tester, a model, on real hosts.

**How it showed.** SIGTERM reached every process, as under Slurm, while one host of three had no power. No last checkpoint was taken.

**Cause.** etcd took the signal too. It closed its client port, and then waited for the silent member for over 30 s. The node starts it again only once it has ended.

**Fix.** A node kills its member as soon as that member's client port refuses a connection, and starts it again. etcd sets its own handler for the signal, so it cannot be started deaf to it.
A member that only a signal has ended also starts from its disk now. It used to give up its data and join afresh, which left two voters of three for a moment.

**Test.** `tests/host/test_etcd_member.py`, `test_a_member_that_gets_sigterm_is_not_left_to_stop_by_itself`.
