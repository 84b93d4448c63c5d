# The new call path on 16 hosts

**The question.** One machine holds three or four workers at their real load, and the stall is set by the slowest of 64 workers and 32 shards.
Its [limited uplink](limited-links.md) was built to imitate 16 hosts, so a fix that works there may only fit the imitation. Does the commit's tail go on separate machines,
and what sets the stall once it has? 40,000 rollouts need 16 hosts of 8 cores, and six more machines for their agents. No smaller cluster has that load.

**The answer.** The tail is shorter, and is still most of the stall. Over nine checkpoints each, the median went from 2.1 to 1.5 s, and the worst from 2.4 to 1.9. One machine had promised a quarter.
[Earlier figures](earlier-figures.md#pauses) has the table and the method.

## Every run at 40,000

In the order in which they ran, on the same VMs. Each cell is one checkpoint's prepare + commit, in ms, unless it says otherwise. "Stolen" is the time that a VM waited for its cores,
as a share of the time that it ran: the median VM's, and the worst's.

| Commit | Checkpoints | Stolen |
| --- | --- | --- |
| `4dbb7cf`, with two ranks of release | Stall: median 1,556, worst 1,561 | |
| `0846571`, with three ranks, and one segment for prompt clients | 136 + 790, 141 + 762, 232 + 894 | |
| `1b8c8a4` | Stall: median 2,289, worst 2,404 | |
| `0555168`, with small segments for all again | **254 + 5,001, 1,534 + 1,894, 380 + 3,993, 1,316 + 1,369** | |
| `5254bde`, as it is now | 183 + 890, 202 + 1,003, 157 + 1,767 | 18, 58% |
| `1b8c8a4` | 332 + 1,854, 498 + 1,673, 198 + 1,525 | 13, 50% |
| `85beeb5`, with one segment | 192 + 821, 213 + 1,333, 146 + 594 | 14, 42% |
| `5254bde` | 89 + 1,740, 239 + 1,018, 153 + 746 | 21, 52% |
| `1b8c8a4` | 294 + 1,222, 430 + 1,330, 283 + 1,551 | 12, 77% |
| `5254bde` | 121 + 767, 223 + 1,258, 251 + 1,349 | 18, 64% |

**The bold run is not explained.** Its worst stall was 7.6 s, and 184 connections broke at its reopenings. Its roll calls and seals were slow too, and those wait for no client.
We began to count stolen time only after it. But a reopening now causes 67,000 retransmission timeouts where it caused 3,700, so they may deepen a jam that a slow machine starts.

## What we had wrong

- **The ruler overstates CPU gains at a real rate.** Instructions fell by 31%, and CPU here by 12%. A profile of eight workers had a fifth of their time in the event loop and its reads,
  and no function of ours above 5%. A keeper's time was mostly its loop and its writes. What is left is wake-ups, so only fewer rounds can halve it.
- **Agents are not released sooner at the very end.** The 99th percentile of queued calls fell from 626 to 198 ms, but the last came after 1.2 s. We did not trace it. It fits a lost packet of an upload that began just before the commit.
- **The wave's p99 is not only the link's.** Behind the imitated uplink, a plain proxy had our 1.1 s. Here it had 0.26 s, and we still had 1.1.
- **One segment for a reply probably does gain,** though it [costs exactness](commit-tail.md#two-steps-that-we-took-back). Its six commits had a median of 0.8 s, against 1.0.

## Left to try

[A later trace](the-wave.md) answers the first three, and reproduces the bold run.

| Idea | Why |
| --- | --- |
| Let a client say that it needs no small segments | It is the gain above with no guess. A client that sends receipts needs none |
| Find what makes one upload in a hundred wait 1.1 s | The plain proxy shows that it can be less, and the same losses probably hold the commit |
| A longer least timeout, by the size of the crowd | Most of the 67,000 are probably needless |
| [Sending only what is new](sending-what-is-new.md), here | It removes the wave on one machine, and did not run on these hosts |

## Runs that were lost

- The first build lacked the package's metadata, and the rig's ports were among those that the VMs give to their own connections, so some hosts did not start.
- The drill's trainer ran out of 16 GiB while it followed 40,000 rollouts. We did not find out why. The drill that passed had `--no-follow`.
- In the drill at 4,000, one host's VM was taken away. Two checkpoints were refused, and the rest committed, but the drill waits for every machine's record and gave no verdict.
  Prepare and commit took 433, 266, 184 and 261 ms before the loss, and 155, 277, 321 and 449 after it.
- In later runs, fewer calls counted as held or queued, probably because the trainer's clock had drifted by tens of ms. That would shorten their times by as much, and not a prepare's or a commit's.
