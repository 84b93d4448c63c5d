# A late copy of a refused load, or of a commit that came too early, acted

**Found by** a model reading the code, and then shown on a real cluster.

**How it showed.** A pause's commit was refused while the checkpoint was `preparing`. Its copy arrived once that was `prepared`, and committed before the snapshots were taken.
A refused load's copy brought back a checkpoint that had been deleted since.

**Cause.** Only [restores and rolls' commits](refused-restore-or-commit-acts-late.md) noted a refusal.

**Fix.** All go through one `Guard`. A commit's refusal is noted only while the pause is preparing, so a worker that knows it as prepared has the note, and reopens with no further read.
With no id, the real commit gets `metadata_changed`, as in a roll. The Python client sends an id with a load.

**Cost.** A write to the control store for each such refusal. A trainer that gives its own ids needs a new one afterwards. No format changes.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_commit_that_was_refused_while_preparing_does_not_pass_for_the_real_one` and `test_a_late_copy_of_a_refused_load_loads_nothing`.
