# A retry or a fork cut its siblings' wait for a receipt

**Found by** an outside tester, a model, by reading.

**How it showed.** In the simulator, a commit waited for two replies of one rollout. One was retried, or forked at. The other's receipt came 2 s later, and its reply was only unconfirmed in the checkpoint.

**Cause.** A request that waits for one send called in the outcomes of all of its rollout's sends, and each then waited only 0.5 s more.

**Fix.** A retry calls in only equal requests' sends, a fork only its own call's, and an `abandon` only those that are called off. An ending, a deletion and a rewind still need all.

**Test.** `sim/test_receipts.py`: `a_retry_leaves_its_siblings_their_wait_for_a_receipt` and `so_does_a_fork`.
