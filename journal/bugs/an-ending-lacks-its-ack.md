# A checkpoint has an ending without its ack

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A finished rollout trained on three replies, and on none after a restore.

**Cause.** The trainer acked the last reply through a worker that had closed, and then finished through one that had yet to. So the ending was dated before the ack.

**Fix.** A trainer's ending is dated no earlier than any ack or request of its rollout. A checkpoint's own cancel keeps its date.

**Test.** `tests/core/test_dated_proofs.py`, `test_no_checkpoint_has_an_ending_without_a_proof_that_came_before_it`.
