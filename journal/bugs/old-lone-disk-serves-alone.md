# A disk from before the growth served and committed alone

**Found by** an outside tester, a model, on real hosts.

**How it showed.** A cluster grew from one host to three. The first came back with its disk from the time when it was alone. It answered 200, lacked later replies, and committed a second checkpoint
under a used name. The other two found its etcd first, and stayed out for good.

**Cause.** A member with data started from its disk when no others had a quorum, and a lone member is a quorum. The rollback check asked only the voters that the old store named.

**Fix.** A lone member first reads its own store on hidden ports, and compares that with what the file's other hosts have seen. It goes on asking while it runs. A host no longer takes its seats
from a store that is older than what it has seen. See [the only etcd member](../only-member.md).

**Test.** `tests/cluster/test_small_clusters.py`, the two tests named `a_disk_from`.
