# An interrupted `each` leaves its snapshots running

**Found by** a model testing the Python clients from outside.

**How it showed.** A signal handler raised, and the trainer took a pause. Four threads of the old roll thawed sandboxes inside it.

**Cause.** The blocking client cancelled its work and did not wait for it. In the async client, a second cancellation ended the wait for the threads.

**Fix.** The blocking client waits until its cancelled work has cleaned up, and the wait for the threads outlasts any cancellation.

**Cost.** Ctrl-C waits for the snapshots under way. A second one does not.

**Test.** `tests/cluster/test_rolling_client.py`, `test_an_interrupted_each_waits_for_its_snapshots` and
`test_a_second_cancellation_leaves_no_snapshot_running`.
