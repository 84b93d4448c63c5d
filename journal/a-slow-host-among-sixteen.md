# A slow host among sixteen

**The question.** At 40,000 rollouts on 16 separate hosts, what do the stall and a restore take after this release's fixes, beside 0.4.0? What does one host at a third of its speed add, and what do shedding and the handing over of leads each gain?
One machine cannot say: the load needs about 100 cores, and a phase ends with the slowest of 16 unequal hosts.

## Method

The VMs and the rig were [as before](where-the-time-goes.md#method), with a round trip of 1 to 2 ms and conda-forge's Python 3.11. Runs took turns on the same hosts. Each row is one run.
The slow host lost two thirds of all its cores at once, in periods of 5 to 35 ms. Before a restore, every host was killed and started again, and sandboxes took 8 s.

**The VMs' neighbours mattered as much as anything that we changed.** In most runs, one or two other hosts lost 30 to 70% of their time, for seconds or for minutes. Two runs of `443d34af` with the slow host gave stalls of 285 and 146 ms.

## Before the changes

This is `443d34af`, with six pauses of `each` and `name_sending`, or five plain ones. Times are medians in ms, and the shares are of the workers' loops. [The limits](where-the-time-goes.md#the-limits) are counted as before.

| Phase | Took | Limit | Hosts done: half, 90%, last | Calls: p50, p99 | Computing, sending, waiting for a core, asleep | The last host |
| --- | --- | --- | --- | --- | --- | --- |
| **`each`, calm.** Stall | 95 | 28 | | | | The prepare took 31 |
| Commit | 42 | 10 | 41, 50, 60 | 22, 59 | 61, 8, 8, 24% | Five different ones, three times with a quarter stolen |
| Restore | 5,070 | 60 | 1,872, 4,016, 4,916 | 1,330, 4,269 | 56, 28, 4, 12% | A sound one, which [was still reading ahead](a-restores-tail.md#where-the-time-went) |
| **`each`, one slow.** Stall | 285 | 28 | | | | The prepare took 45 |
| Commit | 43 | 10 | 41, 64, 244 | 26, 309 | 57, 10, 13, 20% | The slow one in the last three, once [its load had come back](the-slowest-hosts-share.md#the-problem) |
| Restore | 17,839 | 60 | 2,670, 4,816, 17,487 | 1,548, 14,246 | 50, 24, 13, 13% | The slow one, with all of its calls |
| **Plain, calm.** Stall | 1,136 | 45 | | | | The prepare took 142 |
| Commit | 1,016 | 27 | 454, 663, 808 | 103, 419 | 50, 15, 7, 28% | One with about 30% stolen, in four of five |

## Each rule turned off

| Median and worst stall, and the restore, in ms | `each`, one slow | Plain, none slowed by us |
| --- | --- | --- |
| 0.4.0 | 209, 554; 13,132 | 899, 1,232 |
| `443d34af` | 285, 517; 17,839. Later 146, 235; 14,789 | 1,136, 1,170 |
| With no shedding | 289, 593; 12,933 | 1,289, 1,592 |
| With no hand-overs by load | 170, 214; 17,443 | 3,747, 4,912. A host began to lose 60 to 70% in this run |

Neither rule is shown to cost a third of the stall, as the two together had seemed to. Nor do these runs show a gain, so [shedding stays](the-slowest-hosts-share.md#what-was-built) on the model's and one machine's evidence.
CPU a call was 6.8 to 7.8 ms in the runs of `443d34af`, and 7.1 to 7.3 for 0.4.0.

## The drill over HTTPS

`rollbook drill scale tenfold` passed at about `f86e8b95`, over 906,969 replies. Its stalls were 0.58 s at the median and 0.70 at worst.
Its restore has whole requests and new TLS connections, and leaves no time to read ahead. The last first call took 26 s, while the drill's own generators ran up to 9 s late, and one host had 28% of the CPU that it wanted.
We did not keep that record, so the cause is not known. It led to `6f9766e1`, which sends no first calls to a slow worker.

## After the changes

`14355c9b` and 0.4.0 took turns on other VMs, with no `name_sending`, since [`Runner` gains nothing by it](a-jobs-stall.md#what-was-changed). Two such clusters ran at once, and hosts lost 9 to 18% of their time, against 3 to 8% above. [Performance](../docs/performance.md#checkpoints-under-load) has the stalls.

| At 40,000, medians in ms | Took | Limit | Hosts done: half, 90%, last | Computing, sending, waiting for a core, asleep | The last host |
| --- | --- | --- | --- | --- | --- |
| `each`, 0.4.0 | 610 | 28 | 85, 173, 393 | | |
| `each` | 378 | 28 | 72, 128, 205 | | 20 to 54% stolen in ten of 20. The worst, 8 s, was one call that took that long to reach the model, on a host that lost 9%. Not traced |
| `each`, one slow | 344 | 28 | 81, 114, 184 | | Never the slow one, which served no calls by the first pause. 16 to 63% stolen |
| Plain, 0.4.0 | 1,473 | 45 | 430, 619, 888 | | 47 to 68% stolen in seven of eight |
| Plain | 2,388 | 45 | 615, 761, 1,068 | 47, 15, 12, 26% | 37 to 62% stolen in six of eight |
| Restore, 0.4.0 | 7,321 | 60 | 5,308, 6,897, 6,951 | | |
| Restore | 8,261 | 60 | 6,047, 7,165, 8,025 | 45, 25, 13, 17% | No tail |
| Restore, one slow | 8,393 | 60 | 6,168, 6,223, 8,080 | | A sound one, with 1.6 times the usual work |

**The aims at 40,000 are missed here.** With `each` the median is 0.62 of 0.4.0's.

- **A plain pause was slower than 0.4.0's in both pairs of runs,** before the changes and after. Here it had 16,429 redirects after its commits, against 4,671. Where many hosts are slow in turn, the share by speed may move more than it should. One pair cannot show that.
- **The restore had no tail, but all hosts were late.** Half of the first calls found no history read ahead, and four fifths did for 0.4.0, so they sent it whole. On the quieter VMs, `f86e8b95`'s forerunner had taken 3.4 s with the slow host.
- **The drill passed** on that commit, over 854,354 replies. Its restore took 21 s, while its generators ran up to 5.6 s late, and 3,906 requests of the run got `ledger_busy`.
