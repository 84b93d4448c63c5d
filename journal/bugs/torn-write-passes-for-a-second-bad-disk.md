# One bad disk and a power cut stalled a shard

**Found by** the simulator.

**How it showed.** One disk was lost, and another copy lost power while it was catching up. The shard waited for `rollbook recover`, though the third copy had everything.

**Cause.** The write reached the disk with a gap, and its later frames vouched for the gap. Damage looks the same.

**Fix.** In part. A copy says how far its file goes beyond the gap. If another copy goes as far, and the gap is past the copy's own note, it hides nothing and does not count as bad.

**Cost.** None.

**Failed attempts.** Passing over every gap beyond the note would end the stall, but a second bad disk could then lose confirmed entries in silence. So the shard still stalls if the torn write went
further than any other copy, or was its copy's very first.

**Test.** `tests/sim/test_old_disk_scripts.py`, `a_gap_in_a_write_is_not_a_second_bad_disk`. `test_a_gap_in_a_write_that_goes_further_than_any_copy_is_not_a_second_bad_disk` is expected to fail.
