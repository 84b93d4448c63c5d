# A repeated restore command restored twice

**Found by** a model testing the commands from outside.

**How it showed.** `checkpoint restore` acted, exited with 4, and was run again. That began a second timeline.

**Cause.** Each command looked up the timeline afresh, so the two requests differed.

**Fix.** It sends the unanswered request again. But its script may have gone on, and now mean a second restore. So the cluster answers as for a repeat only while no shard has changed since, and otherwise says what happened and does nothing.

**Cost.** Such a second restore is refused once.

**Test.** `tests/cluster/test_repeated_requests.py`, `test_a_repeated_restore_command_restores_once` and `test_a_later_restore_command_never_passes_for_a_repeat`.
