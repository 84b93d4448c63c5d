# A load fills the disks, and takes the live run down

**Found by** a model testing the operator's tools from outside.

**How it showed.** A checkpoint larger than the free space was loaded until no keeper could write. Deleting it freed nothing.

**Cause.** Only calls looked at the disks' levels.

**Fix.** A load first asks each host what it can spare above its `full` mark, and gets 507 `disk_full` if its share of what is left to load is more.
That is a 507 so that clients do not retry it for an hour. Each import also stops at `full`, as calls do. The background part of a load does both.

**Cost.** The need is an estimate that takes the shards to be even.

**Test.** `tests/archives/test_moving.py`, `test_a_load_that_does_not_fit_is_refused_before_it_takes_any_room`.
