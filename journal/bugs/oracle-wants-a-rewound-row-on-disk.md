# The oracle wanted a row on disk that a rewind had discarded

**Found by** CI, once other changes had dealt the seeds of `test_tokens_are_taken_over_from_an_archive` afresh.

**How it showed.** Seed 301 failed with "sent while it was synced only on []".

**Cause.** The check was wrong. The row was synced on two hosts, and its worker froze with the permission to send. A retry got the reply from another worker, a rewind discarded the row, and compaction freed it.
The first worker woke 2 s later, inside its lease, and wrote to a client that had left. The check allowed for a deletion and a restore, but not for a rewind.

**Fix.** It asks `History.may_be_freed`, as the check of moves already did. The row must still have been synced on a quorum before it was freed.

**Test.** `tests/sim/test_retention.py`: `test_only_a_rewind_of_its_own_life_lets_a_row_go_before_a_frozen_worker_sends_it`.
