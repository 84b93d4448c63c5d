# Limited links on one machine

On 16 hosts, 40,000 agents were released within 0.9 s of a commit, but its answer took 1.7 to 2.5 s. It waited for a few acknowledgements that were stuck behind the agents' next requests.
One machine had not shown this, so a design that halved its stall left the real one where it was.

`benchmarks/reopening.py` now puts the agents behind one uplink, with 0.4 Mbit/s for each rollout and a queue of 200 packets. Steady traffic takes about 60% of it.
We estimated the rate from the restore on 16 hosts, guessed the queue, and tuned neither. The limit is in a router, since TCP is told of a drop on its own interface.
The queue counts packets, since one that counts bytes nearly always has room for an acknowledgement. The kernel had `tbf` but no `netem`, so a small program delays what hosts send.

These are 1,875 rollouts on three workers, with a 12 s hold and five cores of a busy machine. Cells have the median and the worst of two or three checkpoints, in ms.

| From the commit to | The last held reply | The last acknowledgement | Its answer | Hosts' TCP timeouts, a count |
| --- | --- | --- | --- | --- |
| `1b8c8a4`, no limit | 302, 455 | 396, 587 | 756, 1,319 | 0, 0 |
| **The limited uplink** | 385, 468 | **1,288, 1,820** | 1,492, 2,003 | 290, 464 |
| The same, with no next request for 3 s | 251, 339 | 302, 440 | 451, 654 | 26, 26 |
| `7cab3c5`, the limited uplink | 233, 266 | not timed | 2,111, 2,438 | 753, 1,023 |
| A plain proxy, the limited uplink | 117, 157 | | | 518, 806 |

So the tail needs both the limit and the wave, as it seemed to on 16 hosts.

**The uplink also sets floors that are not rollbook's.** Over the 3 s after a reopening, the 99th percentile of waits was 1.2 s through the plain proxy, and 1.1 s through rollbook.
After a restore, the proxy's first calls reached the model in 3.1 s at the median, and 11.5 s at worst. Their bytes alone need 5 s.
Rollbook's took 3.9 and 15.7 s, two had no answer when the run ended, and 19 connections broke. We did not find out why they broke.

The first three rows started their agents at an even pace. That adds first calls to a full load, and the backlog lasted into the steady part, with seconds of added latency.
Agents now start ever more slowly, which keeps the rate nearly level. Steady latency is then 45 ms, and 154 at p99, against the proxy's 12 and 46.
