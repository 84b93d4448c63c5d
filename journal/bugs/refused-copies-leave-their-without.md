# Two refused copies of a commit leave their `without`

**Found by** a model testing late copies of requests from outside.

**How it showed.** Two copies of a roll's commit raced the last cut. In 4 of 300 rounds one got `uncut` and the other `request_spent`, yet the checkpoint that was
committed later lacked the rollout in their `without`.

**Cause.** One copy finds no note of a refusal, and sends its `without` to the shards. The other notes its refusal before the first can commit.

**Fix.** A commit with an id begins with a compare-and-set, which checks for a refusal and raises the run's serial. A refusal is noted only at the serial at which its
rollouts were listed. So the slower copy lists them again, finds them cut, and commits too.

**Cost.** A write to the control store for each roll's commit, in place of a read. No format changes.

**What remains.** A commit that names fewer rollouts in `without` can still be refused while another is under way. That one then stops, and the names that it has recorded stay, as the manual says.

**Test.** `tests/sim/test_rolling.py`: `test_a_copy_that_found_a_rollout_uncut_does_not_refuse_a_commit_that_has_since_begun`.
`tests/cluster/test_stale_requests.py`: `test_two_refused_copies_of_a_commit_exclude_nothing` runs the race on real processes.
