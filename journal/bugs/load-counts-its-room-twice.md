# A live-first load asked twice for the room of its live rollouts

**Found by** a model testing the operator's tools.

**How it showed.** A checkpoint of a few long live rollouts and many small ended ones took half of the disk. Its second step was refused for ever as `disk_full`, so the restored run could not checkpoint.

**Cause.** [The check of room](load-fills-the-disks.md) took the share of bytes that was left to be the share of rows.

**Fix.** Once the live rollouts are in, it measures only the other parts.

**Cost.** None.

**Test.** `tests/archives/test_moving.py`, `test_a_load_does_not_ask_again_for_the_room_of_its_live_rollouts`.
