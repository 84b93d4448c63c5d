# A metric says refused after a commit

**Found by** a model testing the operator's tools from outside.

**How it showed.** A `busy` refusal fired the alert, though the attempt that it met had committed. `ledger_calls` also never fell.

**Cause.** The two share an epoch, and were ordered by name. The count is of arrivals.

**Fix.** Refusals of attempts that never began are passed over. The count is described as what it is.

**Test.** `tests/operations/test_metrics.py`, of a refusal that closed no gate.
