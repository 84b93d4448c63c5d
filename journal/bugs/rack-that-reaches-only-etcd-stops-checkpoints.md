# A rack that reaches only etcd stops all checkpoints

**Found by** a model testing the operator's tools from outside.

**How it showed.** With the peer ports cut between one rack and the rest, the two sides evicted each other's workers for good.

**Cause.** A host of the same rack counted as a witness that a process was not cut off.

**Fix.** With three racks, witnesses are in the others, and a keeper that reaches none evicts only its own workers.
A first version also made a rack stand aside when the others were killed, which a test caught. So refusals count only once a worker of another rack has joined since.
If all other racks go silent, the last still stands aside. It could serve no shard then.
A rack with two voters of any shard keeps its own witnesses. Without that, a model testing the fix stopped a sound cluster by adding two racks that were still off.

Hosts that name no rack could still be cut off in pairs, until [the smaller side of a split](../splits.md) stood aside.

**Test.** `tests/sim/test_blocked_moves.py`, of two hosts.
