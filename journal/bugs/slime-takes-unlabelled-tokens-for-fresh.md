# slime takes tokens with no version for fresh ones

**Found by** a model that worked on the trainers' guards.

**How it showed.** In the source. slime reckons a sample's staleness from its oldest version, and got only the versions of the tokens that had one.

**Cause.** The adapter ignored `Sequence.unlabelled`.

**Fix.** Such a sample also has the version `"0"`, the oldest there is, as it does under verl.

**Test.** `tests/trainers/test_slime.py`, `test_tokens_with_no_version_count_as_the_oldest`.
