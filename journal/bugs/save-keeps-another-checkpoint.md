# After going back to a copy of the directories, a save answers 200 and the archive keeps another checkpoint

**Found by** a model testing the operator's tools from outside.

**How it showed.** A cluster was put back from a copy, and committed a name again. Its save succeeded, the checkpoint could be deleted, and a load
gave the rows of the abandoned future.

**Cause.** A checkpoint was known by its cluster and epoch, and both recur. The same pair decided whether a load had anything to do, which frozen
timeline it filled, and which earlier save a new one built on.

**Fix.** Each attempt has a random id, and all four places use it. A checkpoint of an earlier release has none, so it is compared by its digests,
counts, stall times and metadata, and a load derives an id from those.

**Cost.** Archives have format 3. A load that an earlier release began and never recorded starts again.

**Test.** `tests/archives/test_going_back.py`, `test_an_abandoned_future_is_never_taken_for_the_present` and
`test_checkpoints_with_no_id_are_told_apart_by_their_contents`.
