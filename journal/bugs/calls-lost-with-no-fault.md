# Two calls got `ledger_lost` with no fault

**Found by** [a drill](../drill-seen.md) on an overloaded machine. Both succeeded on their retry, and the hosts' logs were not kept.

**Cause.** Not found. By the code, an arrival that two voters had in memory outlives any takeover. It can be lost without a crash only if the follower that has it is dropped, and the lead moves, before the next sync. We have not shown that.

**Failed attempts.** No call got that answer in any of these:

- 149 simulated seeds of three hosts and seven busy agents, with only freezes, slow disks and delayed messages.
- `rollbook drill scale today --hosts 3 --workers 2 --rollouts 3000 --checkpoints 1 --hold 1 --warm 25 --ramp 1 --play 5 --restores 0` on four cores, where replies were up to 24 s late. Its checkpoint committed.
- [Eight hosts on four cores](../lost-packets.md#on-one-starved-machine), with 77,081 replies.

**Fix and test.** None.
