# A split whose sides both reach the control store

**Decision:** a process that finds itself on the smaller side takes its witnesses only from the larger. The rules for [a host that is cut off](partial-cuts.md) then do the rest.

## The problem

Two hosts that reached only each other and etcd were each other's witness. So they evicted the others' workers and were evicted in turn, for as long as the cut lasted.
[Racks](bugs/rack-that-reaches-only-etcd-stops-checkpoints.md) ended that only for a cut around one named rack.

A majority of all hosts had been rejected, since a cluster that has lost half of them would serve nothing. What was missing is proof that the silent hosts run. The control store has it: a worker of theirs joins after the silence began.

## The rule

- A process notes which hosts meet its knocks with silence. While one of those is known to run, it knocks at two more in each tick.
- It is on the smaller side if the silent hosts that have a worker in the roster outnumber all that are not silent. One that it has not tried counts for its own side, so only the side that is truly smaller can think so. Of two halves, the one with the first name stays.
- It needs no new message and stores nothing. With no fault and no worker that joins again, it sends nothing more.

## Measured

In the simulator, with one worker a host and three seeds each: the seconds from the cut to the roster's last change, out of 120.

| Hosts | Cut off | A | B | C | Chosen |
| --- | --- | --- | --- | --- | --- |
| 5 | 2 | not timed | 8 to 9 | 8 to 9 | 8 to 9 |
| 4 | 2 | not timed | 9 to 11 | 9 to 11 | 9 to 15 |
| 16 | 2 | not timed | 4 to 12 | 4 to 15 | 4 to 15 |
| 9 | 4 in a row | over 40 | 12 to 20 | never | 10 to 14 |
| 16 | 7 in a row | not run | never | 60 at best | 19 to 36 |

- **A** knocked further only once a usual witness was silent. A host in the middle of a row has both witnesses on its own side, and never looked.
- **B** also looked further if its witness was lonely. But once the larger side had settled, nobody joined there, so a worker that was late to look never got its proof. A restarted one would not either.
- **C** let a worker's own joining count as proof. That is safe since keepers do not: they go on to evict hosts that are really dead, and the worker then returns. It looked further when a worker of its own host joined again. A keeper whose own worker stayed out then never looked, and went on evicting.
- **Chosen:** as C, but it looks for a second whenever any worker joins again.

## Costs and limits

- Each process sends four more knocks after a worker joins again, and four a second while a host that runs is silent to it.
- If the larger side then goes silent for good, the smaller still stands aside, as a rack does.
- A shard with two copies on the smaller side is not served until the cut heals.
- It was run only in the simulator.

The tests are in `tests/sim/test_blocked_moves.py`, from `test_two_hosts_that_reach_only_each_other_and_the_control_store_stand_aside` on.
