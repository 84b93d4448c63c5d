# Generating ahead in a pause

A call that arrives in a pause waits at the gate while the engines idle, and is only then generated. That costs its rollout more than the stall does.
With `generate_ahead`, it reaches the model at once. Its reply waits for the reopening, and is stamped with the next epoch.

These are from `benchmarks/reopening.py`, at a worker's share of 40,000 rollouts, with a 9 s hold and a limited uplink. The modes took turns in one cluster.

| Medians of four and of three | Off | On |
| --- | --- | --- |
| From the commit to the reply, for a call sent in the pause | 3.7 s | 0.14 s |
| Replies that leave at the reopening | 1,000 | 1,400 |
| Stall | 1.5 s | 2.4 s |
| p99 of the waits in the next second | 1.2 s | 3.4 s |

So such a call gains a whole generation. But the next requests come as a larger wave, which fills the uplink for longer. At a worker's share of 4,000 with no limit on the link, the stall was 164 ms off and 153 on.
A rollout makes only one call in a pause, so the engines still idle for most of a long one. [Rolling checkpoints](rolling.md) cure that.

**It is off by default**, because a trainer may count on idle engines in a pause, as for new weights.

## Checking it

The prototype's simulator asked the gate which calls had gone ahead, so a gate that was wrong would have excused itself. The simulator and the drill now go by when the model had the call.
One that it had before the prepare must be held as usual. One that came after the prepare's answer must not be in the checkpoint. Between the two, either is right.

The prototype also missed a rule. A retry in a pause took its earlier try to be still at the gate, and counted no draw for it. An arrival now says whether its pause lets calls go ahead.
