# From one host to many, and back

## The problem

A cluster of one host could not grow, and none could shrink below three. A lab that began with `rollbook up` had to stop its run, and load a checkpoint into a new cluster.

## The second copy

A placement now stores its quorum, which used to follow from the number of hosts.

| Option | Verdict |
| --- | --- |
| Two learners, and one write from one voter to three | A second learner in every rule, and a cluster of two would stay at one copy. Not built |
| **One voter to two, and then the usual repair to three** | It passes through a state that clusters of two hosts always had. In it, the loss of either host stops calls |

A takeover among two voters trusts either, so the second must have all that is confirmed whenever the write may land. Under load a learner never has that, since the lone voter confirms first.
So the leader counts the learner, then waits until it has what was confirmed before, and then writes. Until it has sent the write, it gives up on a learner that is silent for 0.25 s.
With the counting planted out, the simulator finds a reply on one disk in the script for it.

Back to one is the reverse: both count until the write is known to have landed. That also frees a cluster of two whose other host is dead, if the one that is left has not restarted since.
A draining voter that no host can replace stands aside, as one with a full disk does. Its copy stays on its disk.

Draining below three hosts needs `--fewer-copies`, since a slip would otherwise cost the cluster its durability in silence.

## What else assumed a fixed size

We expected the quorum to be the work. These took as long:

| Assumption | What adding hosts would have done | Now |
| --- | --- | --- |
| A process that reaches no other host is cut off | Adding two hosts before starting them stopped the lone one | A host that stands alone is its own witness. Others first ask hosts that hold copies |
| A worker joins through another host's keeper | It never joined | It asks only hosts that run or hold copies |
| A third keeper must agree to an eviction | A dead second host's workers refused every checkpoint | A host that stands alone decides alone |
| etcd's extra members go in any order | Removing the live one of two first leaves no quorum | The dead go first. This was reasoned, and has no test of its own |
| A trainer hears of new hosts in an answer | One that had been quiet since knew only the dead first host | With no answer from any, it reads the cluster's file again |

etcd stays at one member until three hosts can run one.

## Leaving the first machine

`up` uses loopback, no certificates and SQLite. Changing those under running processes would need each to use two stores and two kinds of connection. A lone host restarts all its processes together, so one restart in place changes all three.
Its calls wait for some seconds, and those that are open cost a retry.

The node copies SQLite into etcd before it opens that to clients, so a copy that is cut short is made again. It then takes the run's record out of SQLite, so that the old file starts nothing.
The token stays. Plain HTTP stays too, since running agents have its URLs, and the command wants that said with `--plain-http`. A cluster with several hosts on one machine must shrink to one first.

## What was run

| | Result |
| --- | --- |
| The simulator, 520 seeds with process, network, store and disk-speed faults, and an operator who adds and drains at random | 1,157 steps up to two copies and 1,185 down to one, and no broken promise. Disks that lose data were left out |
| The simulator, 24 shards, four agents with no retry: 1, 3, 64, 3 and 1 hosts | No failed call. The steps took 14, 37, 53 and 1 simulated seconds, with little data |
| `python -m tests.host.resize_under_kills`, on etcd with TLS | Four runs with two, three and six hosts, and 87 kills: all 29,182 replies and every checkpoint were kept. Three hosts grew in about 8 s and shrank in 2, or in up to 54 while a killed host sat out its quarantine |

A first run with six hosts gave up: it waited for every added host to serve at once, and with so many kills one was always quarantined. It now passes over those, and was run again with the same seed.

No run on separate machines, and none of real processes beyond six hosts. A lone host's shards stay as many, so at 64 hosts most lead none.
