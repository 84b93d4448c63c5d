# An agent that cleans its directory cannot be restored

**Found by** an outside tester, a model.

**How it showed.** After `git clean -fdx`, each restore of a disk exited with 2 before the agent began. With `exit_codes=None`, the half-done files were judged.

**Cause.** The relay, `task.json` and the note of the last reply were in the working directory. Losing the note also made `"latest"` name a reply that the agent had given up.

**Fix.** A driver names an `own_folder` outside that directory, which holds the relay and the note. A deleted `task.json` [stays deleted](a-deleted-task-file-comes-back.md). A driver with no such folder gets the relay in its command.

**Test.** `tests/trainers/test_in_sandbox.py`, `test_a_command_runs_again_on_a_disk_whose_directory_it_has_cleaned` and `test_an_agent_that_cleans_its_directory_keeps_the_note_of_its_last_call`.
