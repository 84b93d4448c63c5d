# What a sandbox does in its hold changes that rolling checkpoint's samples

**Found by** a model testing checkpoints from outside.

**How it showed.** A receipt in a hold proved its reply in that checkpoint. A new call in a hold, itself left out, made the checkpoint drop an earlier
reply as `left_behind`.

**Cause.** A cut moved only the hold's quotes and acks to the next epoch.

**Fix.** It also moves receipts, every change to whether a call is left behind, and the discarding of an unconfirmed call. The simulator's oracle no
longer lets any of these count.

**Cost.** Three fields in a hold, and two in the fact `ProofPostponed`.

**Test.** `tests/core/test_verdicts.py`, `test_a_receipt_in_a_hold_counts_from_the_next_checkpoint` and the three after it.
