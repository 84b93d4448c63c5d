# A deletion trusted an earlier reading of a copy that had since rotted

**Found by** the project, which had listed it as left open. An outside tester, a model, showed it.

**How it showed.** A slow reading of the archive ended, a bit then flipped, and the next request deleted the cluster's copy.

**Cause.** A reading that outlasted its request counted for a day.

**Fix.** A deletion first reads again all that it has the time for, which is 20 s, and the earlier reading counts only for the rest. So a slow archive's deletion takes 20 s longer. A dry run does not.
The earlier reading counts only for a request that comes within 30 s of its end. A later one begins a new reading, so a caller that asks once an hour never deletes a slow archive's checkpoint. `[retention]` asks every 10 s.
The first version forgot the client's `keep_last`, which had left a slow reading to its next call, and so would never have deleted. It now waits, which costs a trainer one whole reading at each call.

**Test.** `tests/archives/test_custody.py`: `test_a_deletion_finds_rot_that_came_after_an_earlier_reading` and `test_a_reading_that_has_lapsed_counts_for_nothing`. The slow case of the first is an expected failure, since rot within those 30 s is still missed.
