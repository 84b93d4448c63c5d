# A pause that ends for each rollout

## The problem

A pause held every rollout until the last snapshot was done, and then let all of them go at once. Two costs followed. The engines ran dry: a 20 s pause lost 7 to 17 s of the whole fleet.
And the reopening was a wave, in which held replies, acknowledgements and the next requests shared one link.

## What was built

`reopen` tells every worker that some rollouts' snapshots are done. A worker stamps their held replies with the closing epoch and sends them, just as the commit would. Everything else of theirs belongs to the next epoch.
Nothing is stored, so a lost request costs only time, and the commit and the shards are unchanged.

A plain `prepare` waits up to 3 s for a client that is slow to take a reply, while every rollout is paused. With `name_sending` it names those rollouts and answers at once.

| Question | Options | Chosen |
| --- | --- | --- |
| How does `each` learn that a named rollout is quiet? | A second, plain `prepare`. Or the answer of `reopen` | `reopen`. A second `prepare` waits for the slowest of the named rollouts, and reads the control store and every shard again |
| When may a block use the naming prepare? | Always, or if it says `only_each` | Only then. At entry nobody knows whether `each` will be called, and a block that snapshots by hand must get today's promise |
| One request for each rollout? | That, or batches | A batch every 20 ms, since each request reaches every worker. No batch waits for an earlier answer, so one slow worker delays only its own calls |

The first prototype left two waits in place for a reopened rollout: that of a count of tokens, and that of a final error. It also counted a reopened rollout's sends as unsettled, so a late copy of `prepare` could wait for them.

The simulator's trainer takes this way in a quarter of its seeds, and the oracle judges each rollout by its own close and reopening. The drill's `early-replies` and `early-calls` do the same on a real cluster.

## What it gains

Seconds of the whole engine fleet that one checkpoint cost, from the rows' times. 400 agents called the stub, whose replies took 5 s at the median and 15 s at p99. The snapshots took 2 s each, 40 at once, so 20 s in all.
Each was measured once, on three cores of a busy machine.

| Plain pause | `each` | Roll |
| --- | --- | --- |
| 17.3 | 8.1 | 1.0 |

What is left is the wait for a turn: a rollout is paused for 11 s on average until its own snapshot is done. Only more snapshots at once, or a roll, shortens that.
By calculation, that wait is 7.9 of the 8.1 s: the time from the end of the generation that the close met, to the rollout's turn. So the pause costs no more than a roll and that wait, which make 8.9.
Taking first those whose replies are ready could not go below 7.5, so it was not built.

`generate_ahead` stays. It is all that a trainer has if its sandboxes are snapshotted together, and the only thing that serves a rollout which is born in the pause.
A silent client's wait has [an entry of its own](going-on.md).

## What each change gains

[The earlier figures](earlier-figures.md#the-stall-on-one-machine) have the method. Medians of the stall, in ms:

| | 4,000 | 40,000 | 40,000, with 30% of each core stolen |
| --- | --- | --- | --- |
| 0.3.0 | 185 | 796 | 1,460 |
| Shorter rounds, shares, fewer wake-ups and wider instructions, together | 198 | 808 | 1,158 |
| And `each` | 151 | 298 | 534 |

The first four changes do nothing for a calm stall. With stolen CPU their runs' medians were 1,319, 1,092 and 1,174, against six of 0.3.0 from 1,019 to 1,672, so that gain is not beyond doubt. `each` is 2.7 times better at 40,000, and only 1.2 at 4,000,
where the rounds are nearly all of the stall. It misses its targets of 100 and 250. No variant ran on separate machines.

In the third run's second checkpoint, all three clusters with `each` had a p99 of over 4 s from a rollout's reopening, and the plain ones had their worst stalls too. They shared only the machine and its disk, so a stall of those is likely. It was not traced.

## The rig on separate machines

Copy the plan to each machine, and give every part the same `START`: a Unix time about 30 s ahead. Their clocks must agree.

```sh
python benchmarks/reopening.py plan run1 host0 host1 host2 --workers 4 --rollouts 7500 --players 4
python benchmarks/reopening.py host run1 $START 0 .         # On each host, with its number and the checkout.
python benchmarks/reopening.py agents run1 $START 0 1 2 3   # Divide the players among the agents' machines.
python benchmarks/reopening.py trainer run1 $START .
python benchmarks/reopening.py show results                 # A folder with every machine's run1/out in it.
python benchmarks/reopening.py where results                # When each host ended each phase, and what it did.
```
