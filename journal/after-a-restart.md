# A checkpoint just after a restart

**Decision:** every copy of a shard notes when it folded the loss of a send, so that a new leader waits out only what is left of that send's lease. A shard does not go home during a pause.

## The problem

With 10,000 rollouts on 4 hosts, a checkpoint 5 s after a cold start and a restore had once stalled for 6.5 s, against about 1 s otherwise. We had no record of that run, and looked for the cause in the code.

A checkpoint waits until no lost worker's kernel can still be sending, which takes up to 4.9 s. A new leader could not tell how long ago a send had been lost. So if its shard had *ever* lost one, it waited all 4.9 s.
A shard goes home after 5 s, so that wait came again just when a trainer was likely to take its first checkpoint. A prepare waits with the gate open, unless the leader changes once it has asked. Then the gate is closed for those 4.9 s.
That fits the 6.5 s, but **we did not reproduce that run**.

## Options

| Option | Verdict |
| --- | --- |
| The leader logs that the leases have run out | Not built. It is a new stored fact, and would also spare the wait after a cold start |
| The prepare asks again until no shard wants a wait | Not built. The gate stays open, but the trainer still waits |
| Each copy times the wait from when it folded the loss. **Chosen** | A copy folds an entry after it was decided, so this errs only toward waiting. No format changes |

## What it gave

In the simulator, a shard that had lost a send long before was restored, and then a checkpoint was prepared. Figures are the prepare's seconds, from one seed. The gate was closed for 0.03 s in every case.

| Seconds after the restore | 0 | 2 | 4 | 5 | 6 | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| The shard's home restarted, before | 0.5 | 0.1 | 0.1 | 0.1 | 4.1 | 2.0 |
| After | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| Every host restarted, before | 4.9 | 2.9 | 0.9 | 0.1 | 0.1 | 0.1 |
| After | 4.5 | 2.5 | 0.5 | 0.1 | 0.1 | 0.1 |

The floor after a cold start is that lease, 4.9 s from when the logs were read, since a restarted keeper cannot tell how long it was down.

Real processes were timed only before the change, with 2,000 rollouts on 4 hosts of one machine, stopped and started just before the restore. The first checkpoint came 5 s after the restore, and 2 s into the crowd of first calls.
It stalled for 0.67 s and the next four for 0.15, 0.24, 0.41 and 1.19 s, at a load of about 30. At a load of 110 it stalled for 1.9 s, and the next four for 3.8, 0.9, 5.7 and 4.1 s. Both runs passed their checks.
The first is within twice the median of the others, or close to it, but the machine was too busy for either run to show much.
