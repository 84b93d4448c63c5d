# A keeper that had read a given-up store refused the recovered one

**Found by** an outside tester, a model, on two real hosts.

**How it showed.** After `recover --etcd`, the old member's host came back while the other was down. Its etcd data was later set aside, as it should be. But its keeper called the recovered store "older than this cluster" until its node was restarted.

**Cause.** A running process's view of the store only moves forward, and did not look at the count of recoveries.

**Fix.** A process stops if the store lacks what it has seen and counts more recoveries. Its node starts it again, and the usual check of its logs follows. A worker reads the store itself when its keeper tells of a new recovery.

CI then showed a race: the recovering host's own keeper could reach the old member first, follow it, and count the recovery there. Both hosts then refused the recovered store. So that keeper now reads no store that counts fewer recoveries than its copy.

**Still open.** In the tester's own story, that check then found that the host's shards had followed the given-up writes. So it ends in [the known issue](../../docs/known-issues.md): the log says to move the `ledger` folder away, and the host then rejoins.

**Test.** `tests/cluster/test_small_clusters.py`, `test_a_host_that_has_read_the_given_up_store_follows_the_recovered_one_by_itself`.
