# A drain that runs out during a send leaves a doubt

**Found by** a model testing drains from outside.

**How it showed.** A client was still reading as its worker left. The call was `worker_lost`, which refused later checkpoints.

**Cause.** The worker waited 1 s for its sends, and then left without saying what their sockets showed.

**Fix.** It ends those sends, and waits up to 1 s more for their outcomes to be stored.

**Test.** `test_one_that_stops_during_a_send_leaves_no_doubt` in `tests/sim/test_joining.py`.
