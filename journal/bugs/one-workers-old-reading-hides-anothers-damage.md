# One worker's old reading hides damage that another has found

**Found by** a model reading [an earlier fix](old-reading-overrules-damage.md), and then shown on a cluster in two ways.

**How it showed.** A pack rotted after one worker's slow reading had ended. The checkpoint was deleted with no `force`, though another host was reading the same copy in that request,
or had already refused the deletion for that damage while the first had lost its mount.

**Cause.** The first helping host to say "sound" decided, and a kept result always comes first. And only the worker that met the damage forgot its results.

**Fix.** Before a worker answers from a kept result, it asks every worker what damage it has met, in a reading, a save or a load, and reads again if any is in those files and newer. A helping host's kept result
counts only once the other helpers have answered, and none has found damage or is still reading.

A worker that meets damage also tells all others before it goes on, so that its restart loses nothing. Asking stays, for a worker that missed that word.

**Cost.** Each damaged part costs a message to every worker, and up to 3 s if one is silent. One more question to each worker for each checkpoint that was slow to read. Where helpers read, the slowest decides.

That word was only in memory. A worker that could not be told missed it if all that knew had since restarted, and `archive verify` told nobody. So whoever meets damage now also leaves an
empty file for it in the archive's `damaged/`, and a kept result counts only while the marks of its files are as they were when it began. Telling stays, for a host whose mount has turned read-only.

**What is left.** Damage that nobody has met, or that only `archive verify` met where it may not write.

**Test.** `tests/archives/test_custody.py`: `test_one_helping_hosts_old_reading_does_not_outrun_anothers_new_one`, `test_a_worker_that_was_away_learns_of_damage_since_its_reading`, `test_damage_that_a_transfer_meets_voids_a_reading`, `test_damage_that_another_process_met_in_silence_voids_a_reading` and `test_damage_is_remembered_though_those_that_met_it_restart`.
