# A slow server is said to take no aborts

**Found by** [a run of SGLang on CPUs](../sampling-masks.md).

**How it showed.** A worker counted `no_abort`, and told the operator to give SGLang's admin key, which it had.

**Cause.** Eight askings and one missed save were taken for proof that the abort would never work.

**Fix.** The request's own answer decides. It counts only if that request then runs to its end.

**Cost.** A gateway that renames requests is reported when the first long reply ends, and not during it.

**Test.** `tests/engines/test_side_requests.py`, `test_a_server_that_is_only_slow_to_abort_is_not_said_to_take_no_aborts`.
