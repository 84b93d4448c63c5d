# A host that is cut off from etcd looks healthy

**Found by** a model testing replication and storage from outside.

**How it showed.** With both of etcd's ports closed to one host, all answered 200 on `/healthz`, and the status said that any could be lost. Stopping another stopped calls.

**Cause.** Only a host's own worker reported its member, and only if it reached the others. A quarantined host's workers were not asked at all.

**Fix.** Each keeper says whether it can read the control store, and whether its member is left out. Such a host is named, fails `/healthz`, and is not counted on. If no host can read it, `/healthz` stays 200, since calls still flow.

**Test.** `tests/sim/test_blocked_moves.py`, of a host that is cut off.
