# An archive that was a mount point passed for a new one while unmounted

**Found by** the project, which had listed it as one that no design ends. A model's review pointed to a refusal.

**How it showed.** A resume started afresh beside an empty mount point.

**Cause.** A new run's archive is an empty directory too.

**Fix.** [No run begins](../where-a-run-stands.md#an-archive-that-is-a-mount-point) in a directory that is a mount point. One that an earlier release began there must be moved by hand.

**Test.** `tests/archives/test_newest.py`: `test_no_run_begins_in_an_archive_that_would_pass_for_a_new_one_while_unmounted`.
