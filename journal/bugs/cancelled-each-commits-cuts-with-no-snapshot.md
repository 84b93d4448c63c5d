# A cancelled `each` commits rollouts that have no snapshot id

**Found by** a model testing the Python clients from outside.

**How it showed.** A trainer gave `each` a deadline and went without the uncut rest. The roll committed, and listed up to 22 rollouts to resume that
`.snapshots` lacked.

**Cause.** The id was noted only once the release had answered, though the ledger cuts when the release arrives. An `Unavailable` release did the
same, and an id in bytes or a NumPy integer was dropped.

**Fix.** Each try is noted before its hold and its release. When `each` ends early it repeats the releases, which tells what they did, and ends the
other holds. A cut that stays unknown goes in `without`, until a later `each` settles it.

**Cost.** A cancelled `each` takes up to 10 s longer if the cluster does not answer.

**Test.** `tests/cluster/test_rolling_client.py`, `test_a_cancelled_each_leaves_no_hold_and_no_cut_without_its_id` and
`test_a_release_with_no_answer_is_repeated_or_given_up`.
