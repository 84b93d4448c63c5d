# A refused commit with no epoch committed a later attempt

**Found by** a model testing late copies of requests from outside.

**How it showed.** A roll's commit with an id and no `epoch` was refused as `uncut`. The roll was aborted and opened again under its name. A late copy then committed the new roll
with the old snapshot ids, and the real commit got 200.

**Cause.** The note of the refusal had the attempt's epoch. A commit that found its attempt refused, aborted or unknown left no note at all.

**Fix.** Any refusal of a commit with an id and no `epoch` is also noted by the checkpoint's name.

**Cost.** One more write for such a refusal, and 64 places of its own in the run's record. The Python client always sends `epoch`. No format changes.

**Test.** `tests/cluster/test_stale_requests.py`: `test_a_refused_commit_with_no_epoch_commits_no_later_attempt`.
