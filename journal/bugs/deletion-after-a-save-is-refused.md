# Deleting a checkpoint that had just been saved was refused

**Found by** a model testing the storage fixes from outside.

**How it showed.** With 14,000 rollouts on S3 at 0.1 s a request, `save` and then `delete_checkpoint` raised `not_saved`, with no fault.

**Cause.** A deletion [reads the saved copy](rotted-archive-counts-as-saved.md), and answers after 20 s. The client could not tell that refusal from one that lasts.

**Fix.** It has its own code, `archive_unread`. The client's deletions by name ask again, for about an hour. A 503 would have sent the client to the next worker, to begin another reading.

**Cost.** That deletion took 32 s. A program that uses plain HTTP or the command must still ask again, and `keep_last` still waits 20 s and leaves the checkpoint to its next call.

**Test.** `tests/archives/test_custody.py`, `test_the_client_waits_for_a_slow_reading_of_what_it_deletes`.
