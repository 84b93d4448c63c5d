# A reply that the network keeps for seconds arrives in a pause (open)

**Found by** a model reading the manual's assumptions, and then shown on real processes.

**How it showed.** A reply's packets were taken off the wire, and put back once a checkpoint was prepared. The client got its reply in the pause. The checkpoint named the call as unconfirmed, so its rows were right.

**Cause.** To the worker, a packet that is late looks like one that is lost. Only the first needs the pause to wait, and nothing says for how long. A machine that stops with its clock,
in the middle of a send, is the same to the others.

**Fix.** None is possible, short of refusing every checkpoint for as long as any client that vanished might get a packet.

**Cost.** None.

**Test.** `tests/network/test_late_packets.py`, whose case `late` is expected to fail.
