# A stream that was frozen for its snapshot loses its held reply

**Found by** a model testing the rules of checkpoints from outside.

**How it showed.** A stream's first keep-alive event fell into its sandbox's freeze. The sandbox was running again a second before the commit, and its
call was abandoned as silent.

**Cause.** The kernel sends no probes while data is unacknowledged, and sends that data again ever more rarely. The worker gave the client 1.3 s, in
which the kernel never asked it.

**Fix.** No event goes to a silent client, the first included. If one is out all the same, because the freeze began since the last probe, the client
has until the kernel's next try.

**Cost.** A client that vanishes within a second before an event can delay a commit by about 16 s. A freeze that begins in that second and lasts over
25 s still ends the connection.

**Failed attempts.** Sending no events in a pause would let clients with short timeouts expire. Capping the retransmission timeout needs Linux 6.15.
Neither was built.

**Test.** `tests/front/test_keep_alive.py`, the two on frozen clients, and `tests/sim/test_held_replies.py`,
`a_thawed_client_is_next_probed_long_after_the_reopening`.
