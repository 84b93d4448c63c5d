# A request that arrives after its own retry

## The problem

A run of 20,000 rollouts failed two checks, and one of 4,000 gave a waiting client a 410 that no check noticed
([separate machines](separate-machines.md)). Our guess was that the checkers were wrong. That was true of one case in three.

`tests/cluster/test_overtaking.py` holds back a request's last byte, leaves its socket open, and lets it arrive at a chosen moment.
The first runs' ledgers are gone, so the last column is by the clients' records and by elimination.

| The stale request | Its retry | Before | Now | Seen as |
| --- | --- | --- | --- | --- |
| Arrives first | Arrives second | Replaced | The same | |
| Key, count 0 | Open | **The retry got 410**, and the stale one was served | 503 `overtaken` | The 410, most likely |
| Key, or count 1 | Waiting for a replay | **The retry got 410** | 503 `overtaken` | The other candidate |
| Key, or count 1 | Delivered | A replay, and no row | The same | |
| Key, or count 1 | Delivered, with a child | **A new row in checkpoints, which no agent saw** | 503 `overtaken` | `not replayed` |
| No key, count 0 | Any | A second sample | The same | `sent after it was called off` |

The last row is [turned away too](keyless-retries.md#a-try-that-comes-after-its-retrys-answer) if it states its count. Otherwise it puts an unseen row in checkpoints. It is in no sample once its twin is quoted or acked, and it makes the next link
`ambiguous` only if both replies are equal. If it is an episode's last turn and nobody acks, the later delivery is trained on, which may be the unseen one.
It needs a socket that outlives its client, as behind a proxy that hides disconnects. A key prevents it.

## Options for a count of 0 with a key

It is a slow first try, or a loop around the SDK that has begun again.

| Option | Why not |
| --- | --- |
| Whichever asked the ledger first is older (as it was) | The clock started once the body was whole, so a slow upload always looked newer |
| Start that clock at the headers | Not built. A frozen worker or a lost SYN delays those too, and each mistake ends a rollout |
| **The lower count loses, with a 503** | Chosen. A loop spends retries until it reaches the old count, and only while its old request looks alive or has a child. It needs no clock |

We did not refuse a count of 0 with no key. A live parallel sample would then retry, and replace its twin.

## Every 410 that a waiting client can get

| Code | Cause | Verdict |
| --- | --- | --- |
| `timeline_ended`, `discarded_history` | A restore | Right. The lone 410 succeeded on its retry, so it was not a lasting code |
| `rollout_ended`, `call_abandoned` | The trainer's cancel, finish or abandon, or `on_doubt=cancel` | Right |
| `call_abandoned` | An earlier try, as above | Fixed |
| `call_abandoned` | `recover` lost its row, and the worker missed that answer and asked again | Fixed: 503 `ledger_lost` again |
| `call_abandoned` | Another client's second retry, with no key, took the latest equal call | Fixed: it takes the open retry that counts one less |
| `call_abandoned` | Any other retry with no key, among equal requests of one rollout | **Open.** The headers do not say whose it is. Keys, seeds or separate rollouts prevent it |

For the last, `x-should-retry: true` on the 410 would not be enough, since the two would replace each other until one ran out. A retry would also
have to run beside an open call with the same count, and a client that always sends 1 would then lose its protection.

## With no fault

One kind was needless. A retry with a key started a watch for its lost tries among requests with no key, which took effect once a replay had dropped the call's key.
Those tries have the key, so only a request with none now starts a watch. The frozen rules are as they were.

The drill's are owed, as far as we traced them: [two of two](starved-hosts.md#503-overtaken-with-no-fault) on one machine, and none of those on separate machines. No host fails there, but its agents
give up and retry, and four in five have no key. These two runs then show the ledger the same bytes in the same order:

| The ledger sees | One client | Two clients |
| --- | --- | --- |
| Count 0, delivered | It ignores the reply | The first has its reply |
| Count 1, replayed | It retries | The second retries, since its first try is stuck |
| Count 0 | It wants a second sample | The stuck try comes, and nobody waits for it |

Serving the last request makes a row that nobody saw in the second run. Only a 503 shows whether it has a client. So a target of no 503 can hold only for agents that have keys, or never retry.

## The checkers

They took the order of first bytes for the order of arrival. They now use the ledger's order of rows, the stub's clock and the time at which each
request was whole. A margin remains for how soon a retry or a cancel must act, and for a try that left no reply.

The `overtaken` scenario makes about 100 overtaken first tries in 5,000 requests. Its first two runs had 12 violations. We put them down to the checker:
8 were replays of the retry's own call, 3 were unmarked tries whose retry had left, and one had a retry that, we think, was never whole. Three seeds then passed. With the fix undone
it had 11 `wrongly turned away` and 22 `sent after it was called off`; with retries never replacing a call, 101 of the latter.
