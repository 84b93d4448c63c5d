# An empty first host of two founded a second cluster

**Found by** an outside tester, a model, on real hosts.

**How it showed.** The only member had moved to h1. After a full stop, h0 came back empty and started first. It founded a new cluster, and h1 never served again.

**Cause.** The founder asked whether all *other seats* were blank, and the file implied none.

**Fix.** Every host answers for its disk while it runs no etcd, with the program or without. Nothing is founded while one of them says that it has served. With no other seat, every host in the file must answer.

**Cost.** A first start of two hosts needs both for the control store too. Their shards always did.

**Test.** `tests/cluster/test_small_clusters.py`, `test_an_empty_first_host_founds_nothing_while_the_member_is_on_the_second`.
