# An overloaded worker resets connections that are in use

**Found by** `benchmarks/overload.py`, which once lost six calls so, and later eight or more.

**Cause.** Once a quarter of its descriptors are idle connections, a worker closes the oldest. Two kinds passed for idle. A refusal on the head has no handler, so it did not count as a use. And a request that had been read whole was two turns from its handler.
Each is shown by a test. Which of them the first six calls met is not known.

**Fix.** A refusal counts as a use. A connection that was read in the last second is spared, but only once for a request, so that one which trickles still makes way.
One run in five still had resets after those two. A connection was closed a turn after the choice, so it is now shut down at once. Three runs then had none. A client can always send just as an idle connection is closed, which costs it a retry.

**Tests.** The last two of `front/test_port.py`.
