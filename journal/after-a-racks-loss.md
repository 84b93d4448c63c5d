# What a rack's loss costs the other racks

**The target is missed at 100,000 rollouts:** a p99 of 1 s for the other racks' agents. The survivors there lack the capacity, and no order of work makes up for that.

## At 100,000

In [the eighth run](hundred-thousand.md#an-eighth-run), 32 hosts served 12,260 calls a second with a p99 of 1.1 s, and 24 then served about 10,700. Agents wait for their replies, so that rate means 1.2 s more for the *mean* call.
The p99 grew from 2.2 to 6.2 s over half a minute, so it was no wave. One survivor had 41% of its time stolen. Refills had no part in that minute: they begin after `rebuild_after_s`, and all 48 then began within 5 s.
In the pauses that followed, [background work did not yield](bugs/background-work-ignores-the-calls-of-a-pause.md), which is mended. With a dead rack and no load, the simulator's checkpoints take no longer than before, whichever worker coordinates.

## On eight small hosts

`benchmarks/strains.py roomy-racks` and `full-racks` cut off two of eight hosts, at 450 calls a second. These are seconds, from three runs each on an idle machine. The first run's quotas came out a third larger than the others'.
**No save ran in them,** since the benchmark then asked a lost host for it.

| Survivors | Others' p99 over 27 s | In the worst 3 s | From 9 s on | The next stall, and the calm one |
| --- | --- | --- | --- | --- |
| 30 to 65% busy | 0.16, 0.12, 0.18 | 0.37, 0.43, 0.56 | Under 0.04 | 0.23 and 0.26, 0.37 and 0.25, 0.39 and 0.40 |
| 45 to 85% | 0.14, 0.44, 0.45 | 0.38, 1.07, 0.90 | Under 0.13 | 0.33 and 0.43, 0.48 and 0.38, 0.74 and 0.52 |

So with room both targets are met, and the whole cost is the 3 s in which the lost rack's agents return, with cold caches. A call then costs the survivors 7.4 to 8.9 ms, against 6.8 to 8.7.
Two prepares of eighteen took 2.2 s. We take that for the wait for evidence about a call in doubt, during which the gate is open.

## Letting other calls pass the returning crowd

Retries go first, so every other call waits for the whole crowd. [A patch](patches/retries-take-turns.patch.gz) lets first tries in between. In its test, 2 s of retries meet a loop that is 60% busy:

| First tries between two retries | Others' longest wait | The last retry |
| --- | --- | --- |
| None, as today | 2.03 | 2.03 |
| One | 0.72 | 3.96 |
| Three, as in the patch | 0.17 | 4.78 |

With one, three runs of `full-racks` had 0.65 to 0.68 s in their worst 3 s, against 0.90 and 1.07 at the same quotas, and 0.28 to 0.37 over the 27 s.
**It is not merged.** It only moves the wait to the lost rack's agents, it delays retries that must call off a try elsewhere, and it adds no capacity where the target is missed.

## Not measured

We ran `overfull-racks` with and without a save, with an eighth of the budget's floor, and with no shedding. The machine lost so much time that calm p99s were 0.3 to 3.6 s, so those runs rank nothing, and **what a save costs the survivors is still unknown.**
A host that falls to a third of its speed was not timed again. Its p99 at the onset [stands at 2.1 s](shedding.md#what-stands-in-the-way).
