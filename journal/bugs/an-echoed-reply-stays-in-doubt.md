# An echoed reply stays in doubt, and is lost

**Found by** a model testing the ledger's rules from outside.

**How it showed.** A worker was killed just after it sent a reply. The agent, which prunes its history, sent that reply back whole three times. It stayed `in_doubt`, refused a checkpoint, and was missing from the sample.

**Cause.** An echo counted only for a reply that was already delivered.

**Fix.** An echo settles a call whose send had begun, as a quote does. Training already rested on the same odds of 32 bits.

**Test.** `tests/core/test_verdicts.py`, `test_every_proof_settles_a_doubt`. The oracle now requires it.
