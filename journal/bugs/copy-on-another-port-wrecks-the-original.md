# A copy of a cluster that is opened on another port wrecks the original

**Found by** a model testing the operator's tools from outside.

**How it showed** The original's shards lost their leaders, and its keepers then refused to start.

**Cause** Until a host has registered its new port, the copy dials the addresses in its record, which are the original's. The token and the cluster's
id are equal, so it was let in.

**Fix** A caller's greeting says where its own host listens, under the proof. A listener hears only the hosts that its record or its file has. A copy
that runs its own etcd is [refused as it starts](copy-takes-over-the-originals-etcd.md).

**Cost** The protocol between hosts is 5. A host that moves is heard once it has registered.

**Failed attempts** Putting the dialled address in the proof was argued. It stops nothing, since the copy dials just where the original listens.

**Test** `tests/security/test_peers.py`, `test_a_copy_of_the_cluster_on_other_ports_is_not_until_the_record_names_it`.
