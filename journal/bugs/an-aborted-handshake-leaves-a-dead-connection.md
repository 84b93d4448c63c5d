# A moved host's replacement heard no leader

**Found by** moving a host whose old processes were frozen while their kernel still took connections.

**Cause.** Peers abort their connections to the old address, and most of those are in the TLS handshake. uvloop then returns from `start_tls` as if it had succeeded, and never reports the loss. So every later request went to a dead connection.
The test of the earlier fix ran on asyncio's own loop, which returns nothing in that case.

**Fix.** The caller looks at the TCP connection itself after the handshake. It also drops one whose host moved while it was dialling.

**Test.** `host/test_moved_peers.py`, on both loops.
