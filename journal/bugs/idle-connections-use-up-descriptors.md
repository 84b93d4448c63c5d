# Idle connections use up a worker's descriptors

**Found by** a model reading the manual's caveats.

**How it showed.** Anyone who could reach a worker could open connections and send nothing, until it could accept no call and reach no keeper.

**Cause.** A connection with no request lasted an hour, and nothing counted them.

**Fix.** Connections with no request in a handler may have a quarter of the descriptors. To admit a new one, the worker closes the one that has been
idle longest, after a second's grace, unless it has bytes that the worker has yet to read. Whether it once showed a key makes no difference.

**Cost.** A few dictionary operations for each request. During a flood, new connections wait in the kernel's queue. Peer ports have only their
handshake's time limit.

**Test.** `tests/front/test_port.py`, `test_idle_connections_make_way_and_waiting_calls_do_not`.
