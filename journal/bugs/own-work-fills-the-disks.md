# Compaction, rebuilds and drains filled disks, and keepers then could not start

**Found by** models checking retention and changes of hosts from outside.

**How it showed.** Deleting a checkpoint on a full disk of 320 MiB let compaction take its last 29 MiB. A dead host's copies were rebuilt onto `low` disks until those had
no room, and a drain did the same on a healthy cluster. Each time, keepers died at every start, so nothing could be deleted.

**Cause.** Only calls heeded the marks. Six shards each copied a segment's live rollouts before any segment was dropped. A copy's target was chosen by its level at the start,
whatever the copy's size, and nothing stopped the fill.

**Fix.** A leader asks hosts for a fresh measurement (`protocol/keepers/disk_budget.py`).

- Compaction adds up what it must copy to free the oldest segment. It starts only if that fits in three quarters of each voter's free space. If all of a host's shards could not do so at once,
  they take turns, through a flag in their placements.
- A new copy starts only if it fits above the `full` mark beside the others that are being filled there. It is fed only while the rest still fits, and a planned move is then given up.
- Each host holds back 32 MiB in a file, which it gives up when the disk has next to nothing left. So keepers can start and delete even if another program filled the disk.
- An index's write-ahead log stays near 128 KiB, where each could reach 4 MiB.

**Cost.** One round of messages for each segment that is compacted, and a flag in placements. A shard stays at two copies, or a drain waits, if no host has the room. Compaction waits if the rollouts of
the oldest segment are larger than the room. The status says so in each case. A disk that an earlier release has filled has no reserve, and needs some room first.

**Test.** `tests/sim/test_space_scripts.py`: `compaction_takes_turns_on_a_small_disk_and_waits_on_a_smaller`, `a_lost_copy_is_rebuilt_only_where_it_fits` and
`a_drain_gives_up_a_copy_whose_room_goes`. `tests/storage/test_reserve.py`.
