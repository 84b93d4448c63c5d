# Checking safe points, saved tokens, models, ranks and racks from outside

[The outside check](independent-check.md) knew none of these features. Adding them to the existing records would have changed those workloads, so there are two new ones.
Each is judged by all the checks of the record that it extends, and by its own. Every check has a forgery that it must notice.

| Record | Extends | Adds to the load | Adds to the faults |
| --- | --- | --- | --- |
| `long` | `rolls` | Agents that work between calls or time out, replies of 9 s saved each second, `in_call` holds, `hold_limit_s` of 5, 28 and 36 | Lost model servers, a slow or flapping host, 25% packet loss |
| `mixed` | `lives` | Six hosts in three racks, a judge, `start`, budgets, `served_as`, 1 to 8 ranks, streams with and without `rollbook exec` | A rack killed, emptied or frozen, a slow, flapping or quarantined host, packet loss, a missing archive |

## What is promised

| Feature | Promise | Where |
| --- | --- | --- |
| Safe points | `held` only in a call. `working` only after `wait_s`, and with no call at the model. A repeat has the same token | `checks_long` |
| Long holds | A reply is kept until the release, or the hold lapses within 2 s of its limit. New calls never wait | `checks_long`, `checks_rolls` |
| Saved tokens | A lost server, worker or client, or a restore, costs one interval of work. One reply of a life has them, and none after `abandon` or from after the cut. Each range keeps its version | `checks_long`, `checks_rolls`, and `probe_saved` for rewinds |
| Models | A name picks its table's servers and pins. `served_by` and `train` last. No untrained reply is trained on, and no sample joins two models | `checks_mixed` |
| `start` | Repeats are harmless. Settings and adapters' names last through rewinds and archives. A budget refuses new calls only, once spent, and never a judge's | `checks_mixed` |
| Ranks | Each ending goes once, to its group's rank, through repartitions, restores and loads into another size | `checks_mixed` |
| Racks | The six promises hold. Other racks' calls wait under 3 s, and a checkpoint commits within 15 s | `checks_mixed`, `checks_lives` |
| Quarantine | A slow host is kept out, serves nothing, spoils no checkpoint and returns by itself. No sound one is, and at most a third | `checks_mixed` |
| A failed save | 424 with the committed checkpoint, which a repeat saves | `checks_mixed` |
| Overload | A refusal comes before generating, has a `Retry-After` of 1 to 18 s, and stops once there is room | `probe_crowds` |

Not checked: one model's outage, two trained models, children's settings and tokens, `backlog_too_large`, a flapping host's verdict, a rack that is cut off but alive, and added latency.

## What it found

| Broken | Whose fault |
| --- | --- |
| Tokens with neither a version nor a bound, after two restored rolls | [The product's](bugs/a-reply-restored-twice-loses-its-bound.md) |
| 8 replies went on from tokens that were saved during their hold | The check's. It took the hold for the cut, which is the release. Such tokens go only to an equal request, so they do no harm |
| A reply lost tokens from 3 s before its client left | The check's. Weight updates had kept it waiting, and it lost 0.8 s of work. The promise is of work, so the check now adds up pieces |
| A `since` that was one version too old, in 1 of 3,736 | Probably neither's. At a load of 200 on 32 cores, the request took 5.8 s to reach the model, and the check allows 5. The bound was true. The check stands |
| A story's reply was `unproven`, in 1 of 72,752 | The check's. The rollout ended straight after a restore. Requests count with no time limit in the life of the ending, and the check took that for the last life with a request |
| 4 of 780 clients of a slow ledger got no reply | The probe's. They tried 20 times, a second apart, and a refusal now comes at once. They now obey `Retry-After`, and no refusal may generate or come 20 s after the ledger is mended |

Judging saved tokens by received replies gave no case for a lost server, since snapshots drop most long calls first. So the check looks at the prompt of the next piece.

## A later run

At `28edf7a`, with seed 311, twelve of thirteen parts passed. In one story, an agent from an older snapshot was replayed an earlier call, read it, and ended with `"latest"`.
The ledger trained on that reply, which was the only one that the agent had. The checker had taken `"latest"` for the newest call, and now takes it for the call of the last request.

At `b05d5d1`, the same seed passed eleven parts. `mixed` crashed in its own swap of the archive, which is now atomic. `long` found a false safe point in 1 of 732 holds: an agent had retried with no key after a silent drop,
and its dead call still counted as open 14 s later. That is open. A hold should probe the client before it answers, as a release does.
