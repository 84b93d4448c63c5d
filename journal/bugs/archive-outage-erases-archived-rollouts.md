# An outage of the archive erases the rollouts that it already had

**Found by** a model testing the trainers' adapters from outside.

**How it showed.** A timed save ran while the archive was away, and the job was preempted. In the new cluster none of eight archived rollouts went on.

**Cause.** The save only warned, and rewrote the file to name a checkpoint that the archive lacked.

**Fix.** The file also keeps the last save that reached the archive, less the tasks released since. A restore falls back on it.

**Cost.** `rollbook.json` is at format 2. Format 1 is still read.

**Test.** `tests/trainers/test_new_cluster.py`, `test_saves_during_an_outage_of_the_archive_keep_what_it_already_has`.
