# A thread used a segment's descriptor after its close

**Found by** the drill at 100,000. In the refills after a rack's loss, six keepers stopped with `Bad file descriptor` and no traceback. All were on hosts that were filling a copy.

**Cause.** A segment's file is closed once nothing refers to it, and two jobs gave a thread only its number.

- A leader asks its learner how much room it has, which measures the last segment. A copy that is being filled often begins a new one, and so closed the old before the thread had run. That stopped the keeper, or gave another file's size.
- Mending writes through the number. If the read that wanted it was cancelled and the disk took over a second, **those bytes could go into whichever file had the number next.** No run has shown that, but the test does.

With no traceback, we found the first by reading. It is the only use of a closed descriptor that we found which needs no damage. The same question also stopped a keeper with `IndexError` if its copy was just being emptied.

**Fix.** A thread gets a method of the open segment, which so stays open. Nothing else in the package hands a bare descriptor of a file that can be closed to a thread.
A process that stops for an error which suggests a bug, and not a disk, logs its traceback.

Four keepers on two hosts stopped in the same way in a benchmark of that size. Its logs do not say whether those hosts were filling copies.
uvloop once closed a descriptor twice if a connect was cancelled. Those runs' release does not, and the package now needs that one.

**Test.** `storage/test_descriptors.py`. The simulator has no descriptors.
