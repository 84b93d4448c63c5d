# A deleted task file comes back at a restore

**Found by** an outside tester, a model. No release had it.

**How it showed.** A harness deleted `task.json` to hide the answer. After a rewind the model's tool showed the file, and that turn was trained on.

**Cause.** For agents that clean their directories, each run of the command put `task.json` and `sampling.json` back.

**Fix.** Nothing is put back, and no copy is kept in the sandbox. A restored disk is as its snapshot had it.

**Test.** `tests/trainers/test_in_sandbox.py`, `test_a_task_file_that_the_agent_has_deleted_stays_deleted`.
