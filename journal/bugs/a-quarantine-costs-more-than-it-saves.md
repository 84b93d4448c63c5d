# A quarantine costs more than it saves

**Found by** [runs of 4,000 rollouts on 16 VMs](../where-the-time-goes.md#with-a-prepare-of-one-round). One VM lost time to its neighbours, and three of its workers were quarantined for answering in 30 to 80 ms. Their calls got 503, and a commit took 1.1 s against 0.2.

**Cause.** A worker was slow if its answers mostly took 15 ms more than its quickest. That bar dates from checkpoints of many rounds, which such a host [held up for 1 to 4 s](../quarantine.md#wrong-guesses). Nobody measured it again when the rounds were cut.
In the simulator, with calls running and quarantine off, nine checkpoints took this long beyond their hold. The slow host neither coordinated nor ran the control store.

| One host of five answers in | Median, worst, in s |
| --- | --- |
| 1 ms, like the others | 0.05, 0.07 |
| 30 ms | 0.18, 0.26 |
| 40 ms | 0.17, 0.27 |
| 80 ms | 0.16, 0.25 |
| 280 ms | 0.89, 0.94 |

The test below once took 0.45 s at 30 ms, where the host keeps its leads. So the quarantine saved a few tenths of a second every few minutes, and cost every open call its generation.

**Fix.** Only a mean of over 0.1 s begins a quarantine. Fifteen answers vary too much to tell 80 ms from 100, so a worker near the bar is watched for 18 s, and one at twice the bar for 9 s as before. The [exception for listings](a-worker-is-quarantined-for-a-listing.md) is no longer needed.

**Not chosen.** Keeping the low bar for a worker with no calls would have left every test as it was. But workers have none just before a run or a restore's wave, which is when two of these were taken out.

**Test.** `sim/test_bad_hosts.py`, `test_a_host_that_answers_within_a_tenth_of_a_second_keeps_its_calls_and_costs_little`. It replaces the two cases that required a quarantine at 40 ms.
