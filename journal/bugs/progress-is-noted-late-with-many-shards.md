# With many shards, an old disk could hide many seconds

**Found by** a model reviewing the design.

**How it showed.** The protocol says that a copy's progress is noted every second or two. At 128 shards it was every 8 s, and two disks that went back by less than that passed for slow ones.

**Cause.** Each leader wrote its own note. To hold the control store to 16 writes a second, the interval grew with the shards.

**Fix.** A keeper notes all the shards that it leads in one transaction, every second. It still compares each shard's placement, so a deposed leader notes nothing.

**Rejected.** One key for each keeper. A keeper that restarts would overwrite what it had noted of the shards that it no longer leads, before their new leaders had noted anything.
A takeover would also have to read every keeper's key, and `recover` to void a part of each. Keeping a key for each shard needs none of that, and no new format.

**Cost.** One write a second for each keeper that leads a busy shard. If one of its placements changes at that moment, all its notes come a second later.

**Test.** `tests/sim/test_old_disk_scripts.py`, `test_many_shards_are_noted_as_soon_as_one_and_in_few_writes`.
