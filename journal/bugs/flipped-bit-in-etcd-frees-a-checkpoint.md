# One flipped bit in one etcd member frees a committed checkpoint

**Found by** a model testing storage from outside.

**How it showed** After a bit of a record's `epoch` flipped on one host, the checkpoint was listed as committed, and its rows were gone from every
host.

**Cause** No value of the control store had a checksum, and a shard frees any seal that the list of checkpoints does not name.

**Fix** Every value has a CRC that covers its key. A read that fails it goes to another etcd member, or to the value's second copy in SQLite. The
run's record has a digest of the committed checkpoints, which the list must match, since a record whose key is damaged is simply absent. A member that
differs from two sound ones is rebuilt, and none gives up its data while another is damaged. Values of earlier releases are rewritten after the first
start.

**Cost** The control store's format is 3. SQLite's values are twice the size. Each etcd supervisor reads all three members every five minutes. Damage
in every copy of one record makes the list answer 503.

**Failed attempts** Comparing members by etcd's `HashKV`. The gateway of 3.4.23 answers 404 for it.

**Test** `tests/control/test_damage.py`.
