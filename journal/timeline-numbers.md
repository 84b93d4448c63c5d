# Timeline numbers across clusters

**The problem.** A run restored a checkpoint and was in timeline 2. Every disk was lost, a new cluster loaded the same checkpoint, and it was in timeline 2 again.
A directed fault run showed an old agent with a `/t/2` URL served, and an old trainer's `finish` obeyed. A restore counted on from the checkpoint's timeline,
and the checkpoint knows nothing of what came after it.

A number must be unique in an archive's history, larger than those that it descends from, and exact as a double.

| Option | Why not |
| --- | --- |
| One more than the highest in the archive's manifests | A cluster that restores and dies before its first save leaves no manifest |
| Claim each number with a file in the archive | Every restore would need a writable archive, in the very outages that restores are for. A cluster that saves by hand has no archive to ask |
| Claim a block of numbers at each load | It fails for a read-only archive, and two copies of an archive give out the same block |
| Add a random amount | Two heirs of one checkpoint come in any order, so half of the old clients would get 400 `unknown_timeline`, and not 410 |
| **The time in microseconds** | Chosen. It needs no write, and orders heirs as their clocks do |

None of the others was built.

A cluster jumps to the clock when it first restores another cluster's checkpoint, or starts afresh beside an archive. Otherwise it adds one, so a run that
never moves keeps its small numbers. If the clock is behind the last number, the jump is by the clock's last nine digits. Adding one there would give two heirs
of a cluster with a fast clock the same number.

**The cost.** A run that has moved has timelines of 16 digits. And uniqueness is by odds, not by a lock: two clusters meet only if they jump within as many
microseconds of each other as the first goes on to restore.

**A wrong first try.** Every restore of a loaded checkpoint jumped. That was safe, but a cluster that restored the same one twice skipped numbers for no reason.

**After etcd's recovery.** The survivor's disk may be from before a restore. The next restore then gave that timeline's number out again, and its old agents and trainer were served.
So `rollbook recover --etcd` leaves a marker, the survivor's keeper notes it in the run's record, and the next restore jumps to the clock. Jumping at every restart would need no marker,
but would give long numbers to every run. A whole cluster that is put back from a copy of its directories still repeats numbers, since nothing tells that from a restart.
