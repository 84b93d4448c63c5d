# The soak takes tombstones for a leak

**Found by** the hour's soak at `87efc90`.

**How it showed.** Every promise held over 502,726 replies, but a disk's mean rose from 313 to 318 to 336 MiB in the last three quarters, so the soak failed.

**Cause.** The check was wrong. A deleted rollout [leaves a grave for good](../tombstones.md), and the check allowed it nothing. The 50,000 graves took 11 MB of log and 13 MB of index, or about
6 MiB a quarter, where 4 count as noise. They had kept 8 bytes a reply, not 16, until they also had to know replies in prompts of token ids. The last quarter's larger rise came with two rounds that a busy machine stretched.

**Fix.** A disk is counted without what the manual lets deleted rollouts keep. That is worked out from the replies and not measured, so graves that outgrow it still count as a leak.

**Cost.** None. The limits on all other growth are unchanged.

**Test.** `tests/drill/test_footprint.py`, `test_tombstones_are_no_leak_but_as_much_again_is`.
