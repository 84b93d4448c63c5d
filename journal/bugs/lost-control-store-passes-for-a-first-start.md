# The status calls a lost control store a new ledger

**Found by** a model testing the operator's tools from outside.

**How it showed.** It said only that the ledger was being created, while the keepers exited in a loop.

**Cause.** Only the keepers knew, and they exited at once.

**Fix.** A keeper that refuses to start first tells its workers why.

**Test.** `tests/cluster/test_witnesses.py`, of the status.
