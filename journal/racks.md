# Racks, and a second loss

## The problem

Copies went to hosts that are neighbours in the file, and etcd to the first three. Neighbours probably share a switch. On six hosts in network namespaces, with etcd and 60 agents:

| Fault | Before | After |
| --- | --- | --- |
| Two neighbours lost with their disks | 4 of 12 shards and every checkpoint stopped. `recover --accept-loss` lost 5 replies that agents had read | With the two named as one rack, no error and nothing lost |
| The first two hosts lost | etcd stopped, and so did two shards that still had two copies. `/healthz` was 503 on all four survivors | With five members and no racks, those shards serve |
| A second host lost 15 s after the first | Calls waited 122 s, and no checkpoint committed for 120 s | 5.6 s and 5 s. Then 2.5 s and 3.4 s in the drill, once a learner that has left the roster was given 2 s instead of 5 |

## Two racks for every entry

| Option | Verdict |
| --- | --- |
| Count racks in the quorum, and let voters stand anywhere | Not built. With voters A, A' and B, every entry needs B, so B's loss stalls the shard for the 5 s until it is dropped. And B alone could not take over, unless the placement also recorded since when racks were counted |
| Never make a voter in a rack that has one | Chosen. Any two voters are then in two racks, and a learner never counts. The path of a call and the takeover are untouched |

The price: with three racks and one dead, shards stay at two copies. A third beside one of them would let two hosts of one rack confirm.
Draining the dead hosts says that the rack is gone, and the copies then go two and one. While an old cluster's copies are still moving apart there is no promise, and the status says so.

It took one new step. A shard on A and B, with C's rack dead, loses B, and the only spares are in B's rack. Growing to three voters and then dropping B would put two in that rack for a moment,
and B might wake just then. So the spare replaces B in one write. `test_rack_scripts.py` plants the other order, and the oracle catches it.

Balancing used to move a copy only from the fullest host to the emptiest. Racks can forbid every such move, so it now takes the best move that they allow. That is even within each rack.

## What else had assumed a single loss

These were found by reading, except the third and the last.

| Assumption | With a rack gone | Now |
| --- | --- | --- |
| A keeper watches two etcd members | Both can be in it, and news of a leader would wait up to 5 s | It watches a majority |
| A keeper watches the next two hosts' workers | A long rack would be fenced two hosts at a time | The ring mixes racks, and a keeper watches a whole stretch of one |
| Any three third keepers will do | With 12 of 14 simulated hosts dead, some workers still counted after 15 s | They, and the witnesses, come from different racks. All are fenced within 6 s |
| One etcd member at most is silent, and an audit has two others | A dead rack's seats would never finish moving, and no audit would run | Both go by majorities |
| A learner that dies blocks nobody, since the rest have no quorum to rejoin | With five, each member that restarted would give up its vote and not get it back | A stale learner is removed |
| One write for each eviction | With 22 of 64 simulated hosts lost and 10 ms of latency, the last of 88 workers was fenced after 6.6 s | One write for all that a keeper has lost: 5.1 s |

That last change stopped keepers at first. Naming racks one at a time had given some workers two watching tasks, and both evicted them. A hundred seeds missed it, and the `name-racks` drill did not.

## Figures

The rack with etcd's leader had its links taken down, so that nothing was reset, and its disks erased. Everything shared five cores, so the larger run was short of CPU before the fault.

| Hosts | Calls/s | Longest wait elsewhere | Commit after | Replies read, and lost |
| --- | --- | --- | --- | --- |
| 6 in 3 racks, six losses | 290 | 1.25, 1.33, 1.40 s | 9.6, 10.9, 11.6 s | 60,592 and 0 |
| 12 in 3 racks, two losses | 500 | 1.55 s | 9.8 s | 37,349 and 0 |

A commit waits 4.5 s for the fence and then 4.9 s for the lost workers' permissions to run out, so there is little to take off it. `peak-rack-gone` and `peak-rack-silent`, at 16 hosts, were not run.

Seven hosts of the previous release were reopened, grew to five members, and were given racks under load. They survived a rack 8 s later, with no call failed. Drained to four, they went back to three members.

With two shards stalled and checkpoints being refused, calls on the others added 0.32 s at most. They had never been the trouble: `/healthz` was, since it spoke for the host's copies too.
It still does, to pace restarts. Balancers and `base_url` ask `/readyz`.

## What testing found

**A dead worker's grant shut the window.** One seed had a call wait 3.96 s on a shard whose leader had survived. A lost worker had been granted room for a row, and a grant lasts over 4 s.
Shorter grants were not built: on a narrow link they would call in more rows just when it is full. The leader instead pings a worker whose row is overdue while others wait. The same call then took 1.8 s.

**Hosts without etcd.** The file implies five seats, so an older cluster's fourth host refused to start without the program. Founding with three and growing would have cured that,
but three wiped hosts could then found a second cluster beside two that have data. So a host asks whether it really has a seat, and the run's record notes who lacks the program.

**`host-gone` failed with `overtaken`, and the check was wrong.** Its audit stops the agents. One whose first try had gone to a dead worker was stopped in its retry and then counted afresh,
which no header tells from that first try coming late. That explained all 84 such errors in two runs. A third run had three more, from agents that were stopped between two tries, so the check now asks only whether the agent's own count fell.

## Left open

Raft changes one member at a time, so a move passes through four or six, and one rack may then have half. Removing first only moves the gap to another rack.
