# Two old disks lost confirmed calls with no stall

**Found by** the simulator, after which the manual listed it as a limit.

**How it showed.** Two hosts came back with old disks beside a copy that lagged. The shard went on from the longest of the three, without replies that clients had.
So did one host that was restored with its memory, once the leader died. A leader that was restored so, with no takeover meanwhile, confirmed entries that its followers did not have.

**Cause.** An old copy looked like a slow one. The control store's floor rose only with a change of leader or voters, and a keeper that had not restarted trusted itself.

**Fix.** Each leader notes under `reached/` how much of the confirmed log each voter has (`protocol/keepers/progress.py`). In a takeover, a copy with less than its note counts as bad, and the chosen
log must reach every note. `recover` clears the note. A leader that finds a follower with more than it remembers sending stops its keeper.

**Cost.** One write to the control store a second for [each busy keeper](progress-is-noted-late-with-many-shards.md), which nothing waits for or watches. One more read in a takeover.
A ledger that is put back behind its control store now needs `recover`.

**What is left.** Two copies that both lose only what came after the last note, if [no worker recalls it](two-disks-lose-their-last-second.md). The same disks and notes result from a power cut just before those entries, which must not stall. Telling them
apart would make every call wait for the control store.

**Failed attempts.** One floor for the shard is not enough, since the lagging copy is usually past it.

**Test.** `tests/sim/test_old_disk_scripts.py`, and `tests/cluster/test_recover.py`, `test_two_old_disks_beside_a_lagging_copy_stall_until_one_is_put_right`.
One case of `test_two_disks_that_lose_only_their_last_moment_stall` is expected to fail.
