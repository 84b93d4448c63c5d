# A late fork fails for its side calls

**Found by** an outside tester, a model.

**How it showed.** A copy that was forked near the end of a task with sub-agents failed every try with "Nothing proves that the agent used 2 of its 3 replies". Its source passed.

**Cause.** The share of unproven replies was taken of the copy's own alone.

**Fix.** The inherited replies count in the total. Unproven ones stay masked.

**Tests.** `trainers/test_in_sandbox.py`, `test_a_late_fork_is_not_failed_for_side_calls_that_its_source_may_make_too`.
