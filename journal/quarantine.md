# Keeping a slow or flapping host out

## The problem

Five hosts with etcd, each in a network namespace, under 30 to 50 calls a second. The machine was busy, so read each time against its control.

- One host was cut off for 6 s in every 18. None of four pauses of 20 s committed, and leads changed 16 times. Its worker joined again after each cut, and its keeper took its leads back.
- One host ran for 50 ms in each second. Checkpoints took 1.1 to 2.0 s beyond their hold, against 0.12 s. It was never silent for 3 s, so it stayed in the roster.

A dead host refuses one pause, and then costs nothing. So the aim was to make a bad host dead.

## The choice

The run's record names the workers that may not join. That is all that safety sees: a quarantined worker leaves the roster as a stopping one does, and the shards fence it.
The coordinator needs no rule of its own, since a worker outside the roster answers a checkpoint's requests with 503 and the client moves on.

| Question | Chosen | Not chosen, and why. None of these was built |
| --- | --- | --- |
| Who judges? | Two neighbours' keepers, against up to eight other workers, and by a second route | The worker itself: it cannot see a slow link, or that all are slow alike. The coordinator: it would learn only from a spoilt checkpoint, ten minutes apart |
| At what cost? | The watchdog's pings raise a suspicion, and only then is anybody examined | Constant measuring, which every sound cluster would pay for |
| Late because busy? | Left in. It asks its clients to move | Taking it out moves a hot spot to the next worker, and strands agents that have one URL |
| When does it end? | After a time of *steady* answers, which doubles | A timer: a host that is still bad would come back and refuse a pause each time |
| Its open calls? | A 503, once any pause is over | Draining: a generation can take minutes, and the worker would slow each checkpoint until then |
| Its agents? | A 503, and [now a redirect](#a-redirect-for-agents-with-one-url) | Passing calls on: the socket that tells a call's fate would be on a host that no checkpoint asks |
| Its copies? | They stay | The leader already confirms with the quicker follower, and a third copy is worth having |

A flapping worker must be steady for 1.5 times its last good spell. Doubling alone would let a host that drops out every five minutes back in four times.

## What it gained

Seconds for a checkpoint beyond its hold. In the last four rows the bad host led etcd, and the trainer was talking to it.

| Fault | Usual | Before it was out | Out after | Then |
| --- | --- | --- | --- | --- |
| Cut off for 6 s in 18 | | 0 of 4 committed | The second cut | 4 of 4 committed |
| 50 ms in each second | 0.12 to 0.17 | 1.1 to 2.0 | Under 20 s | 0.1 |
| 30 ms in each 280 | 0.13 to 0.30 | 1.2 to 4.5 | 13 s | 0.06 to 0.09 |
| 10 ms in each 100 | 0.12 to 0.17 | 2.6 to 3.2 | 17 s | 0.08 to 0.16 |
| By hand | 0.13 to 0.19 | | 2 s | 0.06 to 0.26 |
| Killed, as a control | 0.10 to 0.20 | One refusal, and 3.4 | 8 s | 0.07 to 0.14 |

Nobody was taken out when all five hosts ran for 50 ms in each 300, nor when 600 agents saturated the machine, evenly or through one worker.

The header that moves clients was measured by itself, with quarantine off and one worker of five running for 50 ms in each second. Of about 400 calls in each 10 s, those over 0.25 s late went
47, 18, 4, 2, 10. The last rise is `base_url` trying the worker again, since an idle one cannot tell that it is slow. With quarantine on they went 42, 0, 0, 0, 2.

## Wrong guesses

- **That a mean delay under 0.1 s was harmless.** A host just at that bar made checkpoints take 1 to 4 s, because each has many rounds. A CPU quota with the usual period of 100 ms stays well under it.
  A lower bar on the mean would catch a host in another region, or one with a rare long request. So the second test is the median less the minimum, which neither adds to.
  We then compared that with five times the others' whole delay, distance included. With a round trip of 6 ms, a quota went unnoticed for over 30 s in 5 simulated runs of 70. With their distance left out too, it did in one.
- **That any second loss is a flap.** After a power cut, keepers start first and evict everybody. So a keeper blames only a worker that it has seen alive, and deaths need a third.
- **That agents with one URL lose only what a dead host would cost them.** They used to outlive a flap. With a host frozen twice for 6 s, all 11 stock SDKs there spent their retries in 2 s and died, against none with quarantine off.
  Now `Retry-After` is up to 59 s for an SDK that came by the worker's own address, and a first quarantine is at most 90 s, so two retries span it. The price: a host that drops out every five minutes is let back in once more.
- **That the event loop's time shows a busy worker.** One that rendered histories of 8,000 messages ran for 70% of the time, but its loop for 28%, and it was taken out as slow. All its threads count now.
- **That only balancers ask `/healthz`.** `rollbook up` waits for it, and never got ready with a host in quarantine.

## A redirect for agents with one URL

A long `Retry-After` spanned only a first quarantine. A later one, or an operator's, killed every SDK that had the worker's URL. In a run of 40,000 with no injected fault, such agents [got 218,032 503s](starved-hosts.md#on-separate-machines).

| Option | Verdict |
| --- | --- |
| Go on serving, outside the roster | A reply could reach a client during a pause, from a worker that no checkpoint asks |
| Pass calls on | The same, and the acknowledgement that proves delivery would be the relay's |
| A plain 307 | httpx drops `Authorization` when the origin changes, so the call would end in a 401 |
| A 307 with the key in its URL | httpx logs URLs, and the key may be the cluster's token |
| **A 307 with a pass in its URL** | It is signed, opens one path for ten minutes, and names the key's holder, so rewinds and proofs treat the call as that key's |

The agent connects to the sound worker itself, so nothing about delivery changes. These went on through a quarantine, with no relay: the OpenAI and Anthropic SDKs for Python and Node, and LiteLLM's three providers,
each with a call of over 100 KB under way; and Claude Code, Codex, OpenCode and mini-swe-agent, each started at a quarantined worker.

httpx and urllib follow no such redirect by default, and a program that retries a 503 would stop at a 307. So only clients whose headers name a follower get one. An SDK that was told to follow none still retries, because of `x-should-retry`.

Only a call to the worker's own address is redirected. But nginx names the worker in `Host` by default, so the 307 went through it, and the agent took its key around the proxy.
So a request with `Connection: close` or a proxy's header gets a 503, and the example passes `Host` on.

We first redirected the calls that were open too. The ledger then saw two tries with one count, and the drill found 75 rows that no recorded try explained. An open call that states a count now gets a 503, and its retry is redirected.
One that states none is still redirected, since a 503 killed LiteLLM's `hosted_vllm`, which has no retries. In a drill of 400 rollouts with one host of three quarantined, the only errors were 64 such 503s, as that began.

**The price.** Each request is sent twice, and waits for the slow host to read its head. A sandbox whose firewall allows one worker now spends its retries at once, where it used to outlast a first quarantine.
A stream that has had a keep-alive still ends in an error event.

## A relay for an SDK that follows none

An SDK that is given a plain `httpx2.Client` sends the same headers as any other, and raised the 307 once its retries were spent. That ended 94 tries in an outside check.
Only a relay can serve it, so the two objections above had to be met.

| Objection | Answer |
| --- | --- |
| The acknowledgement would be the relay's | The serving worker counts one byte as unacknowledged until the relay reports. So its usual rules apply: a prepare waits, and 3 s of silence leave a doubt |
| A reply could leave during a pause | The two split the lease. The relay dates its part from its kernel's receipt of the reply, so one that was frozen meanwhile sends nothing |

We first meant the way in which the relay closed its connection to be the report. That has only two values, and three are needed: a slow relay that missed its second knows that it sent nothing, which must not leave a doubt that refuses checkpoints.

A try is passed on only if the one before it was redirected. A follower whose call failed at its target looks the same, and is passed on for one try.
Clients that state no retry count still get a 503: they may know other workers, and a slow relay delays every prepare. The simulator has no relay, so only `tests/limits/test_relay.py` checks it.

## Its load comes back in steps

With no calls, a host at a third of its speed answers promptly. Its quarantine ended, all its agents came back at once, and it jammed until it was quarantined again.

A worker that was slow now keeps a share of its rollouts, and redirects the first tries of the others. The share starts at 5%, gains 5% in each second in which requests wait under 30 ms to start, and otherwise falls by 30%.
The worker decides that by itself, since only it sees its load. Judging it under a test load would need calls that it may serve outside the roster.

`benchmarks/strains.py slow-host --scale 0.62`, one run each, from 25 to 75 s after one host of six lost two thirds of its quota:

| | p99 | Worst | 503s |
| --- | --- | --- | --- |
| All at once | 1.2 s, and 10.7 just after its return | 13 s | 180 |
| In steps | **0.12 s** | **0.52 s** | **None** |

**The first jam remains:** a p99 of 10 s and about 250 503s in both. With the other hosts 90% busy, the slow one was left in for 47 s. A worker [now sheds whenever it is behind](load-goes-where-there-is-room.md) and others have room, which covers both.

## Not covered

- A slow keeper beside sound workers is not quarantined. It [gives up its leads](starved-hosts.md) by itself.
- A steady delay of under 0.1 s is taken for distance. This machine's kernel cannot add delay, so slow links ran only in the simulator.
- Agents that pick workers at random, with no health check, still wait for a slow one's 503. They made 43 calls a second, against 50.

## The thresholds as built

A worker is slow if for 24 s its answers take over 0.113 s on average, or for 15 s over 0.12, or for 9 s over 0.2, that is five times the others' delay, and it runs for under 30% of the time. At a plain 0.1 s, [chance took a mean of 80 ms over the bar](bugs/a-worker-below-the-bar-is-quarantined.md).
Answers that mostly take 15 ms more than its quickest [no longer begin a quarantine](bugs/a-quarantine-costs-more-than-it-saves.md), but they keep one from ending.
A flapping worker also waits 1.5 times as long as it last stayed up, but at most 90 s the first time. An SDK that has only a quarantined worker's URL is told to wait for up to 59 s before each retry.

A slow worker stays if the rest would need over 80% of their cores. Any that answer come back early if the rest need 95%, or become too few. When all are slow alike, or most shards are refusing calls, none is taken out.
A worker is behind once its requests have waited over 0.25 s to start for 3 s.
