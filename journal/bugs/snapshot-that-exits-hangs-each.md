# A snapshot that calls `sys.exit` hangs the blocking `each`

**Found by** a model testing the Python clients from outside.

**How it showed.** The trainer never returned, and its roll stayed open until its limit. A snapshot that raised a `CancelledError` was not tried
again.

**Cause.** `SystemExit` ended the private event loop, and the caller waited for a future that nothing would finish.

**Fix.** Whatever a thread raises is a failed try. The blocking client's outcome is set by its own task, so an exit in a coroutine reaches the caller
and aborts the roll.

**Cost.** None.

**Test.** `tests/cluster/test_rolling_client.py`, `test_a_snapshot_that_exits_or_is_cancelled_is_a_failed_try` and
`test_a_coroutine_that_exits_aborts_the_roll`.
