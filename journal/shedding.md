# Shedding that cannot run away

## The problem

An agent's URL names one worker. At 100,000 rollouts every long stall, of 9 to 30 s, ended with the same one or two slow hosts, while the median queued call took 0.1 to 1 s.
The [first rule](load-goes-where-there-is-room.md) that moved load away was off, since on 16 busy machines it had come to redirect 44 to 47% of all calls.

## The runaway, in a model

[`shedding_rules.py`](experiments/shedding_rules.py) runs the real rules on 16 modelled workers in virtual time. A redirect costs a tenth of a call, and a call costs a quarter more away from its worker.
The table has seconds 44 to 132 of one seed: the p99 of a call's slower leg, and the share that was redirected. "In turn" is 40 to 80% of its speed for a quarter of each host's time. Pauses are 10 s in every 22.

| Load | No shedding | The first rule | Today's |
| --- | --- | --- | --- |
| 75%, calm | 0.09 s | 0.09 s, 1% | 0.09 s, 0% |
| 75%, one host at a third | 10.3 | 0.21, 12% | 0.22, 4% |
| The same, with pauses | 6.7 | 11.4, 48% | 2.0, 4% |
| 75%, pauses alone | 1.7 | 13.6, 46% | 1.7, 0% |
| 70%, half of the hosts at half speed | 0.92 | 6.7, 51% | 0.34, 9% |
| 70%, traffic uneven by 60% | 0.67 | 5.5, 33% | 0.20, 3% |
| 70%, all slow in turn | 1.9 | 10.8, 50% | 0.99, 13% |
| 85%, all slow in turn | 2.9 | 15.2, 52% | 2.6, 13% |
| 70%, in turn, with pauses | 2.6 | 13.6, 51% | 2.7, 10% |
| 85%, in turn, with pauses | 3.4 | 15.2, 55% | 3.4, 5% |

So the first rule needed no slow host to run away: pauses alone did it. Its share was a sum that fell quickly and grew slowly, and each fall made the takers late in their turn.
Where all hosts are slow in turn at 85%, there is no room, and today's rule gains nothing. It then raises the median wait from 0.07 to 0.20 s.

## The choice

The share is a function of the present, and not a sum. With a bar of 50 ms, or four times the middle one of eight other workers' waits if that is more, it is (bar / own wait)⁴.

| Rule | Why |
| --- | --- |
| The bar follows the middle worker | Under half of the workers can shed at once, and in a wave none does |
| It must have been late for 0.3 s | A collection of garbage moves nothing |
| It stays within 0.5 below and 0.25 above its mean of the last seconds, unless waits pass 0.5 s | A short spell does not swamp the takers |
| That mean holds through a pause, and for 2.5 s after | In a pause a slow worker has no replies to send. It would seem prompt, take all of its agents' calls, and end the stall |
| Requests that have waited for 0.5 s are redirected from the queue | Replies go first, so those that came before it knew waited for 9 s |
| It asks the others every 5 s even while prompt | On real processes the first comparison took 4 s, with new connections to make on a loop that hardly ran |
| Our own clients are asked to move only by the mean | They stay away for two minutes |
| It is not quarantined while it keeps 15%, unless [its host keeps stopping](bugs/a-stopping-host-is-spared.md) | That would cut its open calls |

| Tried in the model, with all hosts slow in turn | p99 at 70%, and at 85% |
| --- | --- |
| No shedding | 1.9, 2.9 |
| Three times the middle wait, with no bound below | 1.5, 3.2 |
| At most 0.3 below the mean | 1.7, 2.9. A lastingly slow host then had 0.46 at first, against 0.19 |
| Five times the middle wait, and 0.5 below | 1.9, 3.0 |
| Four times, 0.5 below, and redirects from the queue | 0.95, 2.5 |
| The same with the bound above | 1.1, 2.7 |
| The fourth power and 0.3 s, for the square and 0.4 s. This is today's | 0.99, 2.6 |

**Not built.** A share by measured speed: a loop that is 80% busy may have no queue at all, since its batches grow. And a redirect that an SDK remembers: none does.

## On real processes

`benchmarks/strains.py slow-spells --scale 0.6` has six hosts under CPU quotas, about 65% busy, on three cores of a busy machine. Its agents follow redirects, as a stock SDK does. Each figure is one run.

