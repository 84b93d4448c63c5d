# A preempted tool server is saved and trained on

**Found by** an outside tester, a model.

**How it showed.** A job's script started a tool server beside the trainer, and SIGTERM went to their process group. The last save kept the tool's errors, and the resumed task was trained on with a reward of 0.

**Cause.** Only the trainer's own children counted as tools that the signal may have ended.

**Fix.** So does any other program in its process group when its first agent begins, but for its ancestors. A tool server in another group is [still unseen](../preemption.md#what-the-rule-cannot-see) by a job that has no other program.

**Test.** `tests/trainers/test_last_moments.py`, `test_a_signal_to_the_group_reaches_tools_if_the_jobs_script_has_started_a_program`.
