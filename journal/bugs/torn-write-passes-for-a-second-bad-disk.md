# One bad disk and a power cut stalled a shard

**Found by** the simulator.

**How it showed.** One disk was lost, and another copy lost power while it was catching up. The shard waited for `rollbook recover`, though the third copy had everything.
The same files stalled three real hosts.

**Cause.** The write reached the disk with a gap, and its later frames vouched for the gap. Damage looks the same.

**Fix.** A copy says how far its file goes beyond the gap. If another copy goes as far, and the gap is past the copy's own note, it hides nothing and does not count as bad.
A copy that lags writes what is confirmed first, and syncs it before the rest. So a torn write that vouches for its own gap holds only what two other copies have.
In a stall, a copy with a gap also fills it from a peer whose log is shown to be the same, and then counts with all that it has. That gets past real damage beside a lost disk too.

**Cost.** A second sync for a write that starts before the confirmed position and ends after it. Only the copy that no call waited for makes such writes.

**Failed attempts.** Passing over every gap beyond the note would end the stall, but a second bad disk could then lose confirmed entries in silence. So would filling only a part of a gap.

**What was left.** A shard still stalled if one disk was lost and another copy had [never finished a write](first-moments-stall.md).

**Test.** `tests/sim/test_old_disk_scripts.py`, the three scripts named `a_gap`. The simulator no longer excuses a stall for a gap.