| p99 in s | No shedding | Today's |
| --- | --- | --- |
| One host at a third of its quota: the first 25 s | 9.0, with 191 503s | 2.1, with none. Three earlier forms had 1.4 to 2.4 |
| Later | 0.09, once it was quarantined | 0.41 |
| All slow in turn for 40 s, with a pause, as a run of its own | 0.58, 0.33 | 0.37, 0.50, with 3% redirected |

So **the target of 0.5 s is met only after the first seconds,** and with all hosts slow in turn it neither gains nor loses. The slow host needs three quarters of what it has left with no calls at all, so its worker has about a twenty-fifth of a core.

`strains.py uneven` had got a worker quarantined during its save in two runs of six. Three runs at `--scale 0.6` now had no quarantine and no 503, and a p99 of 0.22 to 0.79 s in the save. That is with [the rule for saves](bugs/a-worker-is-quarantined-for-a-listing.md) too.

## In the wave of a reopening

At 40,000 rollouts, plain pauses [stalled for 1,031 ms with 680 redirects each](where-the-time-goes.md#on-the-commit-that-is-published), and for 671 ms with 150. Did the redirects cause that?

[`shedding_in_waves.py`](experiments/shedding_in_waves.py) has twelve modelled workers at 60%. Calls are stored during the pause, and letting one go costs a tenth of a call, which makes a calm wave about as long as the real one.
Each cell has twelve pauses: the median and worst stall, the median p99 of the next 11 s, and the share that was redirected.

| Hosts | No shedding | Today's | None for 2.5 s after a pause | Nor in it |
| --- | --- | --- | --- | --- |
| Calm | 0.45, 0.45; 0.43 | The same, 0% | The same | The same |
| At 50 to 80% in turn | 0.69, 0.84; 0.68 | 0.74, 0.86; 0.57, 3.6% | 0.72, 0.86; 0.57 | 0.71, 0.86; 0.56 |
| At 30 to 60% in turn | 0.97, 1.34; 2.02 | 0.94, 1.48; 1.66, 15% | 0.97, 1.48; 1.59 | 0.94, 1.44; 1.70 |
| At 50 to 80% in turn, and one at 0.6 of that | 0.82, 1.17; 1.51 | 0.81, 1.09; 0.73, 5.2% | 0.81, 1.05; 0.76 | 0.79, 1.04; 0.72 |
| One at 40% | 1.13, 1.16; 3.67 | **0.67, 0.77; 0.48,** 3.8% | 0.68, 0.76; 0.68 | 0.77, 0.84; 0.78 |

**In the model they share a cause.** Deeper slow spells take the stall from 0.69 to 0.97 s with no shedding at all, and the redirects from 4 to 15% with it. Shedding itself moves the median stall by -3 to +7% there, shortens the waits in every case, and takes 40% off the stall of a host that stays slow.
The real runs redirected about 1.3% of their calls. Keeping it out of waves gains nothing, since a wave already starts no shedding, and it loses where a host stays slow. `sim/test_shedding.py` holds the rule to this.

**Real machines did not agree.** On the same 16 VMs, in turn, six plain pauses at 40,000 stalled for 882 ms at the median and 1,673 at worst, with 1,208 redirects in their reopenings. With `quarantine_s = 0` that was 653 and 745, and the steady p99 rose from 298 to 511 ms.
That is one run each, and the setting also stops keepers from handing over leads, which the model lacks. So either rule may cost the stall a third. [Later runs](a-slow-host-among-sixteen.md) turned off one at a time. Plain pauses took 1,136 ms with both, and 1,289 with no shedding. In the run with no hand-overs a host lost most of its time, and they took 3,747. [A share by speed](the-slowest-hosts-share.md) has since been added.

## What stands in the way

- A reply must leave on its call's connection. In the first seconds of a slow spell, the replies of the calls that are open are more than the worker can do. On six hosts those are over 1% of the calls of the first 25 s, so no rule meets a p99 of 0.5 s there.
- Our own clients get no redirect, and move only once a reply has asked them to. We did not time them.
- A bare SDK uploads a redirected call twice, every time.
- Agents behind a balancer or a name, and those that follow no redirect, are not moved.
